package io.varve.segment.column;

import java.util.concurrent.ThreadLocalRandom;

/**
 * How a table in memory hashes its strings. Anyone can make strings that share their {@link
 * String#hashCode}, so a table that meets a {@link #LONG_CHAIN} starts again with the other hash.
 */
public enum TextHash {
  /** Most strings know it already. */
  PLAIN,

  /** It differs in each process, so neither a result nor its order may depend on it. */
  KEYED;

  /**
   * In a table that is half full, about one ordinary string in ten million is this far from home.
   */
  public static final int LONG_CHAIN = 64;

  private static final int CHARS_A_WORD = Long.SIZE / Character.SIZE;
  private static final long START = ThreadLocalRandom.current().nextLong();
  private static final long FACTOR = ThreadLocalRandom.current().nextLong() | Long.MIN_VALUE | 1;

  public int of(String text) {
    return this == PLAIN ? text.hashCode() : keyed(text);
  }

  private static int keyed(String text) {
    long hash = (START + text.length()) * FACTOR;
    for (int from = 0; from < text.length(); from += CHARS_A_WORD) {
      long word = 0;
      for (int i = from; i < Math.min(text.length(), from + CHARS_A_WORD); i++) {
        word = word << Character.SIZE | text.charAt(i);
      }
      hash ^= word;
      hash = hash * FACTOR ^ Math.unsignedMultiplyHigh(hash, FACTOR);
    }
    return Long.hashCode(hash);
  }
}
