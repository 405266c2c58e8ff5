package io.varve.writer.stream;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.RoleCalls;
import io.varve.cluster.api.WriterApi;
import io.varve.cluster.metadata.Dependency;
import io.varve.cluster.metadata.MetaApi.StreamName;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.cluster.node.StreamKeys;
import io.varve.rpc.Empty;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.writer.kafka.KafkaSource;
import io.varve.writer.source.RecordSource.Topic;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Tries a stream's topic from this writer and from others, to tell whether this one is cut off. */
public final class TopicProbes {
  private static final Duration ASK_PEER = Duration.ofSeconds(5);

  private final String self;
  private final StreamKeys keys;
  private final TimelineFeed feed;
  private final RoleCalls writers;

  public TopicProbes(String self, TimelineFeed feed, Rpc rpc, StreamKeys keys) {
    this.keys = keys;
    this.self = self;
    this.feed = feed;
    writers = new RoleCalls(Node.WRITER, feed, rpc);
  }

  /** Goes by the stream's latest settings, so one that is mended or deleted holds nobody back. */
  public CompletableFuture<Empty> probe(StreamName name) {
    return describe(name, false).thenApply(_ -> Empty.INSTANCE);
  }

  public CompletableFuture<WriterApi.TopicEnds> ends(StreamName name) {
    return describe(name, true)
        .thenApply(topic -> {
          Map<Integer, Long> ends = new TreeMap<>();
          for (int partition = 0; partition < topic.ranges().size(); partition++) {
            OffsetRange range = topic.ranges().get(partition);
            if (range.latest() > range.earliest()) {
              ends.put(partition, range.latest());
            }
          }
          return new WriterApi.TopicEnds(topic.id(), ends, topic.openFrom(), topic.leaders());
        });
  }

  public CompletableFuture<WriterApi.TopicCut> cut(StreamName name) {
    return specOf(name).thenCompose(KafkaSource::cut);
  }

  private CompletableFuture<Topic> describe(StreamName name, boolean certain) {
    return specOf(name).thenCompose(spec -> KafkaSource.probe(spec, certain));
  }

  private CompletableFuture<StreamSpec> specOf(StreamName name) {
    TableView table =
        Objects.requireNonNullElse(feed.current(), Timeline.EMPTY).table(name.table());
    StreamView stream = table == null ? null : table.stream(name.stream());
    return stream == null
        ? CompletableFuture.failedFuture(
            new VarveException(ErrorCode.NOT_FOUND, "There is no such stream"))
        : CompletableFuture.completedFuture(stream.spec()).thenApply(keys::open);
  }

  public Dependency topicOf(StreamName stream) {
    return new Dependency() {
      @Override
      public String name() {
        return "the Kafka brokers of stream %s on table %s"
            .formatted(stream.stream(), stream.table());
      }

      @Override
      public CompletableFuture<?> tryElsewhere() {
        return Dependency.anyOf(
            writers.candidates().stream()
                .filter(writer -> !writer.name().equals(self) && !writer.draining())
                .map(writer -> writers.call(writer, WriterApi.PROBE, stream, ASK_PEER))
                .toList());
      }

      @Override
      public CompletableFuture<?> tryHere() {
        return probe(stream);
      }
    };
  }
}
