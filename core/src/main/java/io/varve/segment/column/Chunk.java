package io.varve.segment.column;

import java.util.Arrays;

/** A buffer for some thousand values of one column, which is reused and so stays in the cache. */
public final class Chunk {
  /** Whole pages. Longer chunks spread the cost of visiting each of a merge's inputs. */
  public static final int MAX_ROWS = 8 * Block.ZONE_ROWS;

  /** A null reads as 0. */
  public final long[] values;

  /** Means nothing unless {@link #nullable}. */
  public final boolean[] nulls;

  public int size;
  public boolean nullable;

  /** A buffer for a column of so many rows in all. */
  public Chunk(int rows) {
    values = new long[Math.min(rows, MAX_ROWS)];
    nulls = new boolean[values.length];
  }

  public void load(Block block, int column, int from, int count) {
    block.read(column, from, count, values);
    loadNulls(block, column, from, count);
  }

  public void loadNulls(Block block, int column, int from, int count) {
    size = count;
    nullable = block.hasNulls(column);
    if (nullable) {
      block.readNulls(column, from, count, nulls);
    }
  }

  public void load(Vector column, int from, int count) {
    size = count;
    System.arraycopy(column.values(), from, values, 0, count);
    boolean[] flags = column.nulls();
    nullable = flags != null;
    if (flags != null) {
      System.arraycopy(flags, from, nulls, 0, count);
    }
  }

  public void clear(boolean mayGetNulls) {
    size = 0;
    nullable = mayGetNulls;
  }

  public void append(Chunk other) {
    System.arraycopy(other.values, 0, values, size, other.size);
    if (other.nullable) {
      System.arraycopy(other.nulls, 0, nulls, size, other.size);
    } else if (nullable) {
      Arrays.fill(nulls, size, size + other.size, false);
    }
    size += other.size;
  }

  /** Becomes another chunk's rows, in the given order. */
  public void permute(Chunk other, char[] order) {
    size = order.length;
    nullable = other.nullable;
    long[] from = other.values;
    for (int i = 0; i < order.length; i++) {
      values[i] = from[order[i]];
    }
    for (int i = 0; nullable && i < order.length; i++) {
      nulls[i] = other.nulls[order[i]];
    }
  }

  /** Where the values that equal the one at {@code start} end. */
  public static int endOfRun(long[] values, int start, int limit) {
    // Comparing each value with the next is a search that the JDK vectorizes.
    int same = Arrays.mismatch(values, start, limit - 1, values, start + 1, limit);
    return same < 0 ? limit : start + same + 1;
  }

  public boolean isNull(int row) {
    return nullable && nulls[row];
  }
}
