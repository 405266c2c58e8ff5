package io.varve.input;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads text eight bytes at a time, without branches. A word's first byte is its lowest. */
final class Words {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGHS = 0x8080808080808080L;

  private Words() {}

  static long at(byte[] bytes, int index) {
    return (long) LONGS.get(bytes, index);
  }

  /** A mask of the digits that it begins with. */
  static long digits(long word) {
    return before((word + (0x7f - '9') * ONES) | (word - '0' * ONES));
  }

  /** A mask of the bytes before the first quote, backslash, control character or wide one. */
  static long plainText(long word) {
    return before(
        word
            | (word - ' ' * ONES)
            | ((word ^ ('"' * ONES)) - ONES)
            | ((word ^ ('\\' * ONES)) - ONES));
  }

  /** A mask of the bytes before the first whose high bit is set. */
  private static long before(long marks) {
    long highs = marks & HIGHS;
    return ((highs & -highs) >>> 7) - 1;
  }

  /** How many bytes a mask has. The quick compiler knows no instruction that counts bits. */
  static int count(long mask) {
    return (int) (((mask & ONES) * ONES) >>> 56);
  }

  /** The number in the first one to eight bytes. Digits join into pairs, fours, and the whole. */
  static long number(long word, int digits) {
    long value = (word & (0x0f * ONES)) << (Long.SIZE - Byte.SIZE * digits);
    value = ((value * (10 * 0x100 + 1)) >>> 8) & 0x00ff00ff00ff00ffL;
    value = ((value * (100 * 0x10000 + 1)) >>> 16) & 0x0000ffff0000ffffL;
    return (value * (10_000 * 0x100000000L + 1)) >>> 32;
  }
}
