package io.varve.segment.bytes;

import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;

/** Finds the values that lie in a range, as a bitmap, with no branch that depends on them. */
public final class Matches {
  /** The most values that one call tests. */
  public static final int MAX_ROWS = 1024;

  private static final long[] BIT_OF_ROW =
      IntStream.range(0, MAX_ROWS).mapToLong(row -> 1L << row).toArray();

  private Matches() {}

  /** 1 if a value is in a range that is not empty, else 0. */
  public static int oneIfWithin(long value, long low, long high) {
    return (int) (~beyond(value - low, high - low) >>> 63);
  }

  /** Negative if the offset exceeds the span, both taken as unsigned. */
  private static long beyond(long offset, long span) {
    return (~span & offset) | (~(span ^ offset) & (span - offset));
  }

  /** Sets bit i of {@code bits} to whether value i is in the range. It overwrites the values. */
  public static void ofValues(long[] values, int count, long low, long high, long[] bits) {
    // Shifting by the row would keep the compiler from using vector instructions.
    for (int i = 0; i < count; i++) {
      values[i] = BIT_OF_ROW[i] & ~(beyond(values[i] - low, high - low) >> 63);
    }
    for (int done = 0; done < count; done += Long.SIZE) {
      long word = 0;
      for (int i = done; i < Math.min(count, done + Long.SIZE); i++) {
        word |= values[i];
      }
      bits[done / Long.SIZE] = word;
    }
  }

  /**
   * The same for adjacent bit fields, without decoding them: all the fields of one load are
   * compared at once. The bounds must fit a field. Bits from {@code count} on are arbitrary.
   */
  static void ofFields(
      MemorySegment file, long firstBit, int width, int count, long low, long high, long[] bits) {
    int perLoad = Bits.MAX_UNALIGNED_WIDTH / width;
    long ones = Bits.mask(perLoad * width) / Bits.mask(width);
    long tops = ones << (width - 1);
    long lows = low * ones;
    long highs = high * ones;
    long at = firstBit;
    long word = 0;
    for (int done = 0; done < count; done += perLoad) {
      long fields = Bits.from(at, file.get(Bits.LONG, at >>> 3));
      long found = Long.compress(atLeast(fields, lows, tops) & atLeast(highs, fields, tops), tops);
      at += (long) perLoad * width;
      word |= found << done;
      if ((done & (Long.SIZE - 1)) + perLoad >= Long.SIZE) {
        bits[done / Long.SIZE] = word;
        word = found >>> -done;
      }
    }
    bits[Math.ceilDiv(count, perLoad) * perLoad / Long.SIZE] = word;
  }

  /** Each field's top bit tells whether it is at least as great in {@code a} as in {@code b}. */
  private static long atLeast(long a, long b, long tops) {
    long lowerBitsAtLeast = (a | tops) - (b & ~tops);
    return (a & ~b) | (~(a ^ b) & lowerBitsAtLeast);
  }
}
