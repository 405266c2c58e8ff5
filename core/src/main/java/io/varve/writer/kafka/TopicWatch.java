package io.varve.writer.kafka;

import io.varve.timeline.StreamSpec;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.timeline.command.LogPosition;
import io.varve.writer.source.RecordSource.Topic;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Asks brokers what a consumer can't tell: a topic's id, and its partitions' ranges. */
final class TopicWatch implements AutoCloseable {
  private final StreamSpec spec;
  private @Nullable Admin admin;
  private boolean closed;

  TopicWatch(StreamSpec spec) {
    this.spec = spec;
  }

  /** Made on first use, because making it can fail, as on a host name that does not resolve yet. */
  private synchronized Admin admin() {
    if (closed) {
      throw new IllegalStateException("the task has ended");
    }
    if (admin == null) {
      admin = KafkaClients.admin(spec);
    }
    return admin;
  }

  /** Blocks. The id is read on both sides of the ranges, so that they are known to be its own. */
  Topic describe() {
    TopicDescription found = description().join();
    List<Integer> partitions = IntStream.range(0, found.partitions().size()).boxed().toList();
    Topic topic =
        new Topic(found.topicId().toString(), List.copyOf(ranges(partitions).join().values()));
    if (!matches(topic).join()) {
      throw new IllegalStateException("it is being changed.");
    }
    return topic;
  }

  CompletableFuture<Boolean> matches(Topic topic) {
    return description()
        .thenApply(found ->
            found.topicId().toString().equals(topic.id())
                && found.partitions().size() <= topic.ranges().size());
  }

  private CompletableFuture<TopicDescription> description() {
    return plain(admin().describeTopics(List.of(spec.topic())).allTopicNames())
        .thenApply(topics -> topics.values().iterator().next());
  }

  CompletableFuture<Map<Integer, OffsetRange>> ranges(Collection<Integer> partitions) {
    return offsets(partitions, OffsetSpec.earliest())
        .thenCombine(
            offsets(partitions, OffsetSpec.latest()),
            (starts, ends) -> {
              Map<Integer, OffsetRange> ranges = new TreeMap<>();
              starts.forEach((partition, start) -> {
                var end = ends.getOrDefault(partition, start);
                ranges.put(
                    partition,
                    new OffsetRange(
                        start.offset(),
                        Math.max(start.offset(), end.offset()),
                        end.leaderEpoch().orElse(LogPosition.NO_EPOCH)));
              });
              return ranges;
            });
  }

  /** A partition ends before its first open transaction, which is as far as a stream can read. */
  CompletableFuture<Map<Integer, Long>> ends(Collection<Integer> partitions) {
    return offsets(partitions, OffsetSpec.latest())
        .thenApply(found ->
            found.entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, each -> each.getValue().offset())));
  }

  private CompletableFuture<Map<Integer, ListOffsetsResultInfo>> offsets(
      Collection<Integer> partitions, OffsetSpec which) {
    Map<TopicPartition, OffsetSpec> wanted =
        partitions.stream()
            .collect(
                Collectors.toMap(number -> new TopicPartition(spec.topic(), number), _ -> which));
    return plain(
            admin()
                .listOffsets(wanted, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                .all())
        .thenApply(found ->
            found.entrySet().stream()
                .collect(Collectors.toMap(each -> each.getKey().partition(), Map.Entry::getValue)));
  }

  private static <T> CompletableFuture<T> plain(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture();
  }

  @Override
  public void close() {
    Admin open;
    synchronized (this) {
      closed = true;
      open = admin;
    }
    if (open != null) {
      open.close(Duration.ZERO);
    }
  }
}
