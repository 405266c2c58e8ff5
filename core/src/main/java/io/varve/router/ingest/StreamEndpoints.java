package io.varve.router.ingest;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.link.MetaClient;
import io.varve.cluster.metadata.DefinitionChange;
import io.varve.cluster.node.StreamKeys;
import io.varve.cluster.streams.StreamProblems;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Creates, shows, resets and deletes streams. */
final class StreamEndpoints {
  /**
   * A change waits about 3 s for writers to find the topic, so that its answer says how it went.
   */
  private static final int MAX_START_CHECKS = 30;

  /** About as long as any write waits for the metadata service. */
  private static final int MAX_END_CHECKS = 80;

  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  private record Summary(
      String table,
      String name,
      String topic,
      String state,
      @Nullable String error,
      @Nullable String warning) {}

  private final MetaClient meta;
  private final StreamKeys keys;
  private final StreamStatusReader statuses;
  private final RandomGenerator random = new SecureRandom();

  StreamEndpoints(MetaClient meta, StreamKeys keys, StreamStatusReader statuses) {
    this.meta = meta;
    this.keys = keys;
    this.statuses = statuses;
  }

  CompletableFuture<HttpResponse> list(HttpRequest request) {
    return meta.latest()
        .thenApply(timeline -> timeline.requireTable(request.path("table")).streams())
        .thenApply(streams -> streams.stream().map(StreamView::name).toList())
        .thenApply(names -> HttpResponse.json(Map.of("streams", names)));
  }

  /** Every table's streams, from the timeline that this router has, so that it needs no quorum. */
  CompletableFuture<HttpResponse> listAll(HttpRequest request) {
    List<Summary> all = new ArrayList<>();
    for (TableView table :
        Objects.requireNonNullElse(meta.feed().current(), Timeline.EMPTY).tables()) {
      for (StreamView stream : table.streams()) {
        String error = StreamProblems.obstacle(table, stream);
        all.add(
            new Summary(
                table.name(),
                stream.name(),
                stream.spec().topic(),
                StreamStatusReader.state(stream, error),
                error,
                StreamProblems.warning(table, stream)));
      }
    }
    return CompletableFuture.completedFuture(HttpResponse.json(Map.of("streams", all)));
  }

  CompletableFuture<HttpResponse> get(HttpRequest request) {
    return statusOnceStarted(request, 0);
  }

  CompletableFuture<HttpResponse> put(HttpRequest request) {
    StreamRequests.Put given = request.json(StreamRequests.Put.class);
    StreamSpec spec = keys.seal(given.toSpec());
    String table = request.path("table");
    String name = request.path("stream");
    Function<Timeline, @Nullable StreamView> checked =
        timeline -> {
          StreamView current = timeline.requireTable(table).stream(name);
          if (current != null) {
            LeftOutOfStream.refuse(current, spec, request.json(JsonNode.class));
          }
          return current;
        };
    return meta.latest()
        .thenCompose(timeline -> {
          StreamView current = checked.apply(timeline);
          TableView meant = timeline.requireTable(table);
          return current == null || current.spec().readsLike(spec)
              ? CompletableFuture.completedFuture(meant)
              : handOver(meant, name).thenApply(_ -> meant);
        })
        .thenCompose(meant ->
            define(
                table,
                DefinitionChange.onlyOf(
                    meant,
                    timeline -> {
                      var _ = checked.apply(timeline);
                      return new Command.PutStream(random.nextLong(), table, name, spec);
                    })))
        .thenCompose(_ ->
            spec.startAt() == StreamSpec.StartAt.LATEST || !atEnd(spec.startOffsets()).isEmpty()
                ? awaitEnds("stream", () -> seeksItsEnds(table, name), MAX_END_CHECKS)
                : CompletableFuture.completedFuture(null))
        .thenCompose(_ -> statusOnceStarted(request, MAX_START_CHECKS));
  }

  /** Has the tasks commit what they have shown, since the change ends them. */
  private CompletableFuture<Void> handOver(TableView table, String stream) {
    return meta.submit(
            new Command.HandOver(random.nextLong(), table.name(), stream).meantFor(table),
            Outcome.Done.class)
        .thenCompose(flush -> awaitFlush(table.name(), flush.commit()));
  }

