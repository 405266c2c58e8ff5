package io.varve.segment;

import io.varve.schema.ColumnType;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.column.Block;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowRange;
import io.varve.segment.column.Vector;
import io.varve.segment.rollup.HeapRollup;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupRows;
import io.varve.segment.rollup.RollupShape;
import io.varve.segment.sort.JoinedColumn;
import io.varve.segment.sort.SortedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes one rollup of many segments. Each is rolled up by itself and the results are merged in
 * order, so no hash table outgrows the processor's cache. For one thread.
 */
public final class RollupMerger {
  private final RollupShape shape;
  private final List<ColumnType> types;

  /** The lane by which rows of other slots are left out, or -1 if none is. */
  private final int keyLane;

  private final long maxRows;
  private final long maxBytes;
  private final List<RollupRows> parts = new ArrayList<>();
  private long unmergedRows;
  private boolean failed;

  /** {@code maxBytes} bounds the heap for grouping, and for strings. */
  public RollupMerger(RollupShape shape, TableSchema schema, long maxRows, long maxBytes) {
    this.shape = shape;
    types = schema.types();
    keyLane = shape.slots() == Slots.ALL ? -1 : shape.laneOf(schema.keyColumn());
    this.maxRows = maxRows;
    this.maxBytes = maxBytes;
  }

  /** Whether it can tell a shape's slots apart, and some raw rows have all its columns. */
  public static boolean canRollUp(RollupShape shape, int keyColumn, Block raw) {
    return (shape.slots() == Slots.ALL || (keyColumn > 0 && shape.has(keyColumn)))
        && Stream.concat(shape.groupedBy().stream(), shape.measures().stream())
            .allMatch(column -> column < raw.width());
  }

  /** Adds rows that it {@link #canRollUp}, from their smallest rollup that will do. */
  public void add(RowSet rows) {
    Block source =
        rows.projections().stream()
            .filter(this::willDo)
            .<Block>map(each -> each)
            .findFirst()
            .orElse(rows.raw());
    add(source, new long[] {RowRange.of(0, source.rows())});
  }

  /** Adds some ascending {@link RowRange ranges} of whole keys, at least one. */
  void add(Block source, long[] ranges) {
    if (failed) {
      return;
    }
    RollupRows part = RollupRows.of(shape, source, ranges, maxRows, maxBytes);
    keep(part == null || keyLane < 0 ? part : part.inSlots(keyLane, shape.slots()));
    if (unmergedRows > maxRows / 2) {
      merge();
    }
  }

  private boolean willDo(Rollup rollup) {
    return rollup.scope().equals(Rollup.Scope.ALL) && shape.followsFrom(rollup.shape());
  }

  /** Null if it has no rows or too many, or its strings or a sum does not fit. */
  public @Nullable DerivedRollup finish() {
    RollupRows groups = groups();
    return groups == null ? null : DerivedRollup.of(groups, types, Rollup.Scope.ALL, 0, maxBytes);
  }

  /** Null if there are none, or it has {@link #failed}. */
  @Nullable RollupRows groups() {
    merge();
    return failed || parts.isEmpty() ? null : parts.getFirst();
  }

  boolean failed() {
    return failed;
  }

  private @Nullable RollupRows rollUp(Block source) {
    return RollupRows.of(
        shape, source, new long[] {RowRange.of(0, source.rows())}, maxRows, maxBytes);
  }

  private void keep(@Nullable RollupRows part) {
    failed |= part == null;
    if (part == null) {
      parts.clear();
    } else if (part.rows() > 0) {
      parts.add(part);
      unmergedRows += part.rows();
    }
  }

  private void merge() {
    if (parts.size() > 1) {
      List<RowBatch> blocks =
          parts.stream().map(part -> RowBatch.of(part.rows(), part.lanes())).toList();
      parts.clear();
      RollupRows joined = join(blocks);
      keep(joined == null ? null : rollUp(new HeapRollup(joined, types.size())));
    }
    unmergedRows = 0;
  }

  /** Null if their strings do not fit. */
  private @Nullable RollupRows join(List<RowBatch> blocks) {
    int[] groups = IntStream.range(0, shape.groupedBy().size()).toArray();
    try {
      SortedRows sorted = new SortedRows(List.of(), groups, blocks, new HeapBudget(maxBytes));
      long strings =
          IntStream.of(groups).mapToLong(lane -> sorted.column(lane).strings().totalBytes()).sum();
      return DerivedRollup.stringsFit(strings, maxBytes)
          ? new RollupRows(
              shape,
              IntStream.range(0, shape.lanes()).mapToObj(lane -> copy(sorted, lane)).toList())
          : null;
    } catch (HeapBudget.Exceeded _) {
      return null;
    }
  }

  private static Vector copy(SortedRows sorted, int lane) {
    JoinedColumn column = sorted.column(lane);
    long[] values = new long[sorted.rows()];
    boolean[] nulls = new boolean[column.nullable() ? values.length : 0];
    int[] at = {0};
    sorted.read(
        column,
        chunk -> {
          System.arraycopy(chunk.values, 0, values, at[0], chunk.size);
          if (chunk.nullable) {
            System.arraycopy(chunk.nulls, 0, nulls, at[0], chunk.size);
          }
          at[0] += chunk.size;
        });
    String[] strings =
        IntStream.of(column.idOfCode()).mapToObj(column.strings()::get).toArray(String[]::new);
    sorted.release(lane);
    return new Vector(column.type(), values, nulls, Dictionary.of(strings));
  }
}
