package io.varve.router.ingest;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.AppendWindows;
import io.varve.cluster.RoleCalls;
import io.varve.cluster.api.WriterApi;
import io.varve.cluster.api.WriterApi.Append;
import io.varve.cluster.api.WriterApi.Appended;
import io.varve.cluster.metadata.Metadata;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.input.ReadingDigest;
import io.varve.rpc.Empty;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Hands each batch to a writer, and to another when that is sure not to count it twice. A copy may
 * stay in a lost writer's socket for any time, so each names the id of its table.
 */
final class AppendForwarder {
  private static final Duration PING_TIMEOUT = Duration.ofMillis(500);
  private static final Duration APPEND_TIMEOUT = Duration.ofMinutes(2);

  /** Sends a batch again whose table a writer has not found, or fails. */
  private interface IfDropped extends Function<Throwable, CompletableFuture<Appended>> {}

  private final Metadata metadata;
  private final TimelineFeed feed;
  private final RoleCalls calls;
  private final Clock clock;
  private final AppendWindows windows;

  AppendForwarder(Rpc rpc, Metadata metadata, TimelineFeed feed, Clock clock) {
    this.clock = clock;
    windows = new AppendWindows(clock);
    this.metadata = metadata;
    this.feed = feed;
    calls = new RoleCalls(Node.WRITER, feed, rpc);
  }

  /** Throws {@code OVERLOADED} if a batch of that size is known to be refused. */
  void expect(String table, long bytes) {
    windows.check(table, bytes);
  }

  /** {@code abandoned} completes if the client stops waiting. */
  CompletableFuture<Appended> forward(Append append, Future<?> abandoned) {
    return forward(append, null, abandoned);
  }

  /** The same, but only to a table that has a {@link ReadingDigest}, if one is given. */
  CompletableFuture<Appended> forward(Append append, @Nullable String readBy, Future<?> abandoned) {
    Predicate<TableView> fits =
        table -> readBy == null || readBy.equals(ReadingDigest.of(table.schema()));
    List<Node> writers = calls.candidates();
    if (writers.isEmpty()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "No writer is registered: start one, or check the metadata quorum");
    }
    return windows.pass(
        append.table(), append.body().length, () -> begin(append, fits, writers, abandoned));
  }

  /** This router may not have heard yet of a table that its client has just created. */
  private CompletableFuture<Appended> begin(
      Append append, Predicate<TableView> fits, List<Node> writers, Future<?> abandoned) {
    TableView known = Objects.requireNonNull(feed.current()).table(append.table());
    return known == null || !fits.test(known)
        ? toLatestTable(append, fits, writers)
        : attempt(
            append.meantFor(known.id()),
            writers,
            failure ->
                abandoned.isDone()
                    ? CompletableFuture.failedFuture(failure)
                    : toLatestTable(append, fits, writers));
  }

  private CompletableFuture<Appended> toLatestTable(
      Append append, Predicate<TableView> fits, List<Node> writers) {
    return metadata
        .latest(feed)
        .thenApply(timeline -> {
          TableView table = timeline.requireTable(append.table());
          if (!fits.test(table)) {
            throw ReadingDigest.outdated(table.name());
          }
          return append.meantFor(table.id());
        })
        .thenCompose(meant ->
            attempt(meant, writers, failure -> unlessDropped(meant, fits, writers, failure)));
  }

  /** A batch that a swap has overtaken goes to the table that has the name now. */
  private CompletableFuture<Appended> unlessDropped(
      Append append, Predicate<TableView> fits, List<Node> writers, Throwable failure) {
    return metadata
        .latest(feed)
        .thenCompose(timeline ->
            timeline.tableWithId(append.tableId()) == null
                ? CompletableFuture.failedFuture(failure)
                : toLatestTable(append, fits, writers));
  }

  /**
   * A batch without a producer can't be sent again once it may have arrived, so its writer must
   * first show that it is there.
   */
  private CompletableFuture<Appended> attempt(
      Append append, List<Node> writers, IfDropped ifDropped) {
    Node writer = writers.getFirst();
    List<Node> others = writers.subList(1, writers.size());

    CompletableFuture<Boolean> present =
        append.producer() != null || others.isEmpty()
            ? CompletableFuture.completedFuture(true)
            : calls
                .call(writer, WriterApi.PING, Empty.INSTANCE, PING_TIMEOUT)
                .handle((_, failure) -> failure == null);
    long sentNanos = clock.nanos();
    return present.thenCompose(there ->
        !there
            ? attempt(append, others, ifDropped)
            : send(append, writer)
                .exceptionallyCompose(
                    failure -> retry(append, others, sentNanos, failure, ifDropped)));
  }

  /** If two writers are overloaded then most are, and the others should be spared the batch. */
  private CompletableFuture<Appended> retry(
      Append append, List<Node> others, long sentNanos, Throwable failure, IfDropped ifDropped) {
    ErrorCode code = VarveException.of(failure).code();
    if (code == ErrorCode.NOT_FOUND) {
      return ifDropped.apply(failure);
    }
    // Another writer would only wait for the same seal.
    if (others.isEmpty() || clock.nanos() - sentNanos >= WriterApi.SEAL_WAIT.toNanos()) {
      return CompletableFuture.failedFuture(failure);
    }
    if (code == ErrorCode.OVERLOADED) {
      return attempt(append, others.subList(0, 1), ifDropped);
    }
    // Once a copy may have reached its table, the batch goes to no other.
    return code == ErrorCode.UNAVAILABLE && append.producer() != null
        ? attempt(append, others, CompletableFuture::failedFuture)
        : CompletableFuture.failedFuture(failure);
  }

  private CompletableFuture<Appended> send(Append append, Node writer) {
    return calls.call(writer, WriterApi.APPEND, append, APPEND_TIMEOUT);
  }
}
