package io.varve.segment;

import io.varve.schema.ColumnType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One column's values on the heap, coded as {@link Block} describes. Nobody changes its arrays. */
public final class Vector {
  private final ColumnType type;
  private final long[] values;
  private final boolean @Nullable [] nulls;
  private final Dictionary dictionary;
  private @Nullable Bounds bounds;

  /** The least and greatest of some values. */
  record Bounds(long min, long max) {
    /** The bits that a value's distance from the least takes. */
    int bits() {
      return min >= max ? 0 : Bits.needed(max - min);
    }
  }

  /** Takes the arrays over. A null row's value must be 0. */
  public Vector(ColumnType type, long[] values, boolean @Nullable [] nulls, Dictionary dictionary) {
    this.type = type;
    this.values = values;
    this.nulls = anyOf(nulls) ? nulls : null;
    this.dictionary = dictionary;
  }

  public static Vector of(ColumnType type, long[] values) {
    return new Vector(type, values, null, Dictionary.EMPTY);
  }

  static Vector ofNulls(ColumnType type, int rows) {
    boolean[] nulls = new boolean[rows];
    Arrays.fill(nulls, true);
    return new Vector(type, new long[rows], nulls, Dictionary.EMPTY);
  }

  private static boolean anyOf(boolean @Nullable [] flags) {
    if (flags != null) {
      for (boolean flag : flags) {
        if (flag) {
          return true;
        }
      }
    }
    return false;
  }

  public ColumnType type() {
    return type;
  }

  public long[] values() {
    return values;
  }

  /** Which rows are null, if any is. */
  public boolean @Nullable [] nulls() {
    return nulls;
  }

  public Dictionary dictionary() {
    return dictionary;
  }

  public boolean isNull(int row) {
    return nulls != null && nulls[row];
  }

  boolean same(int row, int other) {
    return values[row] == values[other] && isNull(row) == isNull(other);
  }

  Bounds bounds() {
    Bounds known = bounds;
    if (known == null) {
      known = bounds(0, values.length);
      bounds = known; // A race only repeats the work.
    }
    return known;
  }

  Bounds bounds(int from, int to) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = from; row < to; row++) {
      if (!isNull(row)) {
        min = Math.min(min, values[row]);
        max = Math.max(max, values[row]);
      }
    }
    return new Bounds(min, max);
  }

  Vector take(int[] rows) {
    long[] taken = new long[rows.length];
    for (int i = 0; i < rows.length; i++) {
      taken[i] = values[rows[i]];
    }
    boolean[] takenNulls = null;
    if (nulls != null) {
      takenNulls = new boolean[rows.length];
      for (int i = 0; i < rows.length; i++) {
        takenNulls[i] = nulls[rows[i]];
      }
    }
    return new Vector(type, taken, takenNulls, dictionary);
  }

  /** The same values, with a dictionary of only the strings in use. */
  Vector compacted() {
    if (type != ColumnType.STRING) {
      return this;
    }
    DictionaryBuilder used = new DictionaryBuilder();
    long[] codes = values.clone();
    new Recoder(dictionary, used, codes.length).recode(codes, nulls, 0, codes.length);
    return new Vector(type, codes, nulls, used.build());
  }

  /** As {@link #compacted}, with codes that ascend with their strings. */
  Vector withSortedDictionary() {
    if (type != ColumnType.STRING) {
      return this;
    }
    Vector compact = compacted();
    String[] sorted = new String[compact.dictionary.size()];
    Arrays.setAll(sorted, compact.dictionary::get);
    Arrays.sort(sorted);
    DictionaryBuilder ranks = new DictionaryBuilder();
    for (String value : sorted) {
      ranks.append(value);
    }
    long[] codes = compact.values;
    new Recoder(compact.dictionary, ranks, codes.length).recode(codes, nulls, 0, codes.length);
    return new Vector(type, codes, nulls, new HeapDictionary(sorted));
  }

  /** Where each run of equal values starts, and then the row count. */
  int[] runStarts() {
    IntArrayList starts = new IntArrayList();
    for (int row = 0; row < values.length; row++) {
      if (row == 0 || !same(row, row - 1)) {
        starts.add(row);
      }
    }
    starts.add(values.length);
    return starts.toIntArray();
  }

  long heapBytes() {
    long bytes = (long) values.length * (nulls == null ? Long.BYTES : Long.BYTES + 1);
    for (int code = 0; code < dictionary.size(); code++) {
      bytes += DictionaryBuilder.STRING_OVERHEAD_BYTES + dictionary.get(code).length();
    }
    return bytes;
  }
}
