package io.varve.store.layout;

import io.varve.base.Interval;
import io.varve.query.exec.read.Span;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.segment.DerivedRollup;
import io.varve.segment.IndexedSegment;
import io.varve.segment.RollupMerger;
import io.varve.segment.RowSet;
import io.varve.segment.Segment;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowRange;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupShape;
import io.varve.store.layout.FileExtras.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives a layout's rollups of one large file.
 *
 * <p>A rollup must be a fraction of the rows that it stands for. Where queries name the table's key
 * and all keys together do not shrink, it holds only the large ones: the others are quick to read
 * raw. Where a rollup lets queries seek rows that they would otherwise have to test, it is kept
 * even if it does not shrink, as a second sort order.
 *
 * <p>A grain below a minute that only the ends of windows need is made just for the minutes around
 * those. A sliding window reaches few others before the file is rewritten.
 */
final class FileDeriver {
  /** A smaller file is soon read or soon merged. */
  private static final int MIN_ROWS = 400_000;

  /**
   * The same where windows on all keys end, for there a file costs a search for each key, and for a
   * file of few and large keys, as one slot of a dense bucket is.
   */
  private static final int MIN_ROWS_IF_COSTLY = 16_384;

  private static final int LARGE_KEY_ROWS = 128;

  private static final int MIN_SHRINK = 3;

  /** Fewer are quick to read, and that they do not shrink says nothing of other files. */
  private static final int LEAST_ROLLED_ROWS = 1 << 10;

  // The least that a key must have in a file, for rollups that hold only large keys.
  private static final int FIRST_KEY_ROWS = 1 << 10;
  private static final int FIRST_KEY_ROWS_BELOW_A_MINUTE = 1 << 14;
  private static final int HUGE_KEY_ROWS = 1 << 18;
  private static final int KEY_ROWS_STEP = 4;
  private static final int FORGOTTEN_ONE_IN = 32;

  /** With fewer values than this, testing all rows is nearly as quick as seeking. */
  private static final int MIN_SOUGHT_VALUES = 16;

  /** Where the rows of a scope are. */
  private record Rows(Rollup.Scope scope, long[] ranges) {
    long count() {
      return Arrays.stream(ranges).map(RowRange::size).sum();
    }
  }

  private final Layout layout;
  private final TableSchema schema;
  private final Segment segment;
  private final long slots;
  private final long maxBytes;
  private final List<DerivedRollup> rollups = new ArrayList<>();
  private long rowsRead;

  /**
   * The file has no row outside {@code slots}, and {@code maxBytes} bounds the heap that it works
   * in.
   */
  FileDeriver(Layout layout, TableSchema schema, Segment segment, long slots, long maxBytes) {
    this.slots = slots;
    this.layout = layout;
    this.schema = schema;
    this.segment = segment;
    this.maxBytes = maxBytes;
  }

  static FileExtras.Plan plan(
      Layout layout, Demand.@Nullable Want want, long bucket, Segment file) {
    if (want == null) {
      return FileExtras.Plan.NOTHING;
    }
    boolean indexed = !layout.keyed() && want.ends() < Grains.MINUTE;
    List<Rollup> stored = file.projections();
    boolean largeKeys =
        !stored.isEmpty()
            && stored.getFirst().rows() <= file.rows() / LARGE_KEY_ROWS
            && stored.getFirst().sortColumn(0) == layout.key().keyColumn();
    if (file.rows() < (indexed || largeKeys ? MIN_ROWS_IF_COSTLY : MIN_ROWS)) {
      return FileExtras.Plan.NOTHING;
    }
    NavigableMap<Long, Interval> grains = new TreeMap<>(Comparator.reverseOrder());
    Interval nearEnds = within(file, want.nearEnds());
    for (long grain : List.of(Grains.HOUR, Grains.MINUTE, Grains.SECOND)) {
      // An end that needs a grain between two of these is served by the finer.
      if (grain < bucket && want.ends() < Math.min(bucket, 60 * grain)) {
        grains.put(grain, grain < Grains.MINUTE ? nearEnds : Interval.ALL);
      }
    }
    if (indexed && Grains.TEN_SECONDS < bucket) {
      grains.put(Grains.TEN_SECONDS, nearEnds);
    }
    grains.put(bucket, Interval.ALL);
    grains.put(Math.max(Grains.SECOND, want.groups()), Interval.ALL);
    grains.values().removeIf(Interval.NONE::equals);
    return new FileExtras.Plan(
        grains.entrySet().stream().map(each -> new Step(each.getKey(), each.getValue())).toList(),
        indexed);
  }

