package io.varve.segment;

import io.varve.base.Interval;
import io.varve.schema.ColumnType;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.column.Block;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.RowRange;
import io.varve.segment.column.Vector;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupRows;
import io.varve.segment.rollup.RollupShape;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes the {@link RollupFile files} of one shape. Keys, or else sources, are halved until their
 * groups fit the heap. For one thread.
 */
public final class RollupFileWriter {
  /** The heap that merging takes, for each value of the result. */
  private static final int WORK_BYTES_PER_CELL = 32;

  private static final int CELLS_PER_SLOT = KeyCells.COUNT / Slots.COUNT;

  /** The rows of some slots. */
  private record Source(Block block, long slots) {}

  private final TableSchema schema;
  private final int key;
  private final RollupShape shape;
  private final Interval span;

  private final long heapBytes;
  private final List<Source> sources = new ArrayList<>();

  /** All slots are those of the column {@code key}, which is -1 if there is none. */
  public RollupFileWriter(
      TableSchema schema, int key, RollupShape shape, Interval span, long heapBytes) {
    this.key = key;
    this.schema = schema;
    this.shape = shape;
    this.span = span;

    this.heapBytes = heapBytes;
  }

  /**
   * Adds the rows of some slots, out of those that a segment has, by the smallest of its rollups
   * that will do.
   */
  public void add(Segment segment, long slots, long itsSlots) {
    boolean whole = (itsSlots & ~slots) == 0;
    for (Rollup rollup : segment.projections()) {
      if (shape.followsFrom(rollup.shape()) && (whole || rollup.sortColumn(0) == key)) {
        sources.add(new Source(rollup, slots));
        return;
      }
    }
    Block raw = segment.raw();
    sources.add(
        new Source(
            raw.width() < schema.columns().size() ? BlockView.of(raw, schema.types()) : raw,
            slots));
  }

  /** The same for a file that the shape follows from. One without the key is taken whole. */
  public void add(RollupFile file, long slots) {
    sources.add(new Source(file, slots));
  }

  private boolean hasKey(Block source) {

    return key >= 0 && (!(source instanceof Rollup rollup) || rollup.shape().has(key));
  }

  /**
   * Returns false, perhaps after some files, if one key has too many groups, or a sum overflows or
   * is not a number.
   *
   * @param fileRows more groups than this are divided by their slots, so that a store need not hold
   *     them all
   */
  public boolean write(int fileRows, Consumer<EncodedSegment> sink) {
    long slots = sources.stream().mapToLong(Source::slots).reduce(0, (a, b) -> a | b);
    int firstSlot = Long.numberOfTrailingZeros(slots);
    int endSlot = Slots.COUNT - Long.numberOfLeadingZeros(slots);
    return write(
        sources,
        firstSlot * CELLS_PER_SLOT,
        endSlot * CELLS_PER_SLOT,
        groups ->
            divide(groups, fileRows)
                .forEach(part -> RollupFile.write(part, span, heapBytes / 2, sink)));
  }

  private boolean write(List<Source> some, int fromCell, int toCell, Consumer<RollupRows> sink) {
    if (writeAtOnce(some, fromCell, toCell, sink)) {
      return true;
    }
    if (shape.sortColumn(0) == key) {
      int middle = (fromCell + toCell) >>> 1;
      return middle > fromCell
          && write(some, fromCell, middle, sink)
          && write(some, middle, toCell, sink);
    }
    int half = some.size() / 2;
    return half > 0
        && write(some.subList(0, half), fromCell, toCell, sink)
        && write(some.subList(half, some.size()), fromCell, toCell, sink);
  }

  private Stream<RollupRows> divide(RollupRows groups, int fileRows) {
    if (groups.rows() <= fileRows) {
      return Stream.of(groups);
    }
    int parts = Math.min(Slots.COUNT, 2 * Integer.highestOneBit(groups.rows() / fileRows));
    return IntStream.range(0, parts)
        .mapToObj(part ->
            groups.inSlots(shape.laneOf(key), Slots.groupOf(part * Slots.COUNT / parts, parts)))
        .filter(part -> part.rows() > 0);
  }

  private boolean writeAtOnce(
      List<Source> some, int fromCell, int toCell, Consumer<RollupRows> sink) {
    long maxRows = heapBytes / WORK_BYTES_PER_CELL / shape.lanes();
    RollupMerger merger = new RollupMerger(shape, schema, maxRows, heapBytes);
    for (Source source : some) {
      long[] ranges = rangesOf(source, fromCell, toCell);
      if (ranges.length > 0) {
        merger.add(source.block, ranges);
      }
    }
    RollupRows groups = merger.groups();
    if (groups == null || hasNaN(groups)) {
      return groups == null && !merger.failed();
    }
    sink.accept(groups);
    return true;
  }

  private long[] rangesOf(Source source, int fromCell, int toCell) {
    if (!hasKey(source.block)) {
      return new long[] {RowRange.of(0, source.block.rows())};
    }
    LongArrayList ranges = new LongArrayList();
    KeyRuns.Visitor collect =
        (cell, from, to) -> {
          if (fromCell <= cell
              && cell < toCell
              && Slots.contains(source.slots, cell / CELLS_PER_SLOT)) {
            boolean joins = !ranges.isEmpty() && RowRange.to(ranges.topLong()) == from;
            ranges.add(RowRange.of(joins ? RowRange.from(ranges.popLong()) : from, to));
          }
        };
    var _ = new KeyRuns(source.block, key, 0, collect);
    return ranges.toLongArray();
  }

  /** Beside such a sum, a minimum may be wrong, and readers choose a layer before they open it. */
  private boolean hasNaN(RollupRows groups) {
    for (int measure : shape.measures()) {
      Vector sums = groups.lanes().get(shape.laneOf(Rollup.sumOf(measure)));
      if (sums.type() == ColumnType.DOUBLE
          && Arrays.stream(sums.values())
              .mapToDouble(Double::longBitsToDouble)
              .anyMatch(Double::isNaN)) {
        return true;
      }
    }
    return false;
  }
}
