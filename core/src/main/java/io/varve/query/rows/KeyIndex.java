package io.varve.query.rows;

import io.varve.query.exec.kernel.Doubles;
import io.varve.query.exec.kernel.StringPool;
import io.varve.schema.ColumnType;
import io.varve.segment.column.DictionaryBuilder;
import io.varve.segment.column.RowBatch;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds a batch's rows by the values of their first columns. A null key finds and is found by none.
 * Thread-safe.
 */
public final class KeyIndex {
  public static final int NONE = -1;

  /** About what a row takes here, apart from the strings among its keys. */
  public static final int BYTES_A_ROW = 32;

  private static final int BYTES_A_STRING = 32;

  /** The filter has eight bits for each place in the table. */
  private static final int PLACES_A_WORD = 8;

  /** The values to look for, none of which is null. */
  public interface Keys {
    /** A long, or a double's bits. */
    long bits(int key);

    String text(int key);
  }

  /** The values of many rows. */
  public interface Columns {
    long[] values(int key);

    /** The string that a value stands for. */
    String text(int key, long value);
  }

  private record OfBatch(RowBatch rows) implements Columns {
    @Override
    public long[] values(int key) {
      return rows.column(key).values();
    }

    @Override
    public String text(int key, long value) {
      return rows.dictionary(key).get((int) value);
    }
  }

  private final List<ColumnType> types;
  private final DictionaryBuilder[] texts;

  /** Each key's values, in a form in which equal ones have the same bits. */
  private final long[][] values;

  /** Open addressing, at most half full, with the first row of each key. */
  private final int[] table;

  /** Two bits for each hash. It turns most absent keys away without a branch or a cache miss. */
  private final long[] filter;

  /** For one key whose values are close together, the first row of each from the least on. */
  private final int @Nullable [] direct;

  private final long least;
  private final int[] nextRows;
  private final boolean unique;

  public KeyIndex(RowBatch rows, int keys) {
    int count = rows.rows();
    types = rows.types().subList(0, keys);
    texts = new DictionaryBuilder[keys];
    Arrays.setAll(texts, _ -> new DictionaryBuilder());
    boolean[] missing = withNulls(rows);
    values = forms(new OfBatch(rows), count, missing, true);
    table = new int[HashCommon.nextPowerOfTwo(Math.max(PLACES_A_WORD, 2 * count))];
    filter = new long[table.length / PLACES_A_WORD];
    nextRows = new int[count];
    Arrays.fill(table, NONE);
    Arrays.fill(nextRows, NONE);
    long[] hashes = hashes(values, count);
    boolean repeats = false;
    for (int row = count - 1; row >= 0; row--) {
      if (!missing[row]) {
        int place = place(hashes[row], values, row);
        nextRows[row] = table[place];
        table[place] = row;
        filter[wordOf(hashes[row])] |= KeyHashes.twoBitsOf(hashes[row]);
        repeats |= nextRows[row] != NONE;
      }
    }
    unique = !repeats;
    boolean whole =
        keys == 1 && types.getFirst() != ColumnType.STRING && types.getFirst() != ColumnType.DOUBLE;
    least = whole ? rows.min(0) : 0;
    long span = whole && least <= rows.max(0) ? rows.max(0) - least : -1;
    direct = span >= 0 && span < table.length ? byValue((int) span + 1) : null;
  }

  private int[] byValue(int size) {
    int[] firsts = new int[size];
    Arrays.fill(firsts, NONE);
    for (int row : table) {
      if (row != NONE) {
        firsts[(int) (values[0][row] - least)] = row;
      }
    }
    return firsts;
  }

  long heapBytes() {
    long bytes = (long) Integer.BYTES * (table.length + nextRows.length) + table.length;
    bytes += direct == null ? 0 : (long) Integer.BYTES * direct.length;
    for (int key = 0; key < texts.length; key++) {
      bytes += types.get(key) == ColumnType.LONG ? 0 : (long) Long.BYTES * nextRows.length;
      for (int code = 0; code < texts[key].size(); code++) {
        bytes += BYTES_A_STRING + StringPool.bytesOf(texts[key].get(code));
      }
    }
    return bytes;
  }

  /** Whether no keys find two rows. */
  public boolean unique() {
    return unique;
  }

  /** For each row, how many earlier ones have its keys. */
  public int[] repeats() {
    int[] repeats = new int[nextRows.length];
    for (int row = 0; row < repeats.length; row++) {
      if (nextRows[row] != NONE) {
        repeats[nextRows[row]] = repeats[row] + 1;
      }
    }
    return repeats;
  }

