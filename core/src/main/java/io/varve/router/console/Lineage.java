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
import java.util.stream.Stream;

/**
 * What one replace does to its busiest buckets: so far if it is running, or else at its commit.
 *
 * @param id the lock, which is also the version that it makes
 * @param job 0 for a replace from outside
 * @param upgraded the pending segments of all its buckets, as a job counts them
 * @param buckets how many it holds while it runs, and afterwards how many it changed
 * @param carried their segments that were committed meanwhile
 */
record Lineage(
    long id,
    long job,
    long start,
    long end,
    long cut,
    boolean running,
    boolean undone,
    long upgraded,
    long carried,
    int buckets,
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
    return of(
        lock,
        true,
        table.buckets(lock.interval()),
        bucket -> step(lock, bucket, bucket, lock.output(bucket.start())));
  }

  /** Takes the table just before and just after the commit. */
  static Lineage committed(ReplaceLock lock, TableView before, TableView after) {
    Function<Bucket, Bucket> successor =
        old ->
            Objects.requireNonNullElse(
                after.bucket(old.start()), Bucket.empty(old.start(), lock.id()));
    Stream<Bucket> begun =
        after.buckets(lock.interval()).stream()
            .filter(next -> before.bucket(next.start()) == null && next.version() == lock.id())
            .map(next -> Bucket.empty(next.start(), next.parentVersion()));
    return of(
        lock,
        false,
        Stream.concat(before.buckets(lock.interval()).stream(), begun)
            .filter(old -> changed(lock, old, successor.apply(old)))
            .toList(),
        old -> {
          Bucket next = successor.apply(old);
          return step(lock, old, next, next.committedThrough(lock.cut()));
        });
  }

  /** A statement leaves the buckets alone in which it matches nothing. */
  private static boolean changed(ReplaceLock lock, Bucket old, Bucket next) {
    return next.version() != old.version()
        && (upgrades(lock, old) > 0
            || !next.committedThrough(lock.cut()).equals(old.committedThrough(lock.cut())));
  }

  private static long upgrades(ReplaceLock lock, Bucket bucket) {
    return (long) bucket.committedAfter(lock.cut()).size() + bucket.pending().size();
  }

  /** A job counted at its very commit, and the snapshot before it may be a moment older. */
  Lineage countedAs(Job finished) {
    return new Lineage(
        id,
        job,
        start,
        end,
        cut,
        running,
        undone,
        finished.upgraded(),
        finished.carried(),
        buckets,
        steps);
  }

  Lineage asUndone() {
    return new Lineage(id, job, start, end, cut, running, true, upgraded, carried, buckets, steps);
  }

  private static Lineage of(
      ReplaceLock lock, boolean running, List<Bucket> buckets, Function<Bucket, Step> stepOf) {
    ToLongFunction<Bucket> upgrades = bucket -> upgrades(lock, bucket);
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
        false,
        buckets.stream().mapToLong(bucket -> bucket.pending().size()).sum(),
        buckets.stream().mapToLong(bucket -> bucket.committedAfter(lock.cut()).size()).sum(),
        buckets.size(),
        steps);
  }

  private static Step step(ReplaceLock lock, Bucket old, Bucket next, List<Entry> output) {
    // The log entry that holds the commit may go on to add segments to the new version. A unique
    // table's carry makes new ones too, but of rows from before the commit.
    long latest = old.committed().isEmpty() ? 0 : old.committed().getLast().lastCommit();
    List<Entry> carried =
        next.committedAfter(lock.cut()).stream()
            .filter(entry -> entry.firstVersion() != lock.id() || entry.lastCommit() <= latest)
            .toList();
    List<Entry> pending =
        next.pending().stream().filter(entry -> entry.firstVersion() != lock.id()).toList();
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
}
