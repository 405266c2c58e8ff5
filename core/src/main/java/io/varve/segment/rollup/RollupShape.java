package io.varve.segment.rollup;

import com.github.benmanes.caffeine.cache.Interner;
import io.varve.schema.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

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
  private final long slots;
  private final List<Integer> columns;
  private final int[] sortColumns;
  private final int[] laneOfGroup;
  private final int[] laneOfAggregate;
  private final int hash;

  private RollupShape(
      long grainMillis,
      List<Integer> groupedBy,
      List<Integer> measures,
      boolean extremes,
      long slots) {
    this.grainMillis = grainMillis;
    this.groupedBy = List.copyOf(groupedBy);
    this.measures = List.copyOf(measures);
    this.slots = slots;
    List<Integer> all = new ArrayList<>(groupedBy);
    all.add(Rollup.ROW_COUNT);
    for (int measure : measures) {
      int last = extremes ? Rollup.maxOf(measure) : Rollup.sumOf(measure);
      IntStream.rangeClosed(Rollup.countOf(measure), last).forEach(all::add);
    }
    columns = List.copyOf(all);
    hash = Objects.hash(grainMillis, slots, columns);
    sortColumns = groupedBy.stream().mapToInt(Integer::intValue).toArray();
    laneOfGroup = new int[Arrays.stream(sortColumns).max().orElse(0) + 1];
    Arrays.setAll(laneOfGroup, groupedBy::indexOf);
    laneOfAggregate = new int[Collections.max(columns) + 1 - Rollup.ROW_COUNT];
    Arrays.fill(laneOfAggregate, -1);
    for (int lane = groupedBy.size(); lane < columns.size(); lane++) {
      laneOfAggregate[columns.get(lane) - Rollup.ROW_COUNT] = lane;
    }
  }

  /** The shape of a rollup in a segment, which has every aggregate of all the rows. */
  public static RollupShape of(long grainMillis, List<Integer> groupedBy, List<Integer> measures) {
    return of(grainMillis, groupedBy, measures, true, Slots.ALL);
  }

  /** Without {@code extremes}, a measure has only its count and its sum. */
  public static RollupShape of(
      long grainMillis,
      List<Integer> groupedBy,
      List<Integer> measures,
      boolean extremes,
      long slots) {
    return SHAPES.intern(new RollupShape(grainMillis, groupedBy, measures, extremes, slots));
  }

  public RollupShape inSlots(long others) {
    return others == slots ? this : of(grainMillis, groupedBy, measures, hasExtremes(), others);
  }

  boolean hasExtremes() {
    return !measures.isEmpty() && has(Rollup.minOf(measures.getFirst()));
  }

  /** The slots of the keys whose rows it stands for. */
  public long slots() {
    return slots;
  }

  /** All that it has, as stored: the groups, the row count, and each measure's aggregates. */
  public List<Integer> columns() {
    return columns;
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

  /** The column's place in {@link #columns}, or -1. */
  public int laneOf(int column) {
    if (column < laneOfGroup.length) {
      return laneOfGroup[column];
    }
    int aggregate = column - Rollup.ROW_COUNT;
    return aggregate >= 0 && aggregate < laneOfAggregate.length ? laneOfAggregate[aggregate] : -1;
  }

  /** Whether it can be computed from a rollup of another shape. */
  public boolean followsFrom(RollupShape source) {
    return (slots & ~source.slots) == 0
        && grainMillis % source.grainMillis == 0
        && columns.stream().allMatch(source::has);
  }

  public int lanes() {
    return columns.size();
  }

  public int sortColumn(int position) {
    return position < sortColumns.length ? sortColumns[position] : -1;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RollupShape that
        && grainMillis == that.grainMillis
        && slots == that.slots
        && columns.equals(that.columns);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return "every " + grainMillis + " ms by columns " + groupedBy + " of " + measures;
  }
}
