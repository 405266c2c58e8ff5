package io.varve.segment.format;

import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.column.Chunk;
import io.varve.segment.column.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The keys of a sorted column and where each starts, collected for its {@link KeyDirectory}. */
public final class KeyList {
  /** A key and its start, in lists that grow by half. */
  private static final int BYTES_PER_KEY = 30;

  private final int rows;
  private final boolean anyNumber;
  private final HeapBudget budget;
  private final LongArrayList keys = new LongArrayList();
  private final IntArrayList starts = new IntArrayList();
  private int nullRows;
  private int added;

  /**
   * For a column of so many rows. It takes over a scope of a budget.
   *
   * @param anyNumber whether the keys get a directory even if it is as large as their rows
   */
  public KeyList(int rows, boolean anyNumber, HeapBudget budget) {
    this.anyNumber = anyNumber;
    this.rows = rows;
    this.budget = budget;
  }

  public void add(Chunk chunk) {
    if (!wantsDirectory()) {
      return;
    }
    budget.resize((long) (keys.size() + chunk.size) * BYTES_PER_KEY);
    int row = 0;
    for (; row < chunk.size && chunk.isNull(row); row++) {
      nullRows++;
    }
    for (; row < chunk.size; row = Chunk.endOfRun(chunk.values, row, chunk.size)) {
      if (keys.isEmpty() || chunk.values[row] != keys.topLong()) {
        keys.add(chunk.values[row]);
        starts.add(added + row);
      }
    }
    added += chunk.size;
  }

  boolean wantsDirectory() {
    return KeyDirectory.pays(rows, anyNumber ? 0 : runs());
  }

  /** The keys, and one more if there are nulls. Beyond what pays, the count stops. */
  int runs() {
    return keys.size() + (nullRows > 0 ? 1 : 0);
  }

  int size() {
    return keys.size();
  }

  long key(int index) {
    return keys.getLong(index);
  }

  int start(int index) {
    return starts.getInt(index);
  }

  int rowsOf(int index) {
    return (index + 1 < size() ? start(index + 1) : rows) - start(index);
  }

  int longestRun() {
    int longest = nullRows;
    for (int index = 0; index < size(); index++) {
      longest = Math.max(longest, rowsOf(index));
    }
    return longest;
  }

  Vector.Bounds bounds() {
    return Vector.Bounds.of(keys.elements(), 0, size());
  }
}
