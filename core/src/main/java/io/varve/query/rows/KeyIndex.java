package io.varve.query.rows;

import io.varve.query.exec.kernel.Doubles;
import io.varve.query.exec.kernel.StringPool;
import io.varve.schema.ColumnType;
import io.varve.segment.column.DictionaryBuilder;
import io.varve.segment.column.RowBatch;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Finds a batch's rows by the values of their first columns. A null key finds and is found by none.
 */
public final class KeyIndex {
  public static final int NONE = -1;

  /** In a table that may be under half full. */
  private static final int ENTRY_BYTES = 32;

  /** The values to look for, none of which is null. */
  public interface Keys {
    /** A long, or a double's bits. */
    long bits(int key);

    String text(int key);
  }

  private final Level[] levels;
  private final int[] firstRows;
  private final int[] nextRows;
  private final boolean unique;

  /** Numbers the distinct values of one key, and their pairs with the number of the keys before. */
  private static final class Level {
    final ColumnType type;
    final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap();
    final DictionaryBuilder texts = new DictionaryBuilder();
    final Long2IntOpenHashMap pairs = new Long2IntOpenHashMap();

    Level(ColumnType type) {
      this.type = type;
      numbers.defaultReturnValue(NONE);
      pairs.defaultReturnValue(NONE);
    }

    int number(Keys keys, int key, int before, boolean adding) {
      int own;
      if (type == ColumnType.STRING) {
        String text = keys.text(key);
        int known = texts.find(text);
        own = known >= 0 ? known : adding ? texts.append(text) : NONE;
      } else {
        long bits = keys.bits(key);
        own = number(numbers, type == ColumnType.DOUBLE ? Doubles.canonical(bits) : bits, adding);
      }
      return key == 0 || own == NONE
          ? own
          : number(pairs, (long) before << Integer.SIZE | own, adding);
    }

    long heapBytes() {
      return (long) ENTRY_BYTES * (numbers.size() + texts.size() + pairs.size())
          + IntStream.range(0, texts.size())
              .mapToObj(texts::get)
              .mapToLong(StringPool::bytesOf)
              .sum();
    }

    private static int number(Long2IntOpenHashMap known, long value, boolean adding) {
      if (adding) {
        known.putIfAbsent(value, known.size());
      }
      return known.get(value);
    }
  }

  private record RowKeys(RowBatch rows, int row) implements Keys {
    @Override
    public long bits(int key) {
      return rows.get(key, row);
    }

    @Override
    public String text(int key) {
      return rows.dictionary(key).get((int) bits(key));
    }
  }

  public KeyIndex(RowBatch rows, int keys) {
    levels =
        IntStream.range(0, keys).mapToObj(key -> new Level(rows.type(key))).toArray(Level[]::new);
    firstRows = new int[rows.rows() + 1];
    nextRows = new int[rows.rows()];
    Arrays.fill(firstRows, NONE);
    boolean repeats = false;
    for (int row = rows.rows() - 1; row >= 0; row--) {
      if (!hasNull(rows, row)) {
        int number = number(new RowKeys(rows, row), true);
        nextRows[row] = firstRows[number];
        firstRows[number] = row;
        repeats |= nextRows[row] != NONE;
      }
    }
    unique = !repeats;
  }

  long heapBytes() {
    return (long) Integer.BYTES * (firstRows.length + nextRows.length)
        + Arrays.stream(levels).mapToLong(Level::heapBytes).sum();
  }

  /** Whether no keys find two rows. */
  public boolean unique() {
    return unique;
  }

  /** For each row, how many earlier ones have its keys. */
  public int[] repeats() {
    int[] repeats = new int[nextRows.length];
    for (int first : firstRows) {
      int count = 0;
      for (int row = first; row != NONE; row = nextRows[row]) {
        repeats[row] = count++;
      }
    }
    return repeats;
  }

  /** The first row with these keys, or {@link #NONE}. */
  public int find(Keys keys) {
    int number = number(keys, false);
    return number == NONE ? NONE : firstRows[number];
  }

  /** Looks for the first columns of another batch's row. */
  public int find(RowBatch other, int row) {
    return hasNull(other, row) ? NONE : find(new RowKeys(other, row));
  }

  /** The next row with this one's keys, or {@link #NONE}. */
  public int next(int row) {
    return nextRows[row];
  }

  private int number(Keys keys, boolean adding) {
    int number = 0;
    for (int key = 0; key < levels.length && number != NONE; key++) {
      number = levels[key].number(keys, key, number, adding);
    }
    return number;
  }

  private boolean hasNull(RowBatch rows, int row) {
    for (int key = 0; key < levels.length; key++) {
      if (rows.isNull(key, row)) {
        return true;
      }
    }
    return false;
  }
}
