package io.varve.router.api;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.TimelineFeed;
import io.varve.cluster.WorkerApi;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.Outcome;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Spreads parts over the workers. A part counts once, so trying another worker is always safe. */
final class WorkerPool {
  private static final Duration PART_TIMEOUT = Duration.ofMinutes(5);
  private static final int MAX_ATTEMPTS = 3;

  private final TimelineFeed feed;
  private final Rpc rpc;
  private final AtomicInteger turn = new AtomicInteger();
  private final Set<Call> calls = ConcurrentHashMap.newKeySet();

  private record Call(Node worker, CompletableFuture<Outcome.Staged> reply) {}

  private WorkerPool(TimelineFeed feed, Rpc rpc) {
    this.feed = feed;
    this.rpc = rpc;
  }

  static WorkerPool following(TimelineFeed feed, Rpc rpc) {
    var pool = new WorkerPool(feed, rpc);
    feed.subscribe(pool::failCallsToLostWorkers);
    return pool;
  }

  CompletableFuture<Outcome.Staged> stage(WorkerApi.Part part) {
    Timeline timeline = feed.current();
    List<Node> workers = new ArrayList<>(timeline == null ? List.of() : timeline.nodes());
    workers.removeIf(node -> !node.role().equals(Node.WORKER) || node.draining());
    if (workers.isEmpty()) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "No worker is running to take the rows");
    }
    Collections.rotate(workers, turn.getAndIncrement());
    return tryInTurn(workers.subList(0, Math.min(MAX_ATTEMPTS, workers.size())), part);
  }

  private CompletableFuture<Outcome.Staged> tryInTurn(List<Node> workers, WorkerApi.Part part) {
    Node worker = workers.getFirst();
    var call = new Call(worker, rpc.call(worker.rpc(), WorkerApi.PART, part, PART_TIMEOUT));
    calls.add(call);
    return call.reply()
        .whenComplete((_, _) -> calls.remove(call))
        .exceptionallyComposeAsync(
            failure -> {
              ErrorCode code = VarveException.of(failure).code();
              boolean anotherMay = code == ErrorCode.UNAVAILABLE || code == ErrorCode.OVERLOADED;
              return anotherMay && workers.size() > 1
                  ? tryInTurn(workers.subList(1, workers.size()), part)
                  : CompletableFuture.failedFuture(failure);
            },
            CatalogLink.SLOW);
  }

  /** A paused worker keeps its connection, but not its session. */
  private void failCallsToLostWorkers(Timeline timeline) {
    for (Call call : calls) {
      if (timeline.node(call.worker().session()) == null) {
        call.reply()
            .completeExceptionally(
                new VarveException(
                    ErrorCode.UNAVAILABLE, call.worker().name() + " stopped answering"));
      }
    }
  }
}
