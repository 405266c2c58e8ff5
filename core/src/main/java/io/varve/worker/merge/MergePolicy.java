package io.varve.worker.merge;

import io.varve.segment.SegmentSummary;
import io.varve.timeline.Entry;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.Grouping;
import io.varve.worker.env.Run;
import io.varve.worker.rewrite.BinPacking;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Chooses which of a bucket's segments to merge. It is a pure function of their sizes and ages.
 *
 * <p>New segments are merged as soon as they are due. After that, the smallest {@link Run runs} are
 * merged when together they are a good deal larger than the largest of them. That bounds both the
 * runs in a bucket and the times that a row is rewritten by the logarithm of the bucket's size.
 *
 * <p>A run costs queries the same whatever its size, while a rewrite costs by the row, on a worker
 * and on every copy. So runs also wait until they have cost as much as their rewrite would. Where
 * rows come fast, many then go into one merge: see journal/fewer-rewrites.md.
 */
final class MergePolicy {
  /** Runs this small cost less to rewrite every second than to keep apart. */
  private static final long TINY_ROWS = 1024;

  /** Below this size rewriting is cheap, and buys fewer runs. */
  private static final long SMALL_ROWS = 100_000;

  /** Beyond this many, each query pays more for the runs than a rewrite costs. */
  private static final int MANY_RUNS = 10;

  private static final double EAGER_GROWTH = 1.5;

  /** Just under three, so that three runs of about one size qualify. */
  private static final double USUAL_GROWTH = 2.75;

  /**
   * Keeping a run apart for a second costs a store about as much as rewriting so many of its rows.
   * Where stores share a table, each has only a part of the rows, but every run.
   */
  private static final long ROWS_PER_RUN_SECOND = 5_000;

  /** However little they have waited, a merge that makes its largest run grow so much is due. */
  private static final long AMPLE_GROWTH = 10;

  /** Beyond this many, none waits. */
  private static final int MOST_RUNS = 30;

  /**
   * While large appends keep coming, a run would be rewritten again within seconds. Each copy costs
   * the load CPU time, and stays in storage for a minute or more.
   */
  private static final double BULK_GROWTH = 8;

  /** A merge should commit within the ten minutes for which an object's name is good. */
  private static final long MAX_TIER_ROWS = 256_000_000;

  /** Two runs of this size cannot be merged, so the end of a load does not rewrite it all. */
  private static final long FINAL_ROWS = MAX_TIER_ROWS / 5 * 3;

  /** So many runs may wait for the merge that makes one of that size. */
  private static final int MAX_FINAL_GROWTH = 40;

  private static final Duration ACTIVE = Duration.ofSeconds(3);

  /** After this long without an append, a bucket is merged further than its tiers call for. */
  static final Duration QUIET = Duration.ofSeconds(30);

  private static final double QUIET_GROWTH = 1.1;

  /** A run is rewritten for the sake of a few rows once a quiet this long has paid for it. */
  private static final long ROWS_PER_QUIET_SECOND = 2000;

  private final Capacity capacity;
  private final int layout;
  private final Grouping grouping;
  private final LongFunction<Duration> ageOfCommit;

  /** The most rows in a merge that new segments wait for. */
  private final int quickRows;

  MergePolicy(Grouping grouping, LongFunction<Duration> ageOfCommit) {
    this.grouping = grouping;
    this.ageOfCommit = ageOfCommit;
    capacity = grouping.capacity();
    layout = SegmentSummary.layoutOf(grouping.schema());
    // Groups are written side by side, so a merge of several is as quick with more rows.
    quickRows =
        Math.ceilDiv(capacity.outputRows(grouping.schema()), 4)
            * Math.clamp(grouping.shares() / 2, 1, 4);
  }

  /** The merges that take in all new entries, each small enough to be quick. */
  List<List<Entry>> prompt(List<Entry> free) {
    List<List<Entry>> merges =
        BinPacking.of(
            free.stream().filter(Entry::fresh).toList(),
            entry -> capacity.weight(Run.rowsOf(entry), 1),
            quickRows);
    if (!merges.isEmpty()) {
      List<Entry> last = merges.getLast();
      long newRows = Run.rowsOf(last);
      last.addAll(smallest(runsOf(free), newRows, quickRows, Duration.ZERO, false));
    }
    return merges;
  }

