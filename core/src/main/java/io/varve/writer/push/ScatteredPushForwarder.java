package io.varve.writer.push;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.RoleCalls;
import io.varve.cluster.api.WriterApi;
import io.varve.cluster.api.WriterApi.Append;
import io.varve.cluster.api.WriterApi.Appended;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.rpc.Empty;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Sends a table's scattered batches to one writer, so that they can share their segments. */
public final class ScatteredPushForwarder implements Appender.Elsewhere {
  /** Like an append, but the batch goes no further. */
  public static final Method<Append, Appended> GATHER =
      Method.bulk("writer.gather", WriterApi.APPEND.request(), WriterApi.APPEND.reply());

  private static final Duration PING_TIMEOUT = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final RoleCalls calls;
  private final LongSupplier session;

  public ScatteredPushForwarder(Rpc rpc, TimelineFeed feed, LongSupplier session) {
    calls = new RoleCalls(Node.WRITER, feed, rpc);
    this.session = session;
  }

  /**
   * A batch without a producer can't be taken back once it may have arrived, so the other writer
   * must first show that it is there.
   */
  @Override
  public CompletableFuture<Optional<Appended>> offer(Append append, long table, Timeline timeline) {
    Node writer =
        timeline.nodes().stream()
            .filter(node -> node.role().equals(Node.WRITER) && !node.draining())
            .max(
                Comparator.comparingLong(
                    node -> HashCommon.murmurHash3(31 * table + node.session())))
            .orElse(null);
    if (writer == null || writer.session() == session.getAsLong()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return calls
        .call(writer, WriterApi.PING, Empty.INSTANCE, PING_TIMEOUT)
        .handle((_, failure) -> failure == null)
        .thenCompose(there ->
            there ? send(append, writer) : CompletableFuture.completedFuture(Optional.empty()));
  }

  private CompletableFuture<Optional<Appended>> send(Append append, Node writer) {
    return calls
        .call(writer, GATHER, append, TIMEOUT)
        .thenApply(Optional::of)
        .exceptionallyCompose(failure ->
            append.producer() != null && VarveException.of(failure).code() == ErrorCode.UNAVAILABLE
                ? CompletableFuture.completedFuture(Optional.empty())
                : CompletableFuture.failedFuture(failure));
  }
}