  /** Some minutes, or all times if those cannot be set apart in a file, or none if it has none. */
  private static Interval within(Segment file, Interval minutes) {
    Interval own = new Interval(file.minTime(), file.maxTime() + 1);
    if (!minutes.overlaps(own)) {
      return Interval.NONE;
    }
    boolean searchable = file.raw().sortColumn(0) == 0 || file.raw().sortColumn(1) == 0;
    return searchable && !minutes.encloses(own) ? minutes : Interval.ALL;
  }

  long rowsRead() {
    return rowsRead;
  }

  /** The rollups of a plan. Those of an {@code earlier} one are not made again. */
  List<DerivedRollup> derive(FileExtras.Plan plan, @Nullable FileExtras earlier) {
    List<Step> steps = new ArrayList<>(plan.steps());
    if (earlier != null && !steps.isEmpty()) {
      for (DerivedRollup kept : earlier.rollups()) {
        long grain = kept.rollup().shape().grainMillis();
        if (steps.contains(new Step(grain, kept.rollup().scope().times()))
            || grain == Grains.EXACT) {
          rollups.add(kept);
        }
      }
      steps.removeAll(earlier.plan().steps());
    }
    for (Step step : steps) {
      RollupShape shape = layout.shape(step.grain());
      if (!hasAlready(shape) && !offer(shape, step.times())) {
        break; // A finer one would shrink still less.
      }
    }
    return List.copyOf(rollups);
  }

  private boolean hasAlready(RollupShape wanted) {
    List<Integer> sought = layout.need().sought();
    for (Rollup rollup : rows().projections()) {
      RollupShape shape = rollup.shape();
      long grain = shape.grainMillis();
      // A young file spans a minute or two, so a coarser grain would shrink nothing.
      boolean alike =
          wanted.grainMillis() % grain == 0
              && rollup.scope().minKeyRows() == 0
              && (segment.maxTime() - segment.minTime()) / grain < MIN_SHRINK;
      if ((grain == wanted.grainMillis() || grain == Grains.EXACT || alike)
          && rollup.scope().times().equals(Interval.ALL)
          && shape.groupedBy().size() == wanted.groupedBy().size()
          && wanted.columns().stream().allMatch(shape::has)
          && (shape.slots() == wanted.slots() || shape.has(schema.keyColumn()))
          && (sought.isEmpty() || sought.contains(rollup.sortColumn(0)))) {
        return true;
      }
    }
    return false;
  }

  /** Tells whether the file's rows shrink to this shape. */
  private boolean offer(RollupShape shape, Interval times) {
    if (layout.keyed() && segment.raw().sortColumn(0) == schema.keyColumn()) {
      return offerForLargeKeys(shape, times);
    }
    // Each file is tried. One of late rows is as large as any, and far more sparse.
    Rows wanted = rowsIn(0, times);
    if (wanted.count() < LEAST_ROLLED_ROWS || offer(shape, wanted, MIN_SHRINK)) {
      return true;
    }
    if (seeksWell()) {
      rollups.clear();
      offer(layout.shape(Grains.EXACT), rowsIn(0, Interval.ALL), 1);
    }
    return false;
  }

  /** How large a key must be is learned from the files before. */
  private boolean offerForLargeKeys(RollupShape shape, Interval times) {
    long grain = shape.grainMillis();
    int least = grain < Grains.MINUTE ? FIRST_KEY_ROWS_BELOW_A_MINUTE : 0;
    while (true) {
      int minRows = layout.minKeyRows().merge(grain, least, Math::max);
      Rows large = rowsIn(minRows, times);
      boolean huge = minRows >= HUGE_KEY_ROWS;
      if (large.count() < LEAST_ROLLED_ROWS) {
        if (huge) {
          // The largest keys are tried again in time, since one odd file may have raised it.
          layout
              .minKeyRows()
              .put(grain, Math.max(HUGE_KEY_ROWS, minRows - minRows / FORGOTTEN_ONE_IN));
        }
        return false;
      }
      boolean whole = grain == schema.segmentGranularity().millis();
      // With all its keys, it can go into a summary.
      boolean nearlyAll =
          !huge && grain >= Grains.MINUTE && large.count() >= segment.rows() / 4 * 3L;
      int shrink = huge && whole && seeksWell() ? 1 : MIN_SHRINK;
      if (offer(shape, nearlyAll ? rowsIn(0, times) : large, shrink)) {
        return true;
      }
      least = Math.clamp((long) minRows * KEY_ROWS_STEP, FIRST_KEY_ROWS, Integer.MAX_VALUE);
    }
  }

