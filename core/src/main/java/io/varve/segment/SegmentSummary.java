package io.varve.segment;

import io.varve.schema.Projection;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * What metadata knows of a segment: enough to skip it, to place it, and to check that a rewrite
 * kept its rows.
 *
 * @param maxTime the latest row's time, inclusive
 * @param keyColumn the column that {@code slots} refers to, or -1 with every slot set
 * @param layout the {@link #layoutOf} the schema that it was written under
 * @param packedTotals see {@link #totals}. Only the catalog needs them, so the feed leaves them
 *     out.
 * @param cells the {@link KeyCells#range} of its keys
 * @param tailBytes how many of its last bytes to fetch first, or 0 if it can only be fetched whole
 */
@SuppressWarnings(
    "ArrayRecordComponent") // Metadata holds millions of these; equals compares contents.
public record SegmentSummary(
    long rows,
    long minTime,
    long maxTime,
    int keyColumn,
    long slots,
    int layout,
    byte[] packedTotals,
    int cells,
    int tailBytes) {
  private static final byte[] NO_TOTALS = {};

  public SegmentSummary {
    packedTotals = packedTotals.length == 0 ? NO_TOTALS : packedTotals;
  }

  /** As for a segment of version 1. */
  public SegmentSummary(
      long rows,
      long minTime,
      long maxTime,
      int keyColumn,
      long slots,
      int layout,
      byte[] packedTotals) {
    this(rows, minTime, maxTime, keyColumn, slots, layout, packedTotals, KeyCells.ALL, 0);
  }

  /**
   * @param nonNulls each column's count of values
   * @param sums each long or timestamp column's sum modulo 2^64, and 0 for the others
   */
  public SegmentSummary(
      long rows,
      long minTime,
      long maxTime,
      int keyColumn,
      long slots,
      int layout,
      long[] nonNulls,
      long[] sums) {
    this(rows, minTime, maxTime, keyColumn, slots, layout, ColumnTotals.pack(rows, nonNulls, sums));
  }

  /**
   * A fingerprint of the schema's {@code clusterBy} and projections, the same in every process and
   * after a rename.
   */
  public static int layoutOf(TableSchema table) {
    TableSchema schema = table.namedForLife();
    int layout = schema.clusterBy().hashCode();
    for (Projection each : schema.projections()) {
      layout =
          List.of(layout, each.granularity().millis(), each.dimensions(), each.measures())
              .hashCode();
      for (String sketch : each.sketches()) {
        layout = List.of(layout, sketch).hashCode();
      }
    }
    return layout;
  }

  /** The slots in which it may have rows, by a table's present key. */
  public long slotsBy(int tableKey) {
    return tableKey >= 0 && keyColumn == tableKey ? slots : Slots.ALL;
  }

  /** Two figures for each column in turn: its count of values, and its sum. */
  public long[] totals() {
    return ColumnTotals.unpack(rows, packedTotals);
  }

  /** For each long column, how many times 2^64 its true sum is greater than that of the totals. */
  public long[] carries() {
    return ColumnTotals.carries(packedTotals);
  }

  public SegmentSummary withCarries(long[] carries) {
    byte[] packed = ColumnTotals.withCarries(packedTotals, carries);
    return new SegmentSummary(
        rows, minTime, maxTime, keyColumn, slots, layout, packed, cells, tailBytes);
  }

  /** For a {@link RollupFile}, whose own columns are not the table's. */
  public SegmentSummary placedBy(int tableKey, long readers, int keyCells) {
    return new SegmentSummary(
        rows, minTime, maxTime, tableKey, readers, layout, packedTotals, keyCells, tailBytes);
  }

  public SegmentSummary withRanges(int keyCells, int lastBytes) {
    return new SegmentSummary(
        rows, minTime, maxTime, keyColumn, slots, layout, packedTotals, keyCells, lastBytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SegmentSummary that
        && rows == that.rows
        && minTime == that.minTime
        && maxTime == that.maxTime
        && keyColumn == that.keyColumn
        && slots == that.slots
        && layout == that.layout
        && cells == that.cells
        && tailBytes == that.tailBytes
        && Arrays.equals(packedTotals, that.packedTotals);
  }

  @Override
  public int hashCode() {
    return Objects.hash(rows, minTime, maxTime, slots, Arrays.hashCode(packedTotals));
  }

  @Override
  public String toString() {
    return "%d rows in [%d, %d], slots %x of column %d, counts and sums %s"
        .formatted(rows, minTime, maxTime, slots, keyColumn, Arrays.toString(totals()));
  }
}
