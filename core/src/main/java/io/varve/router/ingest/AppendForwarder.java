package io.varve.router.ingest;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.AppendWindows;
import io.varve.cluster.RoleCalls;
import io.varve.cluster.api.WriterApi;
import io.varve.cluster.api.WriterApi.Append;
import io.varve.cluster.api.WriterApi.Appended;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.rpc.Empty;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Hands each batch to a writer, and to another when that is sure not to count it twice. */
final class AppendForwarder {
  private static final Duration PING_TIMEOUT = Duration.ofMillis(500);
  private static final Duration APPEND_TIMEOUT = Duration.ofMinutes(2);

  private final RoleCalls calls;
  private final AppendWindows windows = new AppendWindows(Clock.SYSTEM);

  AppendForwarder(Rpc rpc, TimelineFeed feed) {
    calls = new RoleCalls(Node.WRITER, feed, rpc);
  }

  /** Throws {@code OVERLOADED} if a batch of that size is known to be refused. */
  void expect(String table, long bytes) {
    windows.check(table, bytes);
  }

  CompletableFuture<Appended> forward(Append append) {
    List<Node> writers = calls.candidates();
    if (writers.isEmpty()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "No writer is registered: start one, or check the metadata quorum");
    }
    return windows.pass(append.table(), append.body().length, () -> attempt(append, writers));
  }

  /**
   * A batch without a producer can't be sent again once it may have arrived, so its writer must
   * first show that it is there.
   */
  private CompletableFuture<Appended> attempt(Append append, List<Node> writers) {
    Node writer = writers.getFirst();
    List<Node> others = writers.subList(1, writers.size());
    if (others.isEmpty()) {
      return send(append, writer);
    }
    CompletableFuture<Boolean> present =
        append.producer() != null
            ? CompletableFuture.completedFuture(true)
            : calls
                .call(writer, WriterApi.PING, Empty.INSTANCE, PING_TIMEOUT)
                .handle((_, failure) -> failure == null);
    return present.thenCompose(there ->
        !there
            ? attempt(append, others)
            : send(append, writer).exceptionallyCompose(failure -> retry(append, others, failure)));
  }

  /** If two writers are overloaded then most are, and the others should be spared the batch. */
  private CompletableFuture<Appended> retry(Append append, List<Node> others, Throwable failure) {
    ErrorCode code = VarveException.of(failure).code();
    if (code == ErrorCode.OVERLOADED) {
      return attempt(append, others.subList(0, 1));
    }
    return code == ErrorCode.UNAVAILABLE && append.producer() != null
        ? attempt(append, others)
        : CompletableFuture.failedFuture(failure);
  }

  private CompletableFuture<Appended> send(Append append, Node writer) {
    return calls.call(writer, WriterApi.APPEND, append, APPEND_TIMEOUT);
  }
}
