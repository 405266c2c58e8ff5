package io.varve.router.api;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.RoleCalls;
import io.varve.cluster.api.WorkerApi;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Spreads parts over the workers. A part counts once, so trying another worker is always safe. */
final class PartForwarder {
  private static final Duration PART_TIMEOUT = Duration.ofMinutes(5);

  private final RoleCalls calls;

  PartForwarder(TimelineFeed feed, Rpc rpc) {
    calls = new RoleCalls(Node.WORKER, feed, rpc);
  }

  CompletableFuture<Outcome.Staged> stage(WorkerApi.Part part) {
    List<Node> workers = calls.candidates().stream().filter(node -> !node.draining()).toList();
    if (workers.isEmpty()) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "No worker is running to take the rows");
    }
    return tryInTurn(workers, part);
  }

  private CompletableFuture<Outcome.Staged> tryInTurn(List<Node> workers, WorkerApi.Part part) {
    return calls
        .call(workers.getFirst(), WorkerApi.PART, part, PART_TIMEOUT)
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
}
