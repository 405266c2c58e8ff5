package io.varve.worker.env;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.Suspects;
import io.varve.cluster.api.StoreApi;
import io.varve.cluster.api.Warming;
import io.varve.cluster.metadata.Metadata;
import io.varve.cluster.metadata.Session;
import io.varve.objects.ObjectStore;
import io.varve.timeline.Entry;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Everything outside itself that a worker uses, so that a simulation can stand in for all of it.
 *
 * @param random used on the loop alone
 * @param prompt for merges of new rows, which must never wait for a big rewrite
 * @param tiers for merges of older rows, which must never wait for a whole job
 * @param jobs for compactions, backfills and the parts of outside replaces
 * @param fetches many threads for small reads from object storage, which are nearly all waiting
 */
public record WorkerContext(
    Loop loop,
    RandomGenerator random,
    Metadata metadata,
    Session session,
    ObjectStore objects,
    Stores stores,
    WorkerPool prompt,
    WorkerPool tiers,
    WorkerPool jobs,
    WorkerPool fetches,
    ScratchFolder scratch,
    Capacity capacity,
    WorkerMetrics metrics,
    Suspects suspects) {
  private static final Duration RESUBMIT_AFTER = Duration.ofMillis(200);

  /** Tells stores of segments that queries will soon need. */
  public interface Stores {
    /** See {@link Warming#of}. */
    CompletableFuture<?> warm(StoreApi.Warm segments, CompletableFuture<?> overdue);
  }

  /** Work that is watched as far as it keeps to this pool, and to this context's fetches. */
  public interface Routine<T> {
    CompletableFuture<T> start(WorkerContext own, WorkerPool threads);
  }

  public WorkerContext withJobsOn(WorkerPool pool, Capacity within) {
    return new WorkerContext(
        loop, random, metadata, session, objects, stores, prompt, tiers, pool, fetches, scratch,
        within, metrics, suspects);
  }

  /** Has {@code task} do routine work on a pool, among the worker's {@link Suspects}. */
  public <T> CompletableFuture<T> watching(
      WorkerPool pool, Supplier<Stream<String>> names, Routine<T> task) {
    Suspects.Work work = suspects.watchRoutine(names);
    var own =
        new WorkerContext(
            loop,
            random,
            metadata,
            session,
            objects,
            stores,
            prompt,
            tiers,
            jobs,
            fetches.countingTowards(work),
            scratch,
            capacity,
            metrics,
            suspects);
    return work.during(() -> task.start(own, pool.countingTowards(work)));
  }

  /** As {@link #watching}, for a merge. Its segments are named singly, so that no others wait. */
  public <T> CompletableFuture<T> merging(WorkerPool pool, List<Entry> inputs, Routine<T> task) {
    return watching(pool, () -> inputs.stream().map(WorkerContext::suspectName), task);
  }

  public boolean mustNotMerge(Entry entry) {
    return suspects.knowsAny() && suspects.bars(suspectName(entry));
  }

  private static String suspectName(Entry entry) {
    return "merge:segment=" + entry.origin();
  }

  /** Submits a command again and again until its outcome is known. */
  public CompletableFuture<Outcome> settle(Command command) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    submit(command, outcome);
    return outcome;
  }

  /** As {@link #settle(Command)}, but a refusal fails the future. */
  public <T extends Outcome> CompletableFuture<T> settle(Command command, Class<T> success) {
    return settle(command).thenApply(outcome -> outcome.expect(success));
  }

  private void submit(Command command, CompletableFuture<Outcome> outcome) {
    loop.await(
        metadata.submit(command),
        outcome::complete,
        failure -> {
          if (isPassing(failure.code())) {
            loop.schedule(RESUBMIT_AFTER, () -> submit(command, outcome));
          } else {
            outcome.completeExceptionally(failure);
          }
        });
  }

  /** Whether the same request may succeed later. */
  public static boolean isPassing(ErrorCode code) {
    return switch (code) {
      case NO_QUORUM, UNAVAILABLE, TIMEOUT, OVERLOADED -> true;
      default -> false;
    };
  }

  /** Ends on the loop when the stores are warm. After the wait, one copy of each shard will do. */
  public CompletableFuture<Void> warm(StoreApi.Warm segments, Duration wait) {
    CompletableFuture<Void> over = new CompletableFuture<>();
    CompletableFuture<Void> overdue = new CompletableFuture<>();
    loop.await(stores.warm(segments, overdue), _ -> over.complete(null), _ -> over.complete(null));
    loop.schedule(wait, () -> overdue.complete(null));
    return over;
  }
}
