package io.varve.query.exec.group;

import java.util.Arrays;

/**
 * Numbers tuples of longs from 0, in order of first sight. Its hash table has open addressing, is
 * at most half full when a batch starts, and is brought up to date only when {@link #number} needs
 * it.
 */
final class GroupTable {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final int FIRST_CAPACITY = 64;

  /** A small table grows fourfold, as rehashing then costs more than the spare memory does. */
  private static final int FAST_GROWTH_BELOW = 1 << 14;

  /** A table up to this size stays in the processor's cache, with its tuples. */
  private static final int CACHED_SLOTS = 1 << 15;

  private static final int REHASHED_AT_ONCE = 512;

  private final int width;
  private long[] tuples;

  /**
   * A tag and a tuple's number plus one, or 0 where free. Tags spare most reads of other tuples.
   */
  private int[] slots = {};

  private int shift;
  private int capacity = FIRST_CAPACITY;
  private int hashed;
  private int size;

  /** Entries are summed here only so that the compiler keeps the early reads. */
  long unused;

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

  /** How many tuples are in the hash table. */
  int hashed() {
    return hashed;
  }

  /** Forgets every tuple, and keeps the memory. */
  void clear() {
    if (hashed > 0) {
      Arrays.fill(slots, 0);
    }
    hashed = 0;
    size = 0;
  }

  /** Makes room for so many tuples in all, in one step. */
  void reserve(int count) {
    if (count >= capacity) {
      resize(Math.multiplyExact(2, Integer.highestOneBit(count)));
    }
  }

  private void resize(int count) {
    capacity = count;
    tuples = Arrays.copyOf(tuples, Math.multiplyExact(width, capacity));
  }

  /** Copies one word of {@code count} of the listed tuples to the start of {@code out}. */
  void gather(int position, int[] listed, int from, int count, long[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = tuples[listed[from + i] * width + position];
    }
  }

  long word(int tuple, int position) {
    return tuples[tuple * width + position];
  }

  long bytes() {
    return (long) tuples.length * Long.BYTES + (long) slots.length * Integer.BYTES;
  }

  /** Finds or adds the tuple at each of {@code rows} in {@code words}, a column for each word. */
  void number(long[][] words, int[] rows, int count, int[] out) {
    makeRoom(count);
    hashAll(words, rows, count, out);
    if (slots.length > CACHED_SLOTS) {
      prefetch(out, count);
    }
    if (width == 2) {
      numberPairs(words, rows, count, out);
      return;
    }
    int mask = slots.length - 1;
    for (int i = 0; i < count; i++) {
      int tag = tagOf(out[i]);
      int slot = out[i] >>> shift;
      int entry = slots[slot];
      while (entry != 0
          && ((entry & ~mask) != tag || !matches((entry & mask) - 1, words, rows[i]))) {
        slot = (slot + 1) & mask;
        entry = slots[slot];
      }
      out[i] = entry != 0 ? (entry & mask) - 1 : add(slot, tag, words, rows[i]);
    }
  }

  private void hashAll(long[][] words, int[] rows, int count, int[] hashes) {
    if (width == 2) {
      long[] firsts = words[0];
      long[] seconds = words[1];
      for (int i = 0; i < count; i++) {
        hashes[i] = (int) (mix(mix(0, firsts[rows[i]]), seconds[rows[i]]) >>> Integer.SIZE);
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      long hash = 0;
      for (long[] column : words) {
        hash = mix(hash, column[rows[i]]);
      }
      hashes[i] = (int) (hash >>> Integer.SIZE);
    }
  }

  /** Reads each hash's first slot, and then its tuple if the tags agree, so that misses overlap. */
  private void prefetch(int[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += slots[hashes[i] >>> shift];
    }
    for (int i = 0; i < count; i++) {
      int number = slots[hashes[i] >>> shift] ^ tagOf(hashes[i]);
      int agrees = ((number >>> -shift) - 1) >> 31;
      sum += tuples[Math.max(0, (number & agrees) - 1) * width];
    }
    unused += sum;
  }

  /** The commonest width: one key with its null flags, or a group with a distinct value. */
  private void numberPairs(long[][] words, int[] rows, int count, int[] out) {
    long[] firsts = words[0];
    long[] seconds = words[1];
    int mask = slots.length - 1;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      int tag = tagOf(out[i]);
      int slot = out[i] >>> shift;
      int entry = slots[slot];
      while (entry != 0
          && ((entry & ~mask) != tag
              || tuples[2 * (entry & mask) - 2] != firsts[row]
              || tuples[2 * (entry & mask) - 1] != seconds[row])) {
        slot = (slot + 1) & mask;
        entry = slots[slot];
      }
      out[i] = entry != 0 ? (entry & mask) - 1 : add(slot, tag, words, row);
    }
  }

  /** The bits of a hash that do not choose its slot, moved above a tuple's number. */
  private int tagOf(int hash) {
    return hash << -shift;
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

  private int add(int slot, int tag, long[][] words, int row) {
    slots[slot] = tag | ++hashed;
    return append(words, row);
  }

  /** Adds a tuple that the caller knows to be new, without hashing it. */
  int append(long[][] words, int row) {
    if (width == 2) {
      tuples[2 * size] = words[0][row];
      tuples[2 * size + 1] = words[1][row];
    } else {
      for (int position = 0; position < width; position++) {
        tuples[size * width + position] = words[position][row];
      }
    }
    if (++size == capacity) {
      resize(Math.multiplyExact(capacity, size < FAST_GROWTH_BELOW ? 4 : 2));
    }
    return size - 1;
  }

  /** Hashes the appended tuples, in a table that has a free slot even after so many more. */
  private void makeRoom(int more) {
    if (slots.length < 2L * capacity || slots.length <= size + more) {
      int needed =
          Math.max(Math.multiplyExact(2, capacity), 2 * Integer.highestOneBit(size + more));
      slots = new int[needed];
      shift = Integer.numberOfLeadingZeros(needed - 1);
      hashed = 0;
    }
    while (hashed < size) {
      int end = Math.min(size, hashed + REHASHED_AT_ONCE);
      long sum = 0;
      for (int tuple = hashed; slots.length > CACHED_SLOTS && tuple < end; tuple++) {
        sum += slots[hashOf(tuple) >>> shift];
      }
      unused += sum;
      for (; hashed < end; hashed++) {
        int hash = hashOf(hashed);
        int slot = hash >>> shift;
        while (slots[slot] != 0) {
          slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = tagOf(hash) | (hashed + 1);
      }
    }
  }

  private int hashOf(int tuple) {
    long hash = 0;
    for (int position = 0; position < width; position++) {
      hash = mix(hash, word(tuple, position));
    }
    return (int) (hash >>> Integer.SIZE);
  }
}
