package io.varve.query.exec.read;

import io.varve.query.exec.kernel.Bindings;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.segment.KeyCells;
import io.varve.segment.bytes.Matches;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowRange;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Passes the non-null values or codes in a range, and perhaps only some members of it. */
abstract class ValueFilter extends ColumnFilter {
  /**
   * A range up to this wide has a bit for each value. A wider one has a bitmap of hashes, which
   * spares nearly all rows a search.
   */
  private static final int MAX_BITMAP_RANGE = 1 << 16;

  private static final int MAX_KEYS_CHECKED = 1 << 12;

  long low;
  long high;

  /** In ascending order. Null if the whole range passes. */
  long @Nullable [] members;

  private long @Nullable [] bitmap;

  /**
   * Early reads, whose cache misses overlap, are summed here only so that the compiler keeps them.
   */
  long unused;

  ValueFilter(int column) {
    super(column);
  }

  /** The slots of the values that can pass. */
  abstract long slots();

  /**
   * A filter that lists only those of its values that lie in some slots, or null without a list.
   */
  abstract @Nullable ValueFilter within(long slots);

  /** The {@link KeyCells cells} of the values that can pass, or null if it does not list those. */
  abstract @Nullable BitSet cells();

  /** The stored values that pass, or none if they are a wide range. */
  final long[] listed() {
    if (members != null) {
      return members;
    } else if (low == high) {
      return new long[] {low};
    }
    boolean few = Long.compareUnsigned(high - low, MAX_KEYS_CHECKED) < 0;
    return few ? LongStream.rangeClosed(low, high).toArray() : new long[0];
  }

  /** Whether it passes just one value. */
  abstract boolean isEquality();

  /** That one value as a block stores it, or any value if the block lacks it. */
  abstract long soleValueIn(Block block);

  final void setRange(long newLow, long newHigh) {
    low = newLow;
    high = newHigh;
    members = null;
  }

  /** {@code sorted} has no duplicates. */
  final void setMembers(long[] sorted) {
    if (sorted.length == 0) {
      setRange(1, 0);
      return;
    }
    setRange(sorted[0], sorted[sorted.length - 1]);
    members = high - low == sorted.length - 1 ? null : sorted;
    bitmap = null;
  }

  /** Whether each value that passes has no row or at least so many, in a block sorted by them. */
  final boolean passesOnlyKeysWith(int minRows, Block block) {
    if (bind(block) == Verdict.NONE) {
      return true;
    }
    if (members == null && Long.compareUnsigned(high - low, MAX_KEYS_CHECKED) >= 0) {
      return false;
    }
    int count = members == null ? (int) (high - low) + 1 : members.length;
    for (int i = 0; i < count; i++) {
      int rows = RowRange.size(block.keyRange(members == null ? low + i : members[i]));
      if (rows > 0 && rows < minRows) {
        return false;
      }
    }
    return true;
  }

  /** Whether it names the values that pass, exactly. */
  abstract boolean isExact();

  /** Judges rows by the bounds of their values. */
  final Verdict judge(Block block, long min, long max) {
    if (Math.max(low, min) > Math.min(high, max) || !hasMemberWithin(min, max)) {
      return Verdict.NONE;
    }
    boolean all = low <= min && max <= high && members == null && !block.hasNulls(column);
    return all ? Verdict.ALL : Verdict.SOME;
  }

  private boolean hasMemberWithin(long min, long max) {
    long[] wanted = members;
    int at = wanted == null ? 0 : Arrays.binarySearch(wanted, min);
    return wanted == null || at >= 0 || (~at < wanted.length && wanted[~at] <= max);
  }

  @Override
  final Verdict judgeZone(Block block, int zone) {
    return judge(block, block.zoneMin(column, zone), block.zoneMax(column, zone));
  }

  @Override
  final boolean isPlainRange(Block block) {
    return members == null && !block.hasNulls(column);
  }

  @Override
  final int refine(Block block, int[] rows, int count, long[] work) {
    block.gather(column, rows, count, work);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      rows[kept] = rows[i];
      kept += Matches.oneIfWithin(work[i], low, high);
    }
    return withoutNulls(block, rows, onlyMembers(block, rows, kept, work));
  }

  private int onlyMembers(Block block, int[] rows, int count, long[] work) {
    long[] wanted = members;
    if (wanted == null) {
      return count;
    }
    block.gather(column, rows, count, work);
    long[] bits = bitmapOf(wanted);
    boolean exact = isNarrow();
    int kept = 0;
    for (int i = 0; i < count; i++) {
      rows[kept] = rows[i];
      int bit = bitOf(work[i], exact, bits);
      int found = (int) (bits[bit / Long.SIZE] >>> bit) & 1;
      kept += exact || found == 0 ? found : ~Arrays.binarySearch(wanted, work[i]) >>> 31;
    }
    return kept;
  }

  private long[] bitmapOf(long[] wanted) {
    if (bitmap == null) {
      bitmap =
          new long
              [isNarrow()
                  ? (int) (high - low) / Long.SIZE + 1
                  : Integer.highestOneBit(wanted.length)];
      for (long member : wanted) {
        int bit = bitOf(member, isNarrow(), bitmap);
        bitmap[bit / Long.SIZE] |= 1L << bit;
      }
    }
    return bitmap;
  }

  private boolean isNarrow() {
    return Long.compareUnsigned(high - low, MAX_BITMAP_RANGE) < 0;
  }

  private int bitOf(long value, boolean exact, long[] bits) {
    return exact
        ? (int) (value - low)
        : (int) HashCommon.mix(value) & (bits.length * Long.SIZE - 1);
  }

  /** A null reads as 0, so it can have slipped through only if 0 is in the range. */
  private int withoutNulls(Block block, int[] rows, int count) {
    return low > 0 || high < 0 || !block.hasNulls(column) ? count : dropNulls(block, rows, count);
  }

  /** The non-null constants of an {@code =} or an IN. */
  static List<Value> candidates(Expr term, Bindings bindings) {
    List<Expr> operands = term.children();
    List<Value> values = new ArrayList<>();
    for (Expr candidate : operands.subList(1, operands.size())) {
      Value value = bindings.valueOf(candidate);
      if (!value.missing()) {
        values.add(value);
      }
    }
    return values;
  }
}
