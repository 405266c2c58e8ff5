package io.varve.timeline;

import java.util.List;

/**
 * Digests of a row from which a column can be taken out without knowing its value.
 *
 * <p>A row's sum number j adds up each column's hash times {@code (id + 1)^j}. So sum j + 1, less
 * {@code id + 1} times sum j, lacks the column of that id, and has each other one's term multiplied
 * by the difference of their ids. A row with n + 1 sums can lose n columns that way.
 *
 * <p>A sum is two numbers in one long, each modulo a prime: 24 bits of quick hashes, above 40 of
 * slow ones. The catalog keeps sums, so none of this may change.
 */
public final class RowSums {
  private static final int SLOW_BITS = 40;
  private static final long SLOW_MASK = (1L << SLOW_BITS) - 1;
  private static final long QUICK_PRIME = (1L << 24) - 3;
  private static final long SLOW_PRIME = (1L << SLOW_BITS) - 87;

  private RowSums() {}

  public static long of(long quick, long slow) {
    return Math.floorMod(quick, QUICK_PRIME) << SLOW_BITS | Math.floorMod(slow, SLOW_PRIME);
  }

  public static long quickPart(long sum) {
    return sum >>> SLOW_BITS;
  }

  public static long plus(long one, long other) {
    return of(quickPart(one) + quickPart(other), (one & SLOW_MASK) + (other & SLOW_MASK));
  }

  /** A column's term in the first sum, once those others have been taken out. */
  public static long firstTerm(int column, long hash, List<Integer> dropped) {
    long term = hash;
    for (int other : dropped) {
      term = times(term, column - other);
    }
    return term;
  }

  /** A column's term in the sum after the one in which it has this. */
  public static long nextTerm(int column, long term) {
    return times(term, column + 1);
  }

  static long without(int column, long sum, long next) {
    return plus(next, times(sum, -(column + 1)));
  }

  /** The factor is no larger than a table's width, so nothing overflows. */
  private static long times(long sum, int factor) {
    return of(quickPart(sum) * factor, (sum & SLOW_MASK) * factor);
  }
}
