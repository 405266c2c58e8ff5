package io.varve.router.console;

import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * What one replace does to its busiest buckets: so far if it is running, or else at its commit.
 *
 * @param id the lock, which is also the version that it makes
 * @param job 0 for a replace from outside
 * @param upgraded the pending segments of all its buckets, as a job counts them
 * @param carried their segments that were committed meanwhile
 */
record Lineage(
    long id,
    long job,
    long start,
    long end,
    long cut,
    boolean running,
    long upgraded,
    long carried,
    List<Step> steps) {
  private static final int MAX_STEPS = 6;
  private static final int MAX_LAYERS = 8;

  /**
   * One bucket's step from a version to the next. The input becomes the output; what was committed
   * after the cut, and what is pending, is upgraded. Only the latest of those are listed.
   */
  record Step(
      long start,
      long from,
      Tally input,
      Tally output,
      int carriedCount,
      List<Layer> carried,
      int pendingCount,
      List<Layer> pending) {}

  static Lineage running(ReplaceLock lock, TableView table) {
    return of(lock, true, table, bucket -> step(lock, bucket, bucket, lock.output(bucket.start())));
  }

  /** Takes the table just before and just after the commit. */
  static Lineage committed(ReplaceLock lock, TableView before, TableView after) {
    return of(
        lock,
        false,
        before,
        old -> {
          Bucket emptied = new Bucket(old.start(), lock.id(), old.version(), List.of(), List.of());
          Bucket next = Objects.requireNonNullElse(after.bucket(old.start()), emptied);
          return step(lock, old, next, next.committedThrough(lock.cut()));
        });
  }

  /** A job counted at its very commit, and the snapshot before it may be a moment older. */
  Lineage countedAs(Job finished) {
    return new Lineage(
        id, job, start, end, cut, running, finished.upgraded(), finished.carried(), steps);
  }

  private static Lineage of(
      ReplaceLock lock, boolean running, TableView table, Function<Bucket, Step> stepOf) {
    List<Bucket> buckets = table.buckets(lock.interval());
    ToLongFunction<Bucket> upgrades =
        bucket -> (long) bucket.committedAfter(lock.cut()).size() + bucket.pending().size();
    List<Step> steps =
        buckets.stream()
            .sorted(Comparator.comparingLong(upgrades).thenComparingLong(Bucket::start).reversed())
            .limit(MAX_STEPS)
            .map(stepOf)
            .toList();
    return new Lineage(
        lock.id(),
        lock.job(),
        lock.interval().start(),
        lock.interval().end(),
        lock.cut(),
        running,
        buckets.stream().mapToLong(bucket -> bucket.pending().size()).sum(),
        buckets.stream().mapToLong(bucket -> bucket.committedAfter(lock.cut()).size()).sum(),
        steps);
  }

  private static Step step(ReplaceLock lock, Bucket old, Bucket next, List<Entry> output) {
    List<Entry> carried = older(next.committedAfter(lock.cut()), lock);
    List<Entry> pending = older(next.pending(), lock);
    return new Step(
        old.start(),
        old.version(),
        Tally.of(old.committedThrough(lock.cut())),
        Tally.of(output),
        carried.size(),
        Layer.latest(carried, MAX_LAYERS),
        pending.size(),
        Layer.latest(pending, MAX_LAYERS));
  }

  /** The log entry that holds the commit may go on to add segments to the new version. */
  private static List<Entry> older(List<Entry> entries, ReplaceLock lock) {
    return entries.stream().filter(entry -> entry.firstVersion() != lock.id()).toList();
  }
}
