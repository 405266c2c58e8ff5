package io.varve.timeline.index;

import org.jspecify.annotations.Nullable;

/** Turns values into rows of numbers and back, for a {@link PackedList}. */
public interface Packer<V> {
  /** Whether a value is likely to stay, so that packing it pays. No result depends on this. */
  boolean settled(V value);

  /** As many numbers for every value, or null for one that cannot be packed. */
  long @Nullable [] numbersOf(V value);

  /** What a value holds beside its numbers. Not every reader needs it. */
  default byte[] extraOf(V value) {
    return PackedList.NO_EXTRA;
  }

  V valueOf(long[] numbers, byte[] extra);

  /** A hash of all that a value holds, which is the same in every process. */
  long fingerprintOf(V value);
}
