package io.varve.segment.column;

import io.netty.buffer.ByteBuf;
import io.varve.rpc.Wire;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.bytes.Touches;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Immutable rows on the heap. */
public final class RowBatch implements Block {
  private static final int[] UNSORTED = {};

  private final int rows;
  private final Vector[] columns;
  private final int[] sortColumns;
  private final Long2LongMap keyRanges;

  private RowBatch(int rows, Vector[] columns, int[] sortColumns) {
    // Rows sorted by time alone have nearly as many keys as rows, and are searched instead.
    this(
        rows,
        columns,
        sortColumns,
        sortColumns.length > 1 ? rangesOf(columns[sortColumns[0]]) : Long2LongMaps.EMPTY_MAP);
  }

  private RowBatch(int rows, Vector[] columns, int[] sortColumns, Long2LongMap keyRanges) {
    this.rows = rows;
    this.columns = columns;
    this.sortColumns = sortColumns;
    // Queries seek by these, and the first few should not each pay to find their bounds.
    for (int column : sortColumns) {
      columns[column].bounds();
    }
    this.keyRanges = keyRanges;
  }

  /** Wraps columns that each have exactly {@code rows} values. */
  public static RowBatch of(int rows, List<Vector> columns) {
    for (Vector column : columns) {
      if (column.values().length != rows) {
        throw new IllegalArgumentException(
            column.values().length + " values for " + rows + " rows");
      }
    }
    return new RowBatch(rows, columns.toArray(Vector[]::new), UNSORTED);
  }

  /** Wraps columns whose rows are in the order of the first {@code keys} of them. */
  public static RowBatch sortedByFirst(int keys, List<Vector> columns) {
    return new RowBatch(
        columns.getFirst().values().length,
        columns.toArray(Vector[]::new),
        IntStream.range(0, keys).toArray());
  }

  /** The same rows in the same order, with columns that differ only in their codes. */
  public RowBatch withColumns(List<Vector> recoded) {
    return new RowBatch(rows, recoded.toArray(Vector[]::new), sortColumns, keyRanges);
  }

  public static RowBatch empty(List<ColumnType> types) {
    return new RowBatchBuilder(types).build();
  }

  /** All the rows of one table's blocks, in order, as wide as the widest. */
  public static RowBatch concat(List<? extends Block> blocks) {
    return new BlockCopier(blocks).toBatch();
  }

  /** Reads what {@link #write} wrote. */
  public static RowBatch read(ByteBuf in) {
    return Wire.decoding(() -> RowBatchCodec.read(in));
  }

  /** About how much heap {@link #read} would take for these bytes, which it does not consume. */
  public static long bytesOnceRead(ByteBuf in) {
    return Wire.decoding(() -> RowBatchCodec.bytesOnceRead(in, false));
  }

  /** The same for a user's bytes. It throws at a string that {@link #read} would have to mend. */
  public static long checkedBytesOnceRead(ByteBuf in) {
    return Wire.decoding(() -> RowBatchCodec.bytesOnceRead(in, true));
  }

  /** Writes the rows compactly. The reader does not learn that they were sorted. */
  public void write(ByteBuf out) {
    RowBatchCodec.write(this, out);
  }

  /** The given rows, in the given order. The dictionaries are shared, not copied. */
  public RowBatch take(int[] selected) {
    Vector[] taken = new Vector[columns.length];
    Arrays.setAll(taken, column -> columns[column].take(selected));
    return new RowBatch(selected.length, taken, UNSORTED);
  }

  public RowBatch slice(int from, int to) {
    return take(IntStream.range(from, to).toArray());
  }

  /** The rows of each bucket, by its start, in their present order. */
  public SortedMap<Long, RowBatch> byBucket(Granularity granularity) {
    SortedMap<Long, RowBatch> buckets = new TreeMap<>();
    if (rows > 0 && granularity.floor(min(0)) == granularity.floor(max(0))) {
      buckets.put(granularity.floor(min(0)), this);
      return buckets;
    }
    long[] starts = Arrays.stream(columns[0].values()).map(granularity::floor).toArray();
    RowSorter.Groups groups =
        RowSorter.group(List.of(Vector.of(ColumnType.TIMESTAMP, starts)), rows);
    for (int group = 0; group + 1 < groups.starts().length; group++) {
      int[] members =
          Arrays.copyOfRange(groups.order(), groups.starts()[group], groups.starts()[group + 1]);
      buckets.put(starts[members[0]], take(members));
    }
    return buckets;
  }

  /** The rows' numbers in stable order of {@code clusterBy}, then time. */
  public int[] sortOrder(TableSchema schema) {
    List<Vector> keys = new ArrayList<>();
    for (int column : sortColumnsOf(schema)) {
      if (column < columns.length) {
        keys.add(columns[column].withSortedDictionary());
      }
    }
    return RowSorter.order(keys, rows);
  }

  public RowBatch sorted(TableSchema schema) {
    return sorted(schema, sortOrder(schema));
  }

