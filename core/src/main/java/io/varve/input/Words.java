package io.varve.input;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Text eight bytes at a time, with the first in a word's low end, so that lengths cost no branch.
 */
final class Words {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long ONES = 0x0101_0101_0101_0101L;
  static final long HIGH_BITS = 0x80 * ONES;

  private Words() {}

  static long at(byte[] bytes, int index) {
    return (long) LONGS.get(bytes, index);
  }

  /** Up to eight bytes, with zeros above them. */
  static long at(byte[] bytes, int index, int count) {
    if (count <= 0) {
      return 0;
    }
    if (index <= bytes.length - Long.BYTES) {
      return at(bytes, index) & (-1L >>> (Long.SIZE - Byte.SIZE * Math.min(count, Long.BYTES)));
    }
    long word = 0;
    for (int i = count - 1; i >= 0; i--) {
      word = word << Byte.SIZE | (bytes[index + i] & 0xff);
    }
    return word;
  }

  /** How many digits the word starts with. */
  static int digits(long word) {
    long values = word ^ ('0' * ONES);
    return Long.numberOfTrailingZeros(((values + (0x80 - 10) * ONES) | values) & HIGH_BITS) >>> 3;
  }

  /** The number that a word's first digits spell. There must be at least one. */
  static long valueOf(long word, int digits) {
    long ones = (word & (0x0f * ONES)) << (Long.SIZE - Byte.SIZE * digits);
    long pairs = (ones * 10 + (ones >>> 8)) & 0x00ff_00ff_00ff_00ffL;
    long fours = (pairs * 100 + (pairs >>> 16)) & 0x0000_ffff_0000_ffffL;
    return (fours * 10_000 + (fours >>> 32)) & 0xffff_ffffL;
  }

  /** How many bytes come before a quote, a backslash, a control character or one beyond ASCII. */
  static int plainBytes(long word) {
    long special =
        ((word ^ ('"' * ONES)) - ONES)
            | ((word ^ ('\\' * ONES)) - ONES)
            | (word - ' ' * ONES)
            | word;
    return Long.numberOfTrailingZeros(special & HIGH_BITS) >>> 3;
  }
}