  /** The first row with these keys, or {@link #NONE}. */
  public int find(Keys keys) {
    long hash = 0;
    long[] wanted = new long[texts.length];
    for (int key = 0; key < texts.length; key++) {
      wanted[key] =
          switch (types.get(key)) {
            case STRING -> texts[key].find(keys.text(key));
            case DOUBLE -> Doubles.canonical(keys.bits(key));
            case LONG, TIMESTAMP, BOOLEAN -> keys.bits(key);
          };
      hash = KeyHashes.mix(hash, wanted[key]);
    }
    for (int place = (int) hash; ; place++) {
      int row = table[place & (table.length - 1)];
      int same = 0;
      while (row != NONE && same < wanted.length && values[same][row] == wanted[same]) {
        same++;
      }
      if (row == NONE || same == wanted.length) {
        return row;
      }
    }
  }

  /** The same for the first columns of each row of another batch. */
  public int[] findAll(RowBatch other) {
    return findAll(new OfBatch(other), other.rows(), withNulls(other));
  }

  /** The same for so many rows, of which those that are {@code skipped} find none. */
  public int[] findAll(Columns keys, int count, boolean[] skipped) {
    if (direct != null) {
      return findAll(direct, keys.values(0), count, skipped);
    }
    long[][] wanted = forms(keys, count, skipped, false);
    long[] hashes = hashes(wanted, count);
    int[] likely = new int[count];
    int sought = 0;
    for (int row = 0; row < count; row++) {
      likely[sought] = row;
      sought += skipped[row] ? 0 : 1;
    }
    int passed = 0;
    for (int i = 0; i < sought; i++) {
      int row = likely[i];
      likely[passed] = row;
      long lacking = KeyHashes.twoBitsOf(hashes[row]) & ~filter[wordOf(hashes[row])];
      passed += (int) ((lacking | -lacking) >>> 63) ^ 1;
    }
    int[] found = new int[count];
    Arrays.fill(found, NONE);
    int last = NONE;
    for (int i = 0; i < passed; i++) {
      int row = likely[i];
      // Rows come in runs of one key, and no two values of a single key have one hash.
      boolean again = wanted.length == 1 && last != NONE && hashes[last] == hashes[row];
      found[row] = again ? found[last] : table[place(hashes[row], wanted, row)];
      last = row;
    }
    return found;
  }

  private int[] findAll(int[] firsts, long[] wanted, int count, boolean[] skipped) {
    int[] found = new int[count];
    for (int row = 0; row < count; row++) {
      long place = wanted[row] - least;
      found[row] = skipped[row] || place < 0 || place >= firsts.length ? NONE : firsts[(int) place];
    }
    return found;
  }

  /** The next row with this one's keys, or {@link #NONE}. */
  public int next(int row) {
    return nextRows[row];
  }

  private int wordOf(long hash) {
    return (int) (hash >>> 20) & (filter.length - 1);
  }

  /** Where the keys of a row are in the table, or else where they would go. */
  private int place(long hash, long[][] wanted, int row) {
    int place = (int) hash & (table.length - 1);
    while (table[place] != NONE && !hasKeys(table[place], wanted, row)) {
      place = (place + 1) & (table.length - 1);
    }
    return place;
  }

  private boolean hasKeys(int own, long[][] wanted, int row) {
    for (int key = 0; key < values.length; key++) {
      if (values[key][own] != wanted[key][row]) {
        return false;
      }
    }
    return true;
  }

  private static long[] hashes(long[][] keys, int count) {
    long[] hashes = new long[count];
    for (long[] key : keys) {
      KeyHashes.mix(hashes, key, count);
    }
    return hashes;
  }

  private long[][] forms(Columns keys, int count, boolean[] skipped, boolean adding) {
    long[][] forms = new long[texts.length][];
    for (int key = 0; key < forms.length; key++) {
      forms[key] =
          switch (types.get(key)) {
            case STRING -> numbers(keys, key, count, skipped, adding);
            case DOUBLE ->
                Arrays.stream(keys.values(key), 0, count).map(Doubles::canonical).toArray();
            case LONG, TIMESTAMP, BOOLEAN -> keys.values(key);
          };
    }
    return forms;
  }

  /** A string that no row has gets a number that no row has. */
  private long[] numbers(Columns keys, int key, int count, boolean[] skipped, boolean adding) {
    long[] codes = keys.values(key);
    long[] numbers = new long[count];
    int last = NONE;
    for (int row = 0; row < count; row++) {
      if (skipped[row]) {
        continue;
      }
      if (last != NONE && codes[last] == codes[row]) {
        numbers[row] = numbers[last];
      } else {
        String text = keys.text(key, codes[row]);
        int known = texts[key].find(text);
        numbers[row] = known < 0 && adding ? texts[key].append(text) : known;
        last = row;
      }
    }
    return numbers;
  }

  private boolean[] withNulls(RowBatch rows) {
    boolean[] any = new boolean[rows.rows()];
    for (int key = 0; key < texts.length; key++) {
      boolean[] nulls = rows.column(key).nulls();
      for (int row = 0; nulls != null && row < any.length; row++) {
        any[row] |= nulls[row];
      }
    }
    return any;
  }
}
