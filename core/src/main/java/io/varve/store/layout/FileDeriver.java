package io.varve.store.layout;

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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives a layout's rollups of one large file.
 *
 * <p>A rollup must be a fraction of the rows that it stands for. Where queries name the table's key
 * and all keys together do not shrink, it holds only the large ones: the others are quick to read
 * raw. Where a rollup lets queries seek rows that they would otherwise have to test, it is kept
 * even if it does not shrink, as a second sort order.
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

  // The least that a key must have in a file, for rollups that hold only large keys.
  private static final int FIRST_KEY_ROWS = 1 << 10;
  private static final int FIRST_KEY_ROWS_BELOW_A_MINUTE = 1 << 14;
  private static final int LAST_KEY_ROWS = 1 << 18;
  private static final int KEY_ROWS_STEP = 4;

  /** With fewer values than this, testing all rows is nearly as quick as seeking. */
  private static final int MIN_SOUGHT_VALUES = 16;

  /** Some of a file's keys and where their rows are: those with {@code minRows}, or all for 0. */
  private record Keys(int minRows, long[] ranges) {
    long rows() {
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
    Set<Long> grains = new TreeSet<>(Comparator.reverseOrder());
    grains.addAll(List.of(bucket, Math.max(Grains.SECOND, want.groups())));
    for (long grain : List.of(Grains.HOUR, Grains.MINUTE, Grains.SECOND)) {
      // An end that needs a grain between two of these is served by the finer.
      if (grain < bucket && want.ends() < Math.min(bucket, 60 * grain)) {
        grains.add(grain);
      }
    }
    if (indexed && Grains.TEN_SECONDS < bucket) {
      grains.add(Grains.TEN_SECONDS);
    }
    return new FileExtras.Plan(List.copyOf(grains), indexed);
  }

  long rowsRead() {
    return rowsRead;
  }

  /** The rollups of a plan. Those of an {@code earlier} one are not made again. */
  List<DerivedRollup> derive(FileExtras.Plan plan, @Nullable FileExtras earlier) {
    List<Long> grains = new ArrayList<>(plan.grains());
    if (earlier != null && !grains.isEmpty()) {
      for (DerivedRollup kept : earlier.rollups()) {
        long grain = kept.rollup().shape().grainMillis();
        if (grains.contains(grain) || grain == Grains.EXACT) {
          rollups.add(kept);
        }
      }
      grains.removeAll(earlier.plan().grains());
    }
    for (long grain : grains) {
      if (!hasAlready(layout.shape(grain)) && !offer(layout.shape(grain))) {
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
              && rollup.minKeyRows() == 0
              && (segment.maxTime() - segment.minTime()) / grain < MIN_SHRINK;
      if ((grain == wanted.grainMillis() || grain == Grains.EXACT || alike)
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
  private boolean offer(RollupShape shape) {
    if (layout.keyed() && segment.raw().sortColumn(0) == schema.keyColumn()) {
      return offerForLargeKeys(shape);
    }
    long grain = shape.grainMillis();
    // A bucket's files are much alike, and below a minute the time index serves in any case.
    if (grain >= Grains.MINUTE
        || segment.rows() / 2 > layout.unshrunkRows().getOrDefault(grain, 0)) {
      if (offer(shape, keysWith(0), MIN_SHRINK)) {
        return true;
      }
      layout.unshrunkRows().merge(grain, segment.rows(), Math::max);
    }
    if (seeksWell()) {
      rollups.clear();
      offer(layout.shape(Grains.EXACT), keysWith(0), 1);
    }
    return false;
  }

  /** How large a key must be is learned from the files before. */
  private boolean offerForLargeKeys(RollupShape shape) {
    long grain = shape.grainMillis();
    int least = grain < Grains.MINUTE ? FIRST_KEY_ROWS_BELOW_A_MINUTE : 0;
    while (true) {
      int minRows = layout.minKeyRows().merge(grain, least, Math::max);
      Keys keys = keysWith(minRows);
      if (keys.rows() == 0) {
        return false;
      }
      boolean last = minRows >= LAST_KEY_ROWS;
      boolean whole = grain == schema.segmentGranularity().millis();
      // With all its keys, it can go into a summary.
      boolean nearlyAll = !last && grain >= Grains.MINUTE && keys.rows() >= segment.rows() / 4 * 3L;
      int shrink = last && whole && seeksWell() ? 1 : MIN_SHRINK;
      if (offer(shape, nearlyAll ? keysWith(0) : keys, shrink)) {
        return true;
      }
      if (last) {
        return false;
      }
      least = Math.max(FIRST_KEY_ROWS, minRows * KEY_ROWS_STEP);
    }
  }

  private boolean offer(RollupShape shape, Keys keys, int shrink) {
    long raw = keys.rows();
    RollupQuery query = new RollupQuery(schema, shape, valuesOf(keys), raw / shrink, maxBytes);
    long cost = query.cost(rows());
    // The way that segments are written is several times as quick as a query.
    Block source = cost >= raw ? segment.raw() : keys.minRows == 0 ? finerRollup(shape) : null;
    DerivedRollup made =
        source != null
                && (slots & ~shape.slots()) == 0
                && RollupMerger.canRollUp(shape, schema.keyColumn(), segment.raw())
            ? DerivedRollup.of(
                shape,
                schema.types(),
                source,
                cost >= raw ? keys.ranges : new long[] {RowRange.of(0, source.rows())},
                keys.minRows,
                raw / shrink,
                maxBytes)
            : query.run(scan -> scan.add(rows()), keys.minRows, segment.rows() - raw);
    rowsRead += cost;
    if (made != null && (seeksWell() || made.rollup().rows() <= cost / 2)) {
      rollups.add(made);
    }
    return made != null;
  }

  private @Nullable Rollup finerRollup(RollupShape shape) {
    return rows().projections().stream()
        .filter(each -> each.minKeyRows() == 0 && shape.followsFrom(each.shape()))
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

  private Keys keysWith(int minRows) {
    Block raw = segment.raw();
    if (minRows == 0) {
      return new Keys(0, new long[] {RowRange.of(0, raw.rows())});
    }
    int column = schema.keyColumn();
    LongStream.Builder ranges = LongStream.builder();
    // Steps of that size cannot pass over such a key.
    for (int row = 0, end; row < raw.rows(); row = Math.max(end, row + minRows)) {
      long range = raw.isNull(column, row) ? RowRange.EMPTY : raw.keyRange(raw.get(column, row));
      end = RowRange.to(range);
      if (RowRange.size(range) >= minRows) {
        ranges.add(range);
      }
    }
    return new Keys(minRows, ranges.build().toArray());
  }

  /** None stands for all. */
  private List<Value> valuesOf(Keys keys) {
    Block raw = segment.raw();
    int column = schema.keyColumn();
    List<Value> values = new ArrayList<>();
    for (int i = 0; keys.minRows > 0 && i < keys.ranges.length; i++) {
      long key = raw.get(column, RowRange.from(keys.ranges[i]));
      values.add(
          raw.type(column) == ColumnType.STRING
              ? Value.ofString(raw.dictionary(column).get((int) key))
              : new Value(raw.type(column), false, key, null));
    }
    return values;
  }
}
