package io.varve.store.env;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.LiveApi;
import io.varve.cluster.LiveApi.LivePoll;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Bounds what ad hoc images ask of writers. A first poll makes a writer send all that a task holds,
 * and it does so even if the image has given up by then. Unbounded, such polls queue for minutes in
 * front of those that keep every store's tail fresh.
 */
final class AdHocPolls implements Rpc {
  private static final int MAX_FOR_EACH_TASK = 2;

  private final Rpc rpc;
  private final Map<Long, Integer> unanswered = new ConcurrentHashMap<>();

  AdHocPolls(Rpc rpc) {
    this.rpc = rpc;
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    if (!(request instanceof LivePoll poll) || poll.afterSeq() != LiveApi.FROM_START) {
      return rpc.call(address, method, request, timeout);
    }
    CompletableFuture<R> reply =
        unanswered.merge(poll.task(), 1, Integer::sum) <= MAX_FOR_EACH_TASK
            ? rpc.call(address, method, request, timeout)
            : CompletableFuture.failedFuture(
                new VarveException(ErrorCode.OVERLOADED, "Other scans are waiting for this task"));
    return reply.whenComplete((_, _) ->
        unanswered.computeIfPresent(poll.task(), (_, count) -> count > 1 ? count - 1 : null));
  }
}