  private boolean offer(RollupShape shape, Rows wanted, int shrink) {
    long raw = wanted.count();
    Rollup.Scope scope = wanted.scope;
    RollupQuery query = new RollupQuery(schema, shape, keysOf(wanted), raw / shrink, maxBytes);
    long cost = Math.min(raw, query.cost(rows()));
    // The way that segments are written is several times as quick as a query.
    Block source =
        cost == raw ? segment.raw() : scope.equals(Rollup.Scope.ALL) ? finerRollup(shape) : null;
    Span times = new Span(scope.times().start(), scope.times().end() - 1);
    DerivedRollup made =
        source != null
                && (slots & ~shape.slots()) == 0
                && RollupMerger.canRollUp(shape, schema.keyColumn(), segment.raw())
            ? DerivedRollup.of(
                shape,
                schema.types(),
                source,
                cost == raw ? wanted.ranges : new long[] {RowRange.of(0, source.rows())},
                scope,
                raw / shrink,
                maxBytes)
            : query.run(scan -> scan.add(rows(), times, 0, 1), scope, segment.rows() - raw);
    rowsRead += cost;
    if (made != null && (seeksWell() || made.rollup().rows() <= cost / 2)) {
      rollups.add(made);
    }
    return made != null;
  }

  private @Nullable Rollup finerRollup(RollupShape shape) {
    return rows().projections().stream()
        .filter(each -> each.scope().equals(Rollup.Scope.ALL) && shape.followsFrom(each.shape()))
        .findFirst()
        .orElse(null);
  }

  private RowSet rows() {
    return new IndexedSegment(segment, rollups, null);
  }

  /** Whether the sought columns, beyond those that the file is sorted by, tell many rows apart. */
  private boolean seeksWell() {
    Block raw = segment.raw();
    List<Integer> sought = new ArrayList<>(layout.need().sought());
    for (int position = 0; sought.contains(raw.sortColumn(position)); position++) {
      sought.removeAll(List.of(raw.sortColumn(position)));
    }
    double values = 1;
    for (int column : sought) {
      values *= Math.max(0, (double) raw.max(column) - (double) raw.min(column)) + 1;
    }
    return values >= MIN_SOUGHT_VALUES;
  }

  /** The rows of the keys that have so many in all, or of all keys for 0, within some times. */
  private Rows rowsIn(int minRows, Interval times) {
    Block raw = segment.raw();
    boolean always = times.equals(Interval.ALL);
    LongStream ranges =
        minRows > 0
            ? keysWith(minRows)
            : always || raw.sortColumn(0) == 0
                ? LongStream.of(RowRange.of(0, raw.rows()))
                : allKeys();
    if (!always) {
      ranges =
          ranges.map(range ->
              RowRange.of(
                  RowRange.firstAtLeast(raw, 0, range, times.start()),
                  RowRange.firstAtLeast(raw, 0, range, times.end())));
    }
    return new Rows(
        new Rollup.Scope(minRows, times),
        ranges.filter(range -> RowRange.size(range) > 0).toArray());
  }

  private LongStream allKeys() {
    Block raw = segment.raw();
    LongStream.Builder ranges = LongStream.builder();
    for (int row = 0, end; row < raw.rows(); row = end) {
      end = RowRange.endOfRun(raw, raw.sortColumn(0), row, raw.rows());
      ranges.add(RowRange.of(row, end));
    }
    return ranges.build();
  }

  private LongStream keysWith(int minRows) {
    Block raw = segment.raw();
    int column = schema.keyColumn();
    LongStream.Builder ranges = LongStream.builder();
    // Steps of that size cannot pass over such a key.
    for (long row = 0, end; row < raw.rows(); row = Math.max(end, row + minRows)) {
      long range =
          raw.isNull(column, (int) row) ? RowRange.EMPTY : raw.keyRange(raw.get(column, (int) row));
      end = RowRange.to(range);
      if (RowRange.size(range) >= minRows) {
        ranges.add(range);
      }
    }
    return ranges.build();
  }

  /** None stands for all. */
  private List<Value> keysOf(Rows wanted) {
    Block raw = segment.raw();
    int column = schema.keyColumn();
    List<Value> values = new ArrayList<>();
    for (int i = 0; wanted.scope.minKeyRows() > 0 && i < wanted.ranges.length; i++) {
      long key = raw.get(column, RowRange.from(wanted.ranges[i]));
      values.add(
          raw.type(column) == ColumnType.STRING
              ? Value.ofString(raw.dictionary(column).get((int) key))
              : new Value(raw.type(column), false, key, null));
    }
    return values;
  }
}
