package io.varve.timeline.index;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An immutable list in one array of bytes. Each {@link #get} makes a new value. Neighbours are
 * alike, so a number is stored as its distance from its column's least, mostly in few or no bytes.
 *
 * <pre>
 * int    rows; everything is little-endian
 * byte   columns
 * for each column: long least, short the offset in a row at which it ends
 * the rows, and 8 bytes of padding
 * unless no row has one: for each row an int at which its extra ends, and then the extras
 * </pre>
 */
public final class PackedList<V> extends AbstractList<V> implements RandomAccess {
  static final byte[] NO_EXTRA = {};

  /** Fewer settled values do not repay the header. */
  private static final int MIN_SETTLED = 8;

  private static final int HEADER_BYTES = Integer.BYTES + 1;
  private static final int COLUMN_BYTES = Long.BYTES + Short.BYTES;
  private static final VarHandle LONG = viewAs(long[].class);
  private static final VarHandle INT = viewAs(int[].class);
  private static final VarHandle SHORT = viewAs(short[].class);

  final byte[] bytes;
  private final Packer<V> packer;

  PackedList(Packer<V> packer, byte[] bytes) {
    this.packer = packer;
    this.bytes = bytes;
  }

  private static VarHandle viewAs(Class<?> array) {
    return MethodHandles.byteArrayViewVarHandle(array, ByteOrder.LITTLE_ENDIAN);
  }

  /** An equal list that is packed, or the same one if that is impossible or does not pay. */
  public static <V> List<V> of(Packer<V> packer, List<V> values) {
    if (values instanceof PackedList || !pays(packer, values)) {
      return values;
    }
    long[][] rows = new long[values.size()][];
    for (int row = 0; row < rows.length; row++) {
      long[] numbers = packer.numbersOf(values.get(row));
      if (numbers == null) {
        return values;
      }
      rows[row] = numbers;
    }
    return new PackedList<>(packer, encode(rows, values.stream().map(packer::extraOf).toList()));
  }

  private static <V> boolean pays(Packer<V> packer, List<V> values) {
    int settled = 0;
    for (int i = 0; i < values.size() && settled < MIN_SETTLED; i++) {
      settled += packer.settled(values.get(i)) ? 1 : 0;
    }
    return settled == MIN_SETTLED;
  }

  private static byte[] encode(long[][] rows, List<byte[]> extras) {
    long[] least = rows[0].clone();
    long[] most = rows[0].clone();
    for (long[] row : rows) {
      for (int column = 0; column < row.length; column++) {
        least[column] = Math.min(least[column], row[column]);
        most[column] = Math.max(most[column], row[column]);
      }
    }
    int[] widths = new int[least.length];
    Arrays.setAll(
        widths, i -> Long.BYTES - Long.numberOfLeadingZeros(most[i] - least[i]) / Byte.SIZE);
    int extraBytes = extras.stream().mapToInt(extra -> extra.length).sum();
    int size =
        HEADER_BYTES
            + widths.length * COLUMN_BYTES
            + rows.length * Arrays.stream(widths).sum()
            + Long.BYTES
            + (extraBytes == 0 ? 0 : rows.length * Integer.BYTES + extraBytes);
    ByteBuffer out = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
    out.putInt(rows.length).put((byte) widths.length);
    for (int column = 0, end = 0; column < widths.length; column++) {
      end += widths[column];
      out.putLong(least[column]).putShort((short) end);
    }
    for (long[] row : rows) {
      for (int column = 0; column < widths.length; column++) {
        // The next number overwrites the high bytes, which are zeros.
        out.putLong(out.position(), row[column] - least[column]);
        out.position(out.position() + widths[column]);
      }
    }
    out.putLong(0);
    if (extraBytes > 0) {
      int end = 0;
      for (byte[] extra : extras) {
        end += extra.length;
        out.putInt(end);
      }
      extras.forEach(out::put);
    }
    return out.array();
  }

  @Override
  public int size() {
    return (int) INT.get(bytes, 0);
  }

  @Override
  public V get(int row) {
    int rowStart = startOfRow(Objects.checkIndex(row, size()));
    long[] numbers = new long[columns()];
    for (int column = 0; column < numbers.length; column++) {
      numbers[column] = numberAt(rowStart, column);
    }
    return packer.valueOf(numbers, extra(row));
  }

  /** One of a value's {@link Packer#numbersOf numbers}, without making the value. */
  public long number(int row, int column) {
    return numberAt(startOfRow(row), column);
  }

  /** So many of its first bytes are the same list without extras. */
  int bytesBeforeExtras() {
    return startOfRow(size()) + Long.BYTES;
  }

  private long numberAt(int rowStart, int column) {
    int offset = offsetOf(column);
    int bits = (offsetOf(column + 1) - offset) * Byte.SIZE;
    long mask = bits == Long.SIZE ? -1 : (1L << bits) - 1;
    long least = (long) LONG.get(bytes, HEADER_BYTES + column * COLUMN_BYTES);
    return least + ((long) LONG.get(bytes, rowStart + offset) & mask);
  }

  private byte[] extra(int row) {
    int ends = bytesBeforeExtras();
    if (ends == bytes.length) {
      return NO_EXTRA;
    }
    int first = ends + size() * Integer.BYTES;
    int from = row == 0 ? 0 : (int) INT.get(bytes, ends + (row - 1) * Integer.BYTES);
    int to = (int) INT.get(bytes, ends + row * Integer.BYTES);
    return Arrays.copyOfRange(bytes, first + from, first + to);
  }

  private int columns() {
    return bytes[Integer.BYTES];
  }

  private int offsetOf(int column) {
    return column == 0
        ? 0
        : (short) SHORT.get(bytes, HEADER_BYTES + column * COLUMN_BYTES - Short.BYTES);
  }

  private int startOfRow(int row) {
    return HEADER_BYTES + columns() * COLUMN_BYTES + row * offsetOf(columns());
  }
}
