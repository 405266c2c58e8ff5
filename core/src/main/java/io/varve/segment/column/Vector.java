package io.varve.segment.column;

import io.varve.schema.ColumnType;
import io.varve.segment.bytes.Bits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One column's values on the heap, coded as {@link Block} describes. Nobody changes its arrays. */
public final class Vector {

  private final ColumnType type;
  private final long[] values;
  private final boolean @Nullable [] nulls;
  private final Dictionary dictionary;
  private @Nullable Bounds bounds;

  /** The least and greatest of some values. */
  public record Bounds(long min, long max) {
    public static Bounds of(long[] values, int from, int to) {
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      for (int row = from; row < to; row++) {
        min = Math.min(min, values[row]);
        max = Math.max(max, values[row]);
      }
      return new Bounds(min, max);
    }

    /** The bits that a value's distance from the least takes. */
    public int bits() {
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

  public static Vector ofNulls(ColumnType type, int rows) {
    boolean[] nulls = new boolean[rows];
    Arrays.fill(nulls, true);
    return new Vector(type, new long[rows], nulls, Dictionary.EMPTY);
  }

  private static boolean anyOf(boolean @Nullable [] flags) {
    // Comparing each flag with the next is a search that the JDK vectorizes.
    return flags != null
        && flags.length > 0
        && (flags[0] || !Arrays.equals(flags, 0, flags.length - 1, flags, 1, flags.length));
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

  public boolean same(int row, int other) {
    return values[row] == values[other] && isNull(row) == isNull(other);
  }

  public Bounds bounds() {
    Bounds known = bounds;
    if (known == null) {
      known = nulls == null ? Bounds.of(values, 0, values.length) : boundsBesideNulls();
      bounds = known; // A race only repeats the work.
    }
    return known;
  }

  private Bounds boundsBesideNulls() {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = 0; row < values.length; row++) {
      if (!isNull(row)) {
        min = Math.min(min, values[row]);
        max = Math.max(max, values[row]);
      }
    }
    return new Bounds(min, max);
  }

  public static long[] take(long[] values, int[] rows) {
    long[] taken = new long[rows.length];
    for (int i = 0; i < rows.length; i++) {
      taken[i] = values[rows[i]];
    }
    return taken;
  }

  public Vector take(int[] rows) {
    boolean[] takenNulls = null;
    if (nulls != null) {
      takenNulls = new boolean[rows.length];
      for (int i = 0; i < rows.length; i++) {
        takenNulls[i] = nulls[rows[i]];
      }
    }
    return new Vector(type, take(values, rows), takenNulls, dictionary);
  }

  /** The same values, with a dictionary of only the strings in use. */
  public Vector compacted() {
    if (type != ColumnType.STRING) {
      return this;
    }
    int[] used = usedCodes();
    return used.length == dictionary.size() ? this : renumbered(used);
  }

  /** As {@link #compacted}, with codes that ascend with their strings. */
  public Vector withSortedDictionary() {
    if (type != ColumnType.STRING) {
      return this;
    }
    int[] used = usedCodes();
    String[] strings = IntStream.of(used).mapToObj(dictionary::get).toArray(String[]::new);
    int[] byString = IntStream.range(0, used.length).toArray();
    IntArrays.mergeSort(byString, (one, other) -> strings[one].compareTo(strings[other]));
    return renumbered(IntStream.of(byString).map(i -> used[i]).toArray());
  }

  /** The heap that the strings in use would take once decoded. It decodes none. */
  public long decodedBytes() {
    return type != ColumnType.STRING
        ? 0
        : IntStream.of(usedCodes())
            .mapToLong(code -> DictionaryBuilder.STRING_OVERHEAD_BYTES + dictionary.lengthOf(code))
            .sum();
  }

  /** Ascending. Its cost follows the rows, even if they use little of a large dictionary. */
  private int[] usedCodes() {
    if (Recoder.isSparse(dictionary, values.length)) {
      return IntStream.range(0, values.length)
          .filter(row -> !isNull(row))
          .map(row -> (int) values[row])
          .sorted()
          .distinct()
          .toArray();
    }
    boolean[] used = new boolean[dictionary.size()];
    for (int row = 0; row < values.length; row++) {
      if (!isNull(row)) {
        used[(int) values[row]] = true;
      }
    }
    int[] codes = new int[used.length];
    int count = 0;
    for (int code = 0; code < used.length; code++) {
      codes[count] = code;
      count += used[code] ? 1 : 0;
    }
    return Arrays.copyOf(codes, count);
  }

  /** The same values, with a dictionary of the given codes' strings in the given order. */
  private Vector renumbered(int[] oldCodes) {
    String[] strings = IntStream.of(oldCodes).mapToObj(dictionary::get).toArray(String[]::new);
    Recoder recoder = new Recoder(dictionary, values.length);
    for (int code = 0; code < oldCodes.length; code++) {
      recoder.put(oldCodes[code], code);
    }
    long[] codes = values.clone();
    recoder.recode(
        codes,
        nulls,
        0,
        codes.length,
        _ -> {
          throw new IllegalStateException("Every code in use was put");
        });
    return new Vector(type, codes, nulls, new HeapDictionary(strings));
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

  /** The most that some vectors take, apart from their strings' characters. */
  public static long mostHeapBytes(long rows, int vectors, long strings) {
    return vectors * rows * (Long.BYTES + 1) + strings * DictionaryBuilder.STRING_OVERHEAD_BYTES;
  }

  long heapBytes() {
    long bytes = (long) values.length * (nulls == null ? Long.BYTES : Long.BYTES + 1);
    if (dictionary instanceof HeapDictionary heap && heap.knownHeapBytes() > 0) {
      return bytes + heap.knownHeapBytes();
    }
    for (int code = 0; code < dictionary.size(); code++) {
      bytes += DictionaryBuilder.STRING_OVERHEAD_BYTES + dictionary.lengthOf(code);
    }
    return bytes;
  }
}
