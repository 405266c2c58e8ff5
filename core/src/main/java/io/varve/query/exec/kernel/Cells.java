package io.varve.query.exec.kernel;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One column of a batch. Every type is a long: a double is its bits, a boolean is 0 or 1, and a
 * string is its id in a {@link StringPool}. The value of a null row is arbitrary.
 */
public final class Cells {
  /** The most rows in a batch: few enough that a query's vectors stay in the processor's cache. */
  public static final int CAPACITY = 1024;

  public final long[] values;

  /**
   * Which rows are null, or null if none is. It may be another vector's array, so never write it.
   */
  public boolean @Nullable [] nulls;

  private final boolean[] ownNulls;

  Cells(int capacity) {
    values = new long[capacity];
    ownNulls = new boolean[capacity];
  }

  public boolean isNull(int row) {
    return nulls != null && nulls[row];
  }

  /** Null flags for the caller to write. The first {@code kept} rows keep their state. */
  @SuppressWarnings("ReferenceEquality") // Asks whose array it is.
  public boolean[] writableNulls(int kept) {
    if (nulls == null) {
      Arrays.fill(ownNulls, 0, kept, false);
    } else if (nulls != ownNulls) {
      System.arraycopy(nulls, 0, ownNulls, 0, kept);
    }
    nulls = ownNulls;
    return ownNulls;
  }

  /** Makes a row null if either mask flags it. */
  public void nullWhere(boolean @Nullable [] first, boolean @Nullable [] second, int rows) {
    if (first == null || second == null) {
      nulls = first == null ? second : first;
      return;
    }
    for (int row = 0; row < rows; row++) {
      ownNulls[row] = first[row] || second[row];
    }
    nulls = ownNulls;
  }

  /** Makes row i null unless {@code present[from + i]}. */
  public void nullUnless(boolean[] present, int from, int rows) {
    boolean any = false;
    for (int row = 0; row < rows; row++) {
      ownNulls[row] = !present[from + row];
      any |= ownNulls[row];
    }
    nulls = any ? ownNulls : null;
  }

  /** Moves the selected rows, which ascend, to the front. */
  public void compact(int[] selected, int count) {
    for (int i = 0; i < count; i++) {
      values[i] = values[selected[i]];
    }
    boolean[] flags = nulls;
    if (flags != null) {
      for (int i = 0; i < count; i++) {
        ownNulls[i] = flags[selected[i]];
      }
      nulls = ownNulls;
    }
  }

  /** Lists the rows in which this condition is true, and returns how many there are. */
  public int selectTrue(int rows, int[] selected) {
    boolean[] flags = nulls;
    int count = 0;
    for (int row = 0; row < rows; row++) {
      selected[count] = row;
      count += flags != null && flags[row] ? 0 : (int) values[row] & 1;
    }
    return count;
  }

  /** Flags the rows in which this condition is not true, and those that {@code skip} flags. */
  public void flagUntrue(boolean @Nullable [] skip, int rows, boolean[] out) {
    for (int row = 0; row < rows; row++) {
      out[row] = values[row] == 0 || isNull(row) || (skip != null && skip[row]);
    }
  }
}
