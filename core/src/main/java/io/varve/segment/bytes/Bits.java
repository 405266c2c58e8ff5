package io.varve.segment.bytes;

import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads little-endian bit fields, each with one unaligned load. That is why a field is at most 57
 * bits wide, or else exactly 64 and starts on a byte.
 */
public final class Bits {
  public static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  public static final int MAX_UNALIGNED_WIDTH = 57;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private Bits() {}

  /** The width of the field that holds this many bits. */
  public static int fieldWidth(int bits) {
    return bits > MAX_UNALIGNED_WIDTH ? Long.SIZE : bits;
  }

  /** The bits that a number up to {@code max} takes. */
  public static int needed(long max) {
    return Long.SIZE - Long.numberOfLeadingZeros(max);
  }

  /** Where a hash table of this capacity starts to look for a key. Files depend on it. */
  public static int home(long key, int capacity) {
    long hash = key * GOLDEN_RATIO;
    hash = (hash ^ (hash >>> Integer.SIZE)) * GOLDEN_RATIO;
    return (int) (((hash >>> Integer.SIZE) * capacity) >>> Integer.SIZE);
  }

  public static long mask(int width) {
    return width == 0 ? 0 : -1L >>> -width;
  }

  /**
   * At least {@link #MAX_UNALIGNED_WIDTH} bits from a position, given the long at its byte. Loops
   * read that themselves: a method that did would be too large to inline, and five times slower.
   * See journal/inlining.md.
   */
  static long from(long bit, long word) {
    return word >>> (bit & 7);
  }
}
