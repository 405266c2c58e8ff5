package io.varve.input;

import org.jspecify.annotations.Nullable;

/**
 * A decoded page, which has a place for each value and each null.
 *
 * @param definitions null if every place has a value
 * @param defined the definition level of a place that has a value
 * @param numbers booleans as 0 and 1, integers, or the bits of floating-point numbers
 * @param binaries the values of a binary column
 * @param indexed whether {@code binaries} is the chunk's dictionary, and {@code numbers} has
 *     indexes of it
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ParquetPage(
    int size,
    int[] repetitions,
    int @Nullable [] definitions,
    int defined,
    long[] numbers,
    byte[][] binaries,
    boolean indexed) {
  static final int[] NO_LEVELS = {};
  static final long[] NO_NUMBERS = {};
  static final byte[][] NO_BINARIES = {};

  boolean isNull(int place) {
    return definitions != null && definitions[place] < defined;
  }

  /** Where in {@code numbers} or {@code binaries} a place's value is. */
  int valueAt(int place) {
    return indexed ? (int) numbers[place] : place;
  }
}