  /**
   * A copy that knows its sort and where each key is, widened to the schema.
   *
   * @param order the result of {@link #sortOrder}, or any subsequence of it
   */
  public RowBatch sorted(TableSchema schema, int[] order) {
    Vector[] taken = new Vector[Math.max(columns.length, schema.columns().size())];
    Arrays.setAll(
        taken,
        column ->
            column < columns.length
                ? columns[column].take(order)
                : Vector.ofNulls(schema.columns().get(column).type(), order.length));
    int[] sort = sortColumnsOf(schema);
    for (int column : sort) {
      taken[column] = taken[column].withSortedDictionary();
    }
    return new RowBatch(order.length, taken, sort);
  }

  public static int[] sortColumnsOf(TableSchema schema) {
    IntStream clusterBy = schema.clusterBy().stream().mapToInt(schema::indexOf);
    return IntStream.concat(clusterBy, IntStream.of(0)).distinct().toArray();
  }

  private static Long2LongMap rangesOf(Vector key) {
    int[] starts = key.runStarts();
    Long2LongMap ranges = new Long2LongOpenHashMap(starts.length);
    for (int run = 0; run + 1 < starts.length; run++) {
      if (!key.isNull(starts[run])) {
        ranges.put(key.values()[starts[run]], RowRange.of(starts[run], starts[run + 1]));
      }
    }
    return ranges;
  }

  /** Each row's slot. */
  public byte[] slots(int keyColumn) {
    byte[] slots = new byte[rows];
    for (int row = 0; row < rows; row++) {
      slots[row] = (byte) slot(keyColumn, row);
    }
    return slots;
  }

  public int slot(int keyColumn, int row) {
    if (isNull(keyColumn, row)) {
      return Slots.OF_NULL;
    }
    Vector key = columns[keyColumn];
    long value = key.values()[row];
    return key.type() == ColumnType.STRING
        ? Slots.of(key.dictionary().get((int) value))
        : Slots.of(value);
  }

  /** An estimate, which counts a shared dictionary in full. */
  public long heapBytes() {
    long bytes = 0;
    for (Vector column : columns) {
      bytes += column.heapBytes();
    }
    return bytes;
  }

  public List<ColumnType> types() {
    return Arrays.stream(columns).map(Vector::type).toList();
  }

  public Vector column(int column) {
    return columns[column];
  }

  /** One cell as a Long (a timestamp too), Double, String or Boolean. Not for hot paths. */
  public @Nullable Object value(int column, int row) {
    if (isNull(column, row)) {
      return null;
    }
    long value = get(column, row);
    return switch (type(column)) {
      case LONG, TIMESTAMP -> Long.valueOf(value);
      case DOUBLE -> Double.valueOf(Double.longBitsToDouble(value));
      case STRING -> dictionary(column).get((int) value);
      case BOOLEAN -> Boolean.valueOf(value != 0);
    };
  }

  @Override
  public int rows() {
    return rows;
  }

  @Override
  public int width() {
    return columns.length;
  }

  @Override
  public ColumnType type(int column) {
    return columns[column].type();
  }

  @Override
  public int sortColumn(int position) {
    return position < sortColumns.length ? sortColumns[position] : -1;
  }

  @Override
  public long get(int column, int row) {
    return column < columns.length ? columns[column].values()[row] : 0;
  }

  @Override
  public void read(int column, int from, int count, long[] out) {
    if (column < columns.length) {
      System.arraycopy(columns[column].values(), from, out, 0, count);
    } else {
      Arrays.fill(out, 0, count, 0);
    }
  }

  @Override
  public void gather(int column, int[] selected, int count, long[] out) {
    if (column >= columns.length) {
      Arrays.fill(out, 0, count, 0);
      return;
    }
    long[] values = columns[column].values();
    for (int i = 0; i < count; i++) {
      out[i] = values[selected[i]];
    }
  }

  @Override
  public boolean hasNulls(int column) {
    return column >= columns.length || columns[column].nulls() != null;
  }

  @Override
  public boolean isNull(int column, int row) {
    return column >= columns.length || columns[column].isNull(row);
  }

  @Override
  public Dictionary dictionary(int column) {
    return column < columns.length ? columns[column].dictionary() : Dictionary.EMPTY;
  }

  @Override
  public long min(int column) {
    return column < columns.length ? columns[column].bounds().min() : Long.MAX_VALUE;
  }

  @Override
  public long max(int column) {
    return column < columns.length ? columns[column].bounds().max() : Long.MIN_VALUE;
  }

  @Override
  public void touchRows(int[] wanted, int first, int last, Touches touches) {
    for (int column : wanted) {
      touchRows(column, first, last, touches);
    }
  }

  /** The same for one column. */
  public void touchRows(int column, int first, int last, Touches touches) {
    if (column < columns.length) {
      touches.add(columns[column].values(), first, last);
    }
  }

  @Override
  public long keyRange(long key) {
    return sortColumns.length > 1
        ? keyRanges.get(key)
        : RowRange.search(this, sortColumns[0], RowRange.of(0, rows), key);
  }
}
