package io.varve.segment;

import io.varve.base.SparseMemory;
import io.varve.schema.ColumnType;
import io.varve.segment.bytes.ByteSink;
import io.varve.segment.bytes.Cursor;
import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.bytes.SegmentBytes;
import io.varve.segment.column.Block;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowRange;
import io.varve.segment.column.RowSorter;
import io.varve.segment.column.Utf8List;
import io.varve.segment.column.Vector;
import io.varve.segment.format.RollupBlock;
import io.varve.segment.format.RollupWriter;
import io.varve.segment.format.StoredDictionary;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupRows;
import io.varve.segment.rollup.RollupShape;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A rollup that is kept in the process's own memory and in no file. It is laid out as those in
 * segments are, and has dictionaries of its own.
 *
 * @param rowsLeftOut the raw rows that are outside its scope
 */
public record DerivedRollup(Rollup rollup, MemorySegment memory, long rowsLeftOut) {
  private static final int BYTES_PER_CELL = 2;

  /** Strings are decoded, listed as bytes and written, the last two into arrays that grow. */
  private static final int COPIES_OF_STRINGS = 6;

  /**
   * Sorts and encodes at least one group. Null if its strings need more heap than given.
   *
   * @param types those of the table's columns
   * @param groups has the shape's {@link RollupShape#columns}
   */
  public static @Nullable DerivedRollup of(
      RollupShape shape,
      List<ColumnType> types,
      RowBatch groups,
      Rollup.Scope scope,
      long rowsLeftOut,
      long maxBytes) {
    RollupRows sorted = new RollupRows(shape, sortedLanes(shape, groups));
    return of(sorted, types, scope, rowsLeftOut, maxBytes);
  }

  /**
   * Rolls up some raw rows of the shape's slots, or a finer rollup. Null if that takes more rows or
   * heap than given, or a sum does not fit.
   *
   * @param ranges ascending {@link RowRange ranges}, at least one, of which no two share a key
   */
  public static @Nullable DerivedRollup of(
      RollupShape shape,
      List<ColumnType> types,
      Block source,
      long[] ranges,
      Rollup.Scope scope,
      long maxRows,
      long maxBytes) {
    RollupRows rows = RollupRows.of(shape, source, ranges, maxRows, maxBytes);
    long rowsLeftOut = source.rows() - Arrays.stream(ranges).map(RowRange::size).sum();
    return rows == null ? null : of(rows, types, scope, rowsLeftOut, maxBytes);
  }

  /** Whether a rollup whose strings take so much once decoded can be written in some heap. */
  static boolean stringsFit(long decodedBytes, long maxBytes) {
    return decodedBytes <= maxBytes / COPIES_OF_STRINGS;
  }

  static @Nullable DerivedRollup of(
      RollupRows rolled,
      List<ColumnType> types,
      Rollup.Scope scope,
      long rowsLeftOut,
      long maxBytes) {
    if (!stringsFit(rolled.lanes().stream().mapToLong(Vector::decodedBytes).sum(), maxBytes)) {
      return null;
    }
    RollupShape shape = rolled.shape();
    List<Vector> lanes = withoutWaste(rolled);
    int rows = lanes.getFirst().values().length;
    ByteSink body = new ByteSink((long) rows * lanes.size() * BYTES_PER_CELL);
    body.reserve(Long.BYTES); // An offset of 0 means none.
    ByteSink contents = new ByteSink(0);
    Set<Integer> favoured = Set.copyOf(shape.measures());
    RollupWriter.write(
        new RollupRows(shape, lanes), favoured, true, body, contents, HeapBudget.unlimited());
    int[] dictionaries = lanes.stream().mapToInt(lane -> write(lane.dictionary(), body)).toArray();
    int contentsOffset = body.add(contents.toArray());
    body.reserve(Long.BYTES); // Every load is a whole long.
    MemorySegment memory = body.toNative();
    SegmentBytes bytes = new SegmentBytes(memory);

    List<Vector> columns = new ArrayList<>();
    for (int column = 0; column < types.size(); column++) {
      int lane = shape.laneOf(column);
      int size = lane < 0 ? 0 : lanes.get(lane).dictionary().size();
      Dictionary dictionary = Dictionary.EMPTY;
      if (size > 0) {
        StoredDictionary stored = new StoredDictionary(bytes, dictionaries[lane], size);
        dictionary = stored.worthSharing(rows) ? stored.shared() : stored;
      }
      columns.add(new Vector(types.get(column), new long[0], null, dictionary));
    }
    Cursor cursor = new Cursor(bytes, contentsOffset);
    Rollup rollup = new RollupBlock(cursor, RowBatch.of(0, columns), shape, scope);
    return new DerivedRollup(rollup, memory, rowsLeftOut);
  }

  public long bytes() {
    return memory.byteSize();
  }

  /** Nothing may read it afterwards. One that is never freed goes with the object. */
  public void free() {
    SparseMemory.free(memory);
  }

  private static List<Vector> sortedLanes(RollupShape shape, RowBatch groups) {
    List<Vector> lanes = new ArrayList<>();
    for (int lane = 0; lane < shape.lanes(); lane++) {
      lanes.add(groups.column(lane).withSortedDictionary());
    }
    long[] starts = groups.column(shape.laneOf(0)).values();
    long[] grains = new long[starts.length];
    Arrays.setAll(grains, row -> Math.floorDiv(starts[row], shape.grainMillis()));
    lanes.set(shape.laneOf(0), Vector.of(ColumnType.TIMESTAMP, grains));
    int[] order = RowSorter.order(lanes.subList(0, shape.groupedBy().size()), groups.rows());
    lanes.replaceAll(lane -> lane.take(order));
    return lanes;
  }

  private static List<Vector> withoutWaste(RollupRows rolled) {
    RollupShape shape = rolled.shape();
    List<Vector> lanes = new ArrayList<>(rolled.lanes());
    lanes.replaceAll(Vector::compacted);
    Vector rowCounts = lanes.get(shape.laneOf(Rollup.ROW_COUNT));
    for (int measure : shape.measures()) {
      int lane = shape.laneOf(Rollup.countOf(measure));
      if (Arrays.equals(lanes.get(lane).values(), rowCounts.values())) {
        lanes.set(lane, rowCounts); // It is then stored once.
      }
    }
    return lanes;
  }

  private static int write(Dictionary sorted, ByteSink body) {
    if (sorted.size() == 0) {
      return 0;
    }
    Utf8List strings = new Utf8List();
    int[] order = IntStream.range(0, sorted.size()).toArray();
    Arrays.stream(order).forEach(code -> strings.add(sorted.get(code)));
    return StoredDictionary.write(strings, order, body);
  }
}
