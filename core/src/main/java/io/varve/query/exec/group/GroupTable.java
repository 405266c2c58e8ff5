package io.varve.query.exec.group;

import java.util.Arrays;

/**
 * Numbers tuples of longs from 0, in order of first sight. Its hash table has open addressing, is
 * at most half full, and is brought up to date only when {@link #number} needs it.
 */
final class GroupTable {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final int FIRST_CAPACITY = 64;

  /** A small table grows fourfold, as rehashing then costs more than the spare memory does. */
  private static final int FAST_GROWTH_BELOW = 1 << 14;

  private final int width;
  private long[] tuples;

  /** A tuple's number plus one, or 0 where free. */
  private int[] slots = {};

  private int shift;
  private int capacity = FIRST_CAPACITY;
  private int hashed;
  private int size;

  GroupTable(int width) {
    this.width = width;
    tuples = new long[width * FIRST_CAPACITY];
  }

  int size() {
    return size;
  }

  int capacity() {
    return capacity;
  }

  /** Whether {@link #number} can start without hashing the tuples that were appended. */
  boolean isHashed() {
    return hashed == size;
  }

  long word(int tuple, int position) {
    return tuples[tuple * width + position];
  }

  long bytes() {
    return (long) tuples.length * Long.BYTES + (long) slots.length * Integer.BYTES;
  }

  /** Finds or adds the tuple at each of {@code rows} in {@code words}, a column for each word. */
  void number(long[][] words, int[] rows, int count, int[] out) {
    hashAppended();
    if (width == 2) {
      numberPairs(words, rows, count, out);
      return;
    }
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      long hash = 0;
      for (long[] column : words) {
        hash = mix(hash, column[row]);
      }
      int slot = (int) (hash >>> shift);
      while (slots[slot] != 0 && !matches(slots[slot] - 1, words, row)) {
        slot = (slot + 1) & (slots.length - 1);
      }
      out[i] = slots[slot] != 0 ? slots[slot] - 1 : add(slot, words, row);
    }
  }

  /** The commonest width: one key with its null flags, or a group with a distinct value. */
  private void numberPairs(long[][] words, int[] rows, int count, int[] out) {
    long[] firsts = words[0];
    long[] seconds = words[1];
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      long first = firsts[row];
      long second = seconds[row];
      int slot = (int) (mix(mix(0, first), second) >>> shift);
      int tuple = slots[slot] - 1;
      while (tuple >= 0 && (tuples[2 * tuple] != first || tuples[2 * tuple + 1] != second)) {
        slot = (slot + 1) & (slots.length - 1);
        tuple = slots[slot] - 1;
      }
      out[i] = tuple >= 0 ? tuple : add(slot, words, row);
    }
  }

  /** A lone key is multiplied just once, which spreads consecutive ids with almost no collision. */
  private static long mix(long hash, long word) {
    return (Long.rotateLeft(hash, 27) + word) * GOLDEN_RATIO;
  }

  private boolean matches(int tuple, long[][] words, int row) {
    long difference = 0;
    for (int position = 0; position < width; position++) {
      difference |= tuples[tuple * width + position] ^ words[position][row];
    }
    return difference == 0;
  }

  private int add(int slot, long[][] words, int row) {
    int tuple = append(words, row);
    slots[slot] = ++hashed;
    if (slots.length < 2L * capacity) {
      hashAppended();
    }
    return tuple;
  }

  /** Adds a tuple that the caller knows to be new, without hashing it. */
  int append(long[][] words, int row) {
    for (int position = 0; position < width; position++) {
      tuples[size * width + position] = words[position][row];
    }
    if (++size == capacity) {
      capacity = Math.multiplyExact(capacity, size < FAST_GROWTH_BELOW ? 4 : 2);
      tuples = Arrays.copyOf(tuples, Math.multiplyExact(width, capacity));
    }
    return size - 1;
  }

  private void hashAppended() {
    if (slots.length < 2L * capacity) {
      slots = new int[Math.multiplyExact(2, capacity)];
      shift = Long.numberOfLeadingZeros(slots.length - 1);
      hashed = 0;
    }
    for (; hashed < size; hashed++) {
      long hash = 0;
      for (int position = 0; position < width; position++) {
        hash = mix(hash, word(hashed, position));
      }
      int slot = (int) (hash >>> shift);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = hashed + 1;
    }
  }
}
