package io.varve.worker.job;

import io.varve.base.Interval;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.read.ExprShapes;
import io.varve.query.plan.Expr;
import io.varve.query.plan.TimeBuckets;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.Entry;
import io.varve.worker.rewrite.InputSplit;
import io.varve.worker.rewrite.InputSplitter;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rows of some slots and times, which hold whole groups of a query. Segments are sorted by key
 * and time, so a region is read in place, with no shuffle.
 *
 * @param entries those that may have such rows
 */
record Region(Axes axes, List<Entry> entries, long slots, Interval times) {
  /**
   * Where rows can be divided without dividing a group.
   *
   * @param keyColumn the table's key if the query groups by it, or -1
   * @param periods the periods by which the query groups, if it does
   */
  record Axes(int keyColumn, @Nullable TimeBuckets periods, Granularity buckets) {
    private static final TimeBuckets MILLISECONDS = TimeBuckets.of("PT0.001S", null, "UTC");

    static Axes of(List<Expr> keys, TableSchema schema) {
      TimeBuckets periods = null;
      for (Expr key : keys) {
        if (ExprShapes.isTime(key)) {
          periods = MILLISECONDS;
        } else if (periods == null
            && key instanceof Expr.TimeFloor floor
            && ExprShapes.isTime(floor.time())) {
          periods = TimeBuckets.of(floor);
        }
      }
      int key = schema.keyColumn();
      return new Axes(
          CompiledSelect.includes(keys, key) ? key : -1, periods, schema.segmentGranularity());
    }
  }

  /** The least region that holds the rows of some entries, in some slots and times. */
  static Region of(Axes axes, List<Entry> candidates, long slots, Interval times) {
    List<Entry> entries = new ArrayList<>();
    long reached = 0;
    long first = times.end();
    long last = times.start();
    for (Entry entry : candidates) {
      SegmentSummary summary = entry.stored().summary();
      long own = InputSplitter.slotsOf(entry, axes.keyColumn()) & slots;
      if (own != 0 && summary.maxTime() >= times.start() && summary.minTime() < times.end()) {
        entries.add(entry);
        reached |= own;
        first = Math.min(first, summary.minTime());
        last = Math.max(last, summary.maxTime());
      }
    }
    return entries.isEmpty()
        ? new Region(axes, entries, slots, times)
        : new Region(
            axes,
            entries,
            reached,
            new Interval(Math.max(first, times.start()), Math.min(last + 1, times.end())));
  }

  InputSplit piece() {
    return new InputSplit(
        List.copyOf(
            entries.stream()
                .collect(
                    Collectors.groupingBy(
                        entry -> axes.buckets().floor(entry.stored().summary().minTime()),
                        TreeMap::new,
                        Collectors.toList()))
                .values()),
        slots);
  }

  /** Its rows, if each entry's were spread evenly over its slots and times. */
  long rows() {
    double rows = 0;
    for (Entry entry : entries) {
      SegmentSummary summary = entry.stored().summary();
      long own = InputSplitter.slotsOf(entry, axes.keyColumn());
      long millis =
          Math.min(summary.maxTime() + 1, times.end()) - Math.max(summary.minTime(), times.start());
      rows +=
          (double) summary.rows()
              * Long.bitCount(own & slots)
              / Long.bitCount(own)
              * (double) millis
              / (double) (summary.maxTime() + 1 - summary.minTime());
    }
    return (long) rows;
  }

  /** Halved until each part has about so many rows at most, or cannot be halved. */
  List<Region> parts(long mostRows) {
    List<Region> halves = rows() <= mostRows ? List.of() : halves();
    return halves.isEmpty()
        ? List.of(this)
        : halves.stream().flatMap(half -> half.parts(mostRows).stream()).toList();
  }

  /** The best of the {@link #halvings}, or nothing. */
  List<Region> halves() {
    List<List<Region>> ways = halvings();
    return ways.isEmpty() ? List.of() : ways.getFirst();
  }

  /** The ways to halve it, first those that leave a key's rows in the fewest outputs. */
  List<List<Region>> halvings() {
    List<List<Region>> ways = new ArrayList<>();
    long middle = Math.ceilDiv(times.start(), 2) + Math.floorDiv(times.end(), 2);
    long bucket = axes.buckets().floor(middle);
    cutNear(bucket > times.start() ? bucket : axes.buckets().bucketOf(middle).end(), ways);
    if (axes.keyColumn() >= 0 && Long.bitCount(slots) > 1) {
      long low = Long.expand(Slots.only(Long.bitCount(slots) / 2) - 1, slots);
      ways.add(List.of(of(axes, entries, low, times), of(axes, entries, slots & ~low, times)));
    }
    cutNear(middle, ways);
    return ways;
  }

  private void cutNear(long time, List<List<Region>> ways) {
    TimeBuckets periods = axes.periods();
    if (periods == null || time >= times.end()) {
      return;
    }
    long floor = periods.floor(time);
    long cut = periods.divideAfter(floor > times.start() ? floor - 1 : time);
    if (cut < times.end()) {
      ways.add(
          List.of(
              of(axes, entries, slots, new Interval(times.start(), cut)),
              of(axes, entries, slots, new Interval(cut, times.end()))));
    }
  }
}
