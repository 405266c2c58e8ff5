package io.varve.cluster.metadata;

import io.varve.base.ErrorCode;
import io.varve.base.Futures;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/**
 * Something outside the cluster that a node needs for its work, such as object storage. A node
 * gives its work away only if it alone is cut off: in an outage for all, nobody would do better.
 */
public interface Dependency {
  /** As a log line calls it. */
  String name();

  /** Succeeds if another node can use it now, however slowly. */
  CompletableFuture<?> tryElsewhere();

  /** Succeeds if this node can use it now. */
  CompletableFuture<?> tryHere();

  /**
   * Whether others use it again and again while this node does not. Never fails.
   *
   * @param patience the least time that a try here gets, however quick the others are
   */
  default CompletableFuture<Boolean> isCutOff(Duration patience, Loop loop) {
    return new Comparison(this, patience, loop).verdict();
  }

  /** Succeeds as soon as one of the tries does, and fails if none can any more. */
  static CompletableFuture<?> anyOf(Collection<? extends CompletableFuture<?>> tries) {
    CompletableFuture<Boolean> any = new CompletableFuture<>();
    var _ =
        Futures.allOf(tries.stream().map(each -> each.thenRun(() -> any.complete(true))).toList())
            .whenComplete((_, _) ->
                any.completeExceptionally(
                    new VarveException(ErrorCode.UNAVAILABLE, "No other node can")));
    return any;
  }
}
