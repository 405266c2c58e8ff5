package io.varve.worker.job;

import io.varve.base.ErrorCode;
import io.varve.base.Futures;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.api.WorkerApi;
import io.varve.timeline.Node;
import io.varve.worker.env.WorkerContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deals a job's pieces out among its worker and that worker's helpers, on the loop.
 *
 * <p>A helper's piece counts only once it is whole, and this worker has taken it. So a piece whose
 * helper fails or falls silent is simply done again, and the first try can never count.
 */
final class Sharing<P> {
  private static final Logger LOG = LoggerFactory.getLogger(Sharing.class);

  /** Once idle, this worker waits for helpers so many times as long as its own work took. */
  private static final int PATIENCE = 2;

  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(2);

  /** What is done with a piece. */
  interface Steps<P> {
    CompletableFuture<?> here(P piece);

    WorkerApi.Split describe(P piece);

    CompletableFuture<?> take(P piece, WorkerApi.Uploaded output);
  }

  private final Loop loop;
  private final JobScheduler.Peers peers;
  private final long job;
  private final Steps<P> steps;
  private final Deque<P> waiting = new ArrayDeque<>();
  private final Map<Integer, CompletableFuture<?>> calls = new TreeMap<>();
  private int asked;
  private boolean idle;
  private boolean failed;

  Sharing(Loop loop, JobScheduler.Peers peers, long job, Steps<P> steps) {
    this.loop = loop;
    this.peers = peers;
    this.job = job;
    this.steps = steps;
  }

  /** Each worker has up to {@code atOnce} pieces at a time. */
  CompletableFuture<Void> run(List<P> pieces, List<Node> helpers, int atOnce) {
    waiting.addAll(pieces);
    long start = loop.nanos();
    List<CompletableFuture<?>> strands = new ArrayList<>();
    strands.add(
        Futures.allOf(Stream.generate(this::workHere).limit(atOnce).toList())
            .whenCompleteAsync((_, _) -> limitWait(start), loop));
    for (int round = 0; round < atOnce; round++) {
      helpers.forEach(helper -> strands.add(workAt(helper)));
    }
    // What helpers gave back after this worker had run out.
    return Futures.allOf(strands)
        .thenComposeAsync(
            _ -> Futures.allOf(Stream.generate(this::workHere).limit(atOnce).toList()), loop);
  }

  private CompletableFuture<Void> workHere() {
    P piece = failed ? null : waiting.poll();
    if (piece == null) {
      return CompletableFuture.completedFuture(null);
    }
    return stoppingIfItFails(steps.here(piece)).thenCompose(_ -> workHere());
  }

  /** A helper that fails is asked no more. If the fault is the job's own, it recurs here. */
  private CompletableFuture<Void> workAt(Node helper) {
    P piece = idle || failed ? null : waiting.poll();
    if (piece == null) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<WorkerApi.Uploaded> call = peers.ask(helper, steps.describe(piece)).copy();
    int number = asked++;
    calls.put(number, call);
    return call.handleAsync(
            (_, failure) -> {
              var _ = calls.remove(number);
              if (failure != null) {
                LOG.warn(
                    "Job {} takes a piece back from {}: {}",
                    job,
                    helper.name(),
                    loggable(VarveException.of(failure)));
                waiting.addFirst(piece);
              }
              return failure == null;
            },
            loop)
        .thenCompose(done ->
            done
                // A failure here ends the attempt, since some of the piece's parts may be staged.
                ? stoppingIfItFails(steps.take(piece, call.join())).thenCompose(_ -> workAt(helper))
                : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<?> stoppingIfItFails(CompletableFuture<?> step) {
    return step.whenCompleteAsync((_, failure) -> failed |= failure != null, loop);
  }

  /** This worker took the largest piece, so a helper that needs far longer is stuck or cut off. */
  private void limitWait(long start) {
    idle = true;
    Duration patience = LEAST_PATIENCE.plusNanos(PATIENCE * (loop.nanos() - start));
    var silence =
        new VarveException(ErrorCode.TIMEOUT, "No answer in " + patience.toSeconds() + " s");
    loop.schedule(
        patience,
        () -> List.copyOf(calls.values()).forEach(call -> call.completeExceptionally(silence)));
  }

  /** A log outlives an erasure, and a fault of the job's own may quote its rows. */
  static String loggable(VarveException failure) {
    return mayQuoteValues(failure)
        ? failure.code() + ", which the job's error explains"
        : failure.getMessage();
  }

  static boolean mayQuoteValues(VarveException failure) {
    return !WorkerContext.isPassing(failure.code()) && failure.code() != ErrorCode.DAMAGED;
  }
}
