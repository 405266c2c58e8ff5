package io.varve.segment;

import com.github.benmanes.caffeine.cache.Interner;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * What a rollup holds, in the table's column indexes.
 *
 * <p>Equal shapes are one object, so it stays in the CPU's cache across a query's segments, and a
 * planner can remember its verdict by identity.
 */
public final class RollupShape {
  private static final Interner<RollupShape> SHAPES = Interner.newWeakInterner();

  private final long grainMillis;
  private final List<Integer> groupedBy;
  private final List<Integer> measures;
  private final int[] sortColumns;
  private final int[] laneOfGroup;
  private final int[] laneOfAggregate;

  private RollupShape(long grainMillis, List<Integer> groupedBy, List<Integer> measures) {
    this.grainMillis = grainMillis;
    this.groupedBy = List.copyOf(groupedBy);
    this.measures = List.copyOf(measures);
    sortColumns = groupedBy.stream().mapToInt(Integer::intValue).toArray();
    laneOfGroup = new int[Arrays.stream(sortColumns).max().orElse(0) + 1];
    Arrays.setAll(laneOfGroup, groupedBy::indexOf);
    int lastMeasure = measures.stream().max(Integer::compare).orElse(0);
    laneOfAggregate = new int[Rollup.maxOf(lastMeasure) + 1 - Rollup.ROW_COUNT];
    Arrays.fill(laneOfAggregate, -1);
    int lane = groupedBy.size();
    laneOfAggregate[0] = lane++;
    for (int measure : measures) {
      for (int column = Rollup.countOf(measure); column <= Rollup.maxOf(measure); column++) {
        laneOfAggregate[column - Rollup.ROW_COUNT] = lane++;
      }
    }
  }

  static RollupShape of(long grainMillis, List<Integer> groupedBy, List<Integer> measures) {
    return SHAPES.intern(new RollupShape(grainMillis, groupedBy, measures));
  }

  /** The width of a time bucket. Buckets are aligned to the epoch. */
  public long grainMillis() {
    return grainMillis;
  }

  /** Column 0 and the dimensions, in the order that the rows are sorted by. */
  public List<Integer> groupedBy() {
    return groupedBy;
  }

  public List<Integer> measures() {
    return measures;
  }

  /** Whether the rollup has a column: time, a dimension, or an aggregate's index. */
  public boolean has(int column) {
    return laneOf(column) >= 0;
  }

  /** The column's place among those stored: groups, the row count, four for each measure. */
  int laneOf(int column) {
    if (column < laneOfGroup.length) {
      return laneOfGroup[column];
    }
    int aggregate = column - Rollup.ROW_COUNT;
    return aggregate >= 0 && aggregate < laneOfAggregate.length ? laneOfAggregate[aggregate] : -1;
  }

  int lanes() {
    return groupedBy.size() + 1 + 4 * measures.size();
  }

  int sortColumn(int position) {
    return position < sortColumns.length ? sortColumns[position] : -1;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RollupShape that
        && grainMillis == that.grainMillis
        && groupedBy.equals(that.groupedBy)
        && measures.equals(that.measures);
  }

  @Override
  public int hashCode() {
    return Objects.hash(grainMillis, groupedBy, measures);
  }

  @Override
  public String toString() {
    return "every " + grainMillis + " ms by columns " + groupedBy + " of " + measures;
  }
}
