package io.varve.query.exec.rows;

import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.Doubles;
import io.varve.query.exec.kernel.KeptStrings;
import io.varve.query.exec.kernel.Meter;
import io.varve.query.exec.kernel.StringPool;
import io.varve.query.plan.SortKey;
import io.varve.schema.ColumnType;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.Vector;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One growing column of collected rows. */
final class RowColumn {
  private final ColumnType type;
  private final StringPool passing;
  private final Meter.Room room;
  private @Nullable KeptStrings<StringPool> strings;
  private long[] values = {};
  private boolean[] nulls = {};
  private int size;

  RowColumn(ColumnType type, StringPool passing, Meter meter) {
    room = meter.room();
    this.type = type;
    this.passing = passing;
    clear();
  }

  void clear() {
    size = 0;
    strings = type == ColumnType.STRING ? new KeptStrings<>(passing, new StringPool(), room) : null;
  }

  long bytes() {
    return (long) values.length * (Long.BYTES + 1) + (strings == null ? 0 : strings.pool().bytes());
  }

  private void reserve(int more) {
    if (size + more > values.length) {
      values = Arrays.copyOf(values, Math.max(size + more, 2 * values.length));
      nulls = Arrays.copyOf(nulls, values.length);
    }
  }

  void append(Cells cells, int from, int rows) {
    reserve(rows);
    if (strings == null) {
      System.arraycopy(cells.values, from, values, size, rows);
    } else {
      strings.keep(cells.values, cells.nulls, from, rows, values, size);
    }
    if (cells.nulls == null) {
      Arrays.fill(nulls, size, size + rows, false);
    } else {
      System.arraycopy(cells.nulls, from, nulls, size, rows);
      for (int row = size; row < size + rows; row++) {
        values[row] = nulls[row] ? 0 : values[row];
      }
    }
    size += rows;
  }

  void append(Vector vector) {
    long[] source = vector.values();
    reserve(source.length);
    for (int row = 0; row < source.length; row++, size++) {
      nulls[size] = vector.isNull(row);
      values[size] =
          strings == null || nulls[size]
              ? source[row]
              : strings.pool().idOf(vector.dictionary().get((int) source[row]));
    }
  }

  /** Keeps only these rows, in this order, and only their strings. */
  void retain(int[] rows) {
    long[] oldValues = values;
    boolean[] oldNulls = nulls;
    StringPool oldStrings = strings == null ? null : strings.pool();
    clear();
    values = new long[rows.length];
    nulls = new boolean[rows.length];
    for (int row : rows) {
      nulls[size] = oldNulls[row];
      values[size++] =
          strings == null || oldStrings == null || oldNulls[row]
              ? oldValues[row]
              : strings.pool().idOf(oldStrings.text(oldValues[row]));
    }
  }

  /** A copy of the rows from {@code from} up to {@code to}. */
  Vector slice(int from, int to) {
    return new Vector(
        type,
        Arrays.copyOfRange(values, from, to),
        Arrays.copyOfRange(nulls, from, to),
        strings == null ? Dictionary.EMPTY : Dictionary.of(strings.pool().toArray()));
  }

  /** A row's string, or null if it has none. */
  @Nullable String text(int row) {
    return strings == null || nulls[row] ? null : strings.pool().text(values[row]);
  }

  /** Orders rows by this column, in the direction of a key. */
  IntComparator comparator(SortKey key) {
    boolean descending = key.descending();
    int nullSide = key.nullsFirst() ? -1 : 1;
    return (a, b) ->
        nulls[a] || nulls[b]
            ? (nulls[a] ? nullSide : 0) - (nulls[b] ? nullSide : 0)
            : descending ? compare(values[b], values[a]) : compare(values[a], values[b]);
  }

  private int compare(long a, long b) {
    if (strings != null) {
      return a == b ? 0 : strings.pool().text(a).compareTo(strings.pool().text(b));
    }
    return type == ColumnType.DOUBLE
        ? Long.compare(Doubles.toOrdered(a), Doubles.toOrdered(b))
        : Long.compare(a, b);
  }
}
