package io.varve.segment.column;

/** Distinct strings, numbered from 0. */
public interface Dictionary {
  Dictionary EMPTY = new HeapDictionary(new String[0]);

  int TOUCH_STEPS = 3;

  /** Whatever copies several strings at once takes no more after this many bytes. */
  int BYTES_AT_ONCE = 1 << 20;

  /** Wraps strings that are all different. */
  static Dictionary of(String... distinct) {
    return new HeapDictionary(distinct);
  }

  int size();

  String get(int code);

  /** A string's size as it is kept, in bytes or characters. It decodes nothing. */
  int lengthOf(int code);

  /** The greatest {@link #lengthOf}. Only the first call looks at every string. */
  int longest();

  /** Adds a string to a list, with no object for it. */
  void copyTo(int code, Utf8List out);

  /** The same for the codes from {@code from} up to {@code to}. */
  void copyTo(int from, int to, Utf8List out);

  /** True promises that the strings ascend with their codes, as {@link String#compareTo} has it. */
  boolean isSorted();

  /** A hint that the strings of these codes, a few dozen, are about to be read. */
  void prefetch(int[] codes, int from, int to);

  /** The string's code, or -1. */
  int codeOf(String value);

  /**
   * Reads the memory that {@link #codeOf} would wait for at one of its {@link #TOUCH_STEPS} steps.
   * The result means nothing, but must be used, or the compiler drops the read.
   */
  long touch(String value, int step);
}