  private CompletableFuture<Void> awaitFlush(String table, long flush) {
    return meta.latest()
        .thenCompose(timeline ->
            timeline.requireTable(table).flushing(flush)
                ? afterAPause(() -> awaitFlush(table, flush))
                : CompletableFuture.completedFuture(null));
  }

  CompletableFuture<HttpResponse> reset(HttpRequest request) {
    StreamRequests.Reset given = request.json(StreamRequests.Reset.class);
    Map<Integer, Long> offsets = given.toOffsets();
    boolean again = Boolean.TRUE.equals(given.readAgain());
    String table = request.path("table");
    String name = request.path("stream");
    List<Integer> atEnd = atEnd(offsets);
    return define(
            table, _ -> new Command.ResetStream(random.nextLong(), table, name, offsets, again))
        .thenCompose(_ ->
            atEnd.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : awaitEnds("reset", () -> seeksEnds(table, name, atEnd::contains), MAX_END_CHECKS))
        .thenCompose(_ -> statusOnceStarted(request, MAX_START_CHECKS));
  }

  private static List<Integer> atEnd(Map<Integer, Long> offsets) {
    return offsets.entrySet().stream()
        .filter(offset -> offset.getValue() == Command.ResetStream.LATEST)
        .map(Map.Entry::getKey)
        .toList();
  }

  private CompletableFuture<Boolean> seeksEnds(
      String table, String stream, Predicate<Integer> partitions) {
    return meta.progress(table, stream)
        .thenApply(progress -> atEnd(progress.committed()).stream().anyMatch(partitions));
  }

  /** A new stream has no partitions until a writer has looked its topic up. */
  private CompletableFuture<Boolean> seeksItsEnds(String table, String name) {
    return meta.latest()
        .thenCompose(timeline -> {
          StreamView stream = timeline.requireTable(table).stream(name);
          return stream != null
                  && stream.state() == StreamView.State.STARTING
                  && stream.topicId() == null
              ? CompletableFuture.completedFuture(true)
              : seeksEnds(table, name, _ -> true);
        });
  }

  /** Until a writer has found a partition's end, "latest" skips every new record too. */
  private static CompletableFuture<Void> awaitEnds(
      String change, Supplier<CompletableFuture<Boolean>> seeking, int checksLeft) {
    return seeking
        .get()
        .thenCompose(seeks -> {
          if (!seeks) {
            return CompletableFuture.completedFuture(null);
          }
          if (checksLeft == 0) {
            throw new VarveException(
                ErrorCode.UNAVAILABLE,
                "The %s is in force, but no writer has found the latest offset yet. Records are skipped until one has: see the stream's error, and repeat this request"
                    .formatted(change));
          }
          return afterAPause(() -> awaitEnds(change, seeking, checksLeft - 1));
        });
  }

  CompletableFuture<HttpResponse> delete(HttpRequest request) {
    String table = request.path("table");
    return define(
            table, _ -> new Command.DeleteStream(random.nextLong(), table, request.path("stream")))
        .thenCompose(
            commit -> meta.latest().thenApply(_ -> HttpResponse.json(Map.of("commit", commit))));
  }

  private CompletableFuture<Long> define(String table, Function<Timeline, Command> change) {
    return new DefinitionChange(meta, meta.feed(), table).submit(change);
  }

  private static <T> CompletableFuture<T> afterAPause(Supplier<CompletableFuture<T>> step) {
    return CompletableFuture.completedFuture(null).thenComposeAsync(_ -> step.get(), AFTER_A_PAUSE);
  }

  private CompletableFuture<HttpResponse> statusOnceStarted(HttpRequest request, int checksLeft) {
    return statuses
        .read(request.path("table"), request.path("stream"))
        .thenCompose(status ->
            checksLeft > 0 && status.state().equals(StreamStatusReader.STARTING)
                ? afterAPause(() -> statusOnceStarted(request, checksLeft - 1))
                : CompletableFuture.completedFuture(HttpResponse.json(status)));
  }
}
