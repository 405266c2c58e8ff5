package io.varve.cluster.metadata;

import io.varve.base.ErrorCode;
import io.varve.base.Futures;
import io.varve.base.VarveException;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Something outside the cluster that a node needs for its work, such as object storage. A node
 * gives its work away only if it alone is cut off: in an outage for all, nobody would do better.
 */
public interface Dependency {
  /** As a log line calls it. */
  String name();

  /** Succeeds if another node can use it now. */
  CompletableFuture<?> tryElsewhere();

  /** Succeeds if this node can use it now. */
  CompletableFuture<?> tryHere();

  /**
   * Whether a try here has not succeeded in that time, although one elsewhere did before it and
   * another after it. Those get no longer, or storage that is slow for all would drive everyone
   * out. Never fails.
   */
  default CompletableFuture<Boolean> isCutOff(Duration patience) {
    Supplier<CompletableFuture<?>> elsewhere =
        () -> tryElsewhere().copy().orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS);
    return elsewhere
        .get()
        .thenCompose(_ -> {
          CompletableFuture<Boolean> failing = tryHere().handle((_, failure) -> failure != null);
          return failing
              .thenCompose(failed -> failed ? new CompletableFuture<Boolean>() : failing)
              .completeOnTimeout(true, patience.toMillis(), TimeUnit.MILLISECONDS)
              .thenCompose(suspect ->
                  suspect ? elsewhere.get().thenApply(_ -> failing.getNow(true)) : failing);
        })
        .exceptionally(_ -> false);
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