  /**
   * The next merge of older entries, or none.
   *
   * @param bulk whether the bucket's latest append was too large to be fresh
   */
  List<Entry> background(List<Entry> free, Duration sinceAppend, boolean bulk) {
    List<Run> runs = runsOf(free);
    boolean active = sinceAppend.compareTo(ACTIVE) < 0;
    List<Entry> tier = smallest(runs, 0, MAX_TIER_ROWS, sinceAppend, bulk && active);
    // While appends come, their own merges take in small runs, which must be left free for that.
    boolean leftForPrompt = active && !bulk && Run.rowsOf(tier) <= quickRows / 2;
    if (!tier.isEmpty() && !leftForPrompt) {
      return tier;
    }
    // The next tier of a load divides its appends soon enough.
    return runs.stream()
        .filter(run -> !(bulk && active && run.entries().getFirst().appended()))
        .filter(this::needsRewriting)
        .findFirst()
        .map(Run::entries)
        .orElse(List.of());
  }

  /** Whether only a change to the bucket, and not time, could give reason to merge. */
  boolean isAtRest(List<Entry> entries) {
    if (entries.stream().anyMatch(Entry::fresh)) {
      return false;
    }
    List<Run> runs = Run.of(entries);
    boolean mergeable = runs.size() > 1 && runs.get(0).rows() + runs.get(1).rows() <= MAX_TIER_ROWS;
    return !mergeable && runs.stream().noneMatch(this::needsRewriting);
  }

  private boolean needsRewriting(Run run) {
    return run.isOutdated(layout) || grouping.isFragmented(run) || grouping.isUndivided(run);
  }

  private static List<Run> runsOf(List<Entry> free) {
    return Run.of(free.stream().filter(entry -> !entry.fresh()).toList());
  }

  /** As many of the smallest runs as are worth merging, with each other and with some new rows. */
  private List<Entry> smallest(
      List<Run> runs, long newRows, long maxRows, Duration sinceAppend, boolean loading) {
    List<Entry> entries = new ArrayList<>();
    int worthwhile = 0;
    long total = newRows;
    double allSeconds = 0;
    double oldestSeconds = 0;
    for (Run run : runs) {
      boolean alone = total == 0;
      total += run.rows();
      entries.addAll(run.entries());
      double seconds = secondsOf(run);
      allSeconds += seconds;
      oldestSeconds = Math.max(oldestSeconds, seconds);
      // One run remains in any case.
      double spent = (allSeconds - oldestSeconds + 1) * ROWS_PER_RUN_SECOND * grouping.shares();
      boolean paid = total - newRows <= spent;
      boolean repays =
          loading
              ? total >= bulkTarget(run.rows())
              : repays(run.rows(), total, runs.size(), paid, sinceAppend);
      if (!alone && total <= maxRows && repays) {
        worthwhile = entries.size();
      }
    }
    return entries.subList(0, worthwhile);
  }

  /** Since its last append. */
  private double secondsOf(Run run) {
    return (double) ageOfCommit.apply(run.entries().getFirst().lastCommit()).toMillis() / 1e3;
  }

  /** A large run goes straight to its final size: see journal/bulk-loads.md. */
  private static double bulkTarget(long rows) {
    return rows * MAX_FINAL_GROWTH < FINAL_ROWS
        ? rows * BULK_GROWTH
        : Math.max(FINAL_ROWS, 2 * rows);
  }

  private static boolean repays(
      long largest, long total, int runs, boolean paid, Duration sinceAppend) {
    if (sinceAppend.compareTo(QUIET) >= 0) {
      return total >= largest * QUIET_GROWTH
          || largest <= sinceAppend.toSeconds() * ROWS_PER_QUIET_SECOND;
    }
    boolean eager = largest <= SMALL_ROWS || runs > MANY_RUNS;
    boolean grows = total >= largest * (eager ? EAGER_GROWTH : USUAL_GROWTH);
    boolean ample = total >= Math.min(largest * AMPLE_GROWTH, MAX_TIER_ROWS - largest);
    return largest <= TINY_ROWS || (grows && (paid || ample || runs > MOST_RUNS));
  }
}
