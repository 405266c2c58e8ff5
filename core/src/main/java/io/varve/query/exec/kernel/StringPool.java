package io.varve.query.exec.kernel;

import io.varve.segment.column.Dictionary;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Numbers strings from 0, so that kernels compare and group ids instead of text. Its table holds
 * each hash beside the id, so neither a collision nor growth reads a string, which is seldom in the
 * processor's cache.
 */
public final class StringPool implements StringIds {
  private static final int BYTES_PER_ENTRY = 64;
  private static final int FETCH_AT_ONCE = 32;
  private static final int FIRST_CAPACITY = 16;
  private static final int FAST_GROWTH_BELOW = 1 << 12;

  /** Open addressing, at most half full: a hash in the high half, and an id plus one in the low. */
  private long[] table = new long[2 * FIRST_CAPACITY];

  private String[] texts = new String[FIRST_CAPACITY];
  private int size;
  private int pinned;
  private long pinnedBytes;
  private long bytes;
  private int epoch;

  /** Hashes are summed here only so that the compiler keeps the early reads. */
  long unused;

  @Override
  public int idOf(String text) {
    int hash = HashCommon.mix(text.hashCode());
    int mask = table.length - 1;
    int slot = hash & mask;
    for (long entry = table[slot]; entry != 0; entry = table[slot]) {
      if ((int) (entry >>> Integer.SIZE) == hash && text.equals(texts[(int) entry - 1])) {
        return (int) entry - 1;
      }
      slot = (slot + 1) & mask;
    }
    texts[size++] = text;
    table[slot] = (long) hash << Integer.SIZE | size;
    bytes += bytesOf(text);
    if (size == texts.length) {
      rebuild(Math.multiplyExact(size, size < FAST_GROWTH_BELOW ? 4 : 2));
    }
    return size - 1;
  }

  @Override
  public void replaceCodes(Dictionary dictionary, int[] codes, int count) {
    String[] fetched = new String[Math.min(count, FETCH_AT_ONCE)];
    for (int from = 0; from < count; from += FETCH_AT_ONCE) {
      int length = Math.min(count - from, FETCH_AT_ONCE);
      dictionary.prefetch(codes, from, from + length);
      for (int i = 0; i < length; i++) {
        fetched[i] = dictionary.get(codes[from + i]);
      }
      for (int i = 0; i < length; i++) {
        unused += fetched[i].hashCode();
      }
      for (int i = 0; i < length; i++) {
        codes[from + i] = idOf(fetched[i]);
      }
    }
  }

  /** Moves the strings with ids below {@code size} to new arrays. */
  private void rebuild(int capacity) {
    long[] old = table;
    texts = Arrays.copyOf(texts, capacity);
    table = new long[2 * capacity];
    for (long entry : old) {
      if (entry != 0 && (int) entry <= size) {
        int slot = (int) (entry >>> Integer.SIZE) & (table.length - 1);
        while (table[slot] != 0) {
          slot = (slot + 1) & (table.length - 1);
        }
        table[slot] = entry;
      }
    }
  }

  /** The id of a constant, which no {@link #forget} takes away. */
  int pin(String text) {
    int id = idOf(text);
    if (id >= pinned) {
      pinned = size;
      pinnedBytes = bytes;
    }
    return id;
  }

  public String text(long id) {
    return texts[(int) id];
  }

  /** The strings, by id. */
  public String[] toArray() {
    return Arrays.copyOf(texts, size);
  }

  public int size() {
    return size;
  }

  /** About how much memory {@link #forget} would free. */
  public long bytes() {
    return bytes - pinnedBytes;
  }

  /** About how much memory it takes to hold a string. */
  public static long bytesOf(String text) {
    return (long) BYTES_PER_ENTRY + text.length();
  }

  /** Drops all but constants, and starts a new epoch. No batch may hold an id at that moment. */
  public void forget() {
    Arrays.fill(texts, pinned, size, "");
    size = pinned;
    rebuild(texts.length);
    bytes = pinnedBytes;
    epoch++;
  }

  @Override
  public int epoch() {
    return epoch;
  }
}
