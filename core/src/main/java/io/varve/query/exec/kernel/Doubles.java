package io.varve.query.exec.kernel;

/** SQL's equality and order of doubles, on their bits. */
public final class Doubles {
  private Doubles() {}

  /** The same bits for values that are equal: one zero, and one NaN. */
  public static long canonical(long bits) {
    return Double.doubleToLongBits(Double.longBitsToDouble(bits) + 0.0);
  }

  /** A long that orders as the double does, with NaN last. */
  public static long toOrdered(long bits) {
    return fromOrdered(canonical(bits));
  }

  public static long fromOrdered(long ordered) {
    return ordered ^ ((ordered >> 63) >>> 1);
  }
}
