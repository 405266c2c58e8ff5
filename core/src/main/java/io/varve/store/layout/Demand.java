package io.varve.store.layout;

import io.varve.base.Interval;
import io.varve.schema.Granularity;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Which buckets a layout's queries have lately read, and how finely they cut each. For one thread.
 */
final class Demand {
  /** A bucket that no query has read for this long loses its rollups. */
  static final Duration BUCKET_MEMORY = Duration.ofMinutes(10);

  /** A grain that no query has needed for this long gives way to a coarser one. */
  static final Duration GRAIN_MEMORY = Duration.ofMinutes(3);

  /** A sliding window's start will be this much further on before long. */
  private static final long LOOK_AHEAD_MILLIS = 2 * Grains.MINUTE;

  /** A window that ends within this of a bucket's newest stored row means "until now". */
  private static final long NOW_MILLIS = 10_000;

  /** Grains below a minute are wanted from the ends that were seen until so long after them. */
  private static final long FINE_AHEAD_MILLIS = 4 * Grains.MINUTE;

  /**
   * A query that seeks reads about a two-thousandth of what rolling up its bucket would cost. So
   * its ends count only while a bucket has had so many, each of which fades by half in this time.
   */
  private static final int LEAST_SOUGHT_ENDS = LayoutPlanner.MIN_QUERIES;

  private static final Duration ENDS_HALF_LIFE = Duration.ofSeconds(15);

  /**
   * What one bucket's queries need.
   *
   * @param groups the grain that fits the boundaries by which they group
   * @param ends the grain that fits the ends of their windows
   * @param nearEnds whole minutes, outside which ends need no grain below a minute
   */
  record Want(long groups, long ends, Interval nearEnds) {}

  /** The finest grain that was needed lately. */
  private static final class Finest {
    private long grain = Long.MAX_VALUE;
    private long atNanos;

    void note(long needed, long now) {
      if (needed <= grain || lapsed(now)) {
        grain = needed;
        atNanos = now;
      }
    }

    long orElse(long bucket, long now) {
      return lapsed(now) ? bucket : Math.min(grain, bucket);
    }

    private boolean lapsed(long now) {
      return now - atNanos > GRAIN_MEMORY.toNanos();
    }
  }

  private static final class Use {
    final Finest groups = new Finest();
    final Finest ends = new Finest();
    long atNanos;
    private double recentEnds;
    private long endAtNanos;

    /** When an end last fell within each minute. */
    private final NavigableMap<Long, Long> cutMinutes = new TreeMap<>();

    private Interval nearEnds = Interval.NONE;

    /** Counts an end, and tells how many there have lately been. */
    double countEnd(long now) {
      double halvings = (now - endAtNanos) / (double) ENDS_HALF_LIFE.toNanos();
      recentEnds = recentEnds == 0 ? 1 : recentEnds * StrictMath.pow(0.5, halvings) + 1;
      endAtNanos = now;
      return recentEnds;
    }

    /** Each change has rollups made again, so it comes only as the ends are about to leave. */
    Interval nearEnds(long bucketEnd, long now) {
      cutMinutes.values().removeIf(at -> now - at > GRAIN_MEMORY.toNanos());
      if (!cutMinutes.isEmpty()) {
        long first = cutMinutes.firstKey();
        long last = cutMinutes.lastKey();
        if (!nearEnds.encloses(
            new Interval(first, Math.min(last + 2 * Grains.MINUTE, bucketEnd)))) {
          nearEnds = new Interval(first, last + Grains.MINUTE + FINE_AHEAD_MILLIS);
        }
      }
      return nearEnds;
    }
  }

  private record Reach(Interval starts, long grain) {}

  private final Map<Long, Use> uses = new HashMap<>();
  private final boolean seeks;

  Demand(boolean seeks) {
    this.seeks = seeks;
  }

  /** Notes some queries on the table's present files, and tells what each bucket now wants. */
  Map<Long, Want> update(List<LayoutQuery> samples, TableFiles table, long now) {
    Granularity bucket = table.schema().segmentGranularity();
    Set<Reach> reaches = new HashSet<>();
    for (LayoutQuery query : samples) {
      Interval window = query.window();
      if (window.start() < window.end()) {
        long grain = Grains.fitting(query.alignment(), bucket.millis());
        long last = bucket.floor(window.end() - 1);
        Interval starts = new Interval(bucket.floor(window.start()), last + 1);
        query.unrolled().stream()
            .filter(starts::overlaps)
            .forEach(gap -> reaches.add(new Reach(starts.intersect(gap), grain)));
        noteEnd(window.start(), window.start(), bucket, now);
        long next = bucket.floor(window.start() + LOOK_AHEAD_MILLIS);
        if (next > window.start()) {
          noteEnd(window.start(), next, bucket, now);
        }
        if (window.end() < table.newestIn(last) - NOW_MILLIS) {
          noteEnd(window.end(), window.end(), bucket, now);
        }
      }
    }
    for (Reach reach : reaches) {
      for (long start :
          table.byBucket().subMap(reach.starts.start(), reach.starts.end()).keySet()) {
        use(start, now).groups.note(reach.grain, now);
      }
    }
    uses.values().removeIf(use -> now - use.atNanos > BUCKET_MEMORY.toNanos());
    Map<Long, Want> wants = new HashMap<>();
    long width = bucket.millis();
    uses.forEach((start, use) ->
        wants.put(
            start,
            new Want(
                use.groups.orElse(width, now),
                use.ends.orElse(width, now),
                use.nearEnds(start + width, now))));
    return wants;
  }

  private void noteEnd(long end, long within, Granularity bucket, long now) {
    long grain = Grains.fitting(end, bucket.millis());
    if (grain == bucket.millis()) {
      return;
    }
    Use use = use(bucket.floor(within), now);
    if (!seeks || use.countEnd(now) >= LEAST_SOUGHT_ENDS) {
      use.ends.note(grain, now);
      if (grain < Grains.MINUTE) {
        use.cutMinutes.put(Granularity.MINUTE.floor(within), now);
      }
    }
  }

  private Use use(long bucket, long now) {
    Use use = uses.computeIfAbsent(bucket, _ -> new Use());
    use.atNanos = now;
    return use;
  }
}
