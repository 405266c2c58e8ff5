package io.varve.query.exec.kernel;

import io.varve.base.Texts;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.TextHash;
import io.varve.segment.column.Utf8List;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers strings from 0, so that kernels compare and group ids instead of text. Its table holds
 * each hash beside the id, so neither a collision nor growth reads a string, which is seldom in the
 * processor's cache.
 *
 * <p>The strings of a large dictionary seldom come twice. They are only copied as bytes, under new
 * ids, and decoded or looked up on demand. So equal strings have equal ids only after {@link
 * #canonical}.
 */
public final class StringPool implements StringIds {
  private static final int BYTES_PER_ENTRY = 64;
  private static final int BYTES_PER_COPY = 24;
  private static final int FETCH_AT_ONCE = 32;
  private static final int LARGE_DICTIONARY = 1 << 14;
  private static final int FIRST_CAPACITY = 16;
  private static final int FAST_GROWTH_BELOW = 1 << 12;

  /** Open addressing, at most half full: a hash in the high half, and an id plus one in the low. */
  private long[] table = new long[2 * FIRST_CAPACITY];

  /** Null for a copy that is not decoded yet. */
  private @Nullable String[] texts = new String[FIRST_CAPACITY];

  private final Utf8List copies = new Utf8List();

  /**
   * By id: its place in {@link #copies} plus one, or once looked up, minus its canonical id plus
   * one. Else 0.
   */
  private int[] places = {};

  private TextHash hashing = TextHash.PLAIN;
  private int size;
  private int pinned;
  private long pinnedBytes;
  private long bytes;
  private int epoch;

  /** Hashes are summed here only so that the compiler keeps the early reads. */
  long unused;

  @Override
  public int idOf(String text) {
    int hash = HashCommon.mix(hashing.of(text));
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
    if (((slot - hash) & mask) > TextHash.LONG_CHAIN && hashing == TextHash.PLAIN) {
      hashAnew();
    }
    if (size == texts.length) {
      grow();
    }
    return size - 1;
  }

  private void hashAnew() {
    hashing = TextHash.KEYED;
    for (int slot = 0; slot < table.length; slot++) {
      int number = (int) table[slot];
      if (number != 0) {
        table[slot] = (long) HashCommon.mix(hashing.of(text(number - 1))) << Integer.SIZE | number;
      }
    }
    rebuild(texts.length);
  }

  @Override
  public void replaceCodes(Dictionary dictionary, int[] codes, int count) {
    if (dictionary.size() > LARGE_DICTIONARY) {
      copy(dictionary, codes, count);
      return;
    }
    String[] fetched = new String[Math.min(count, FETCH_AT_ONCE)];
    for (int from = 0; from < count; from += FETCH_AT_ONCE) {
      int length = Math.min(count - from, FETCH_AT_ONCE);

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

  private void copy(Dictionary dictionary, int[] codes, int count) {
    while (size + count >= texts.length) {
      grow();
    }
    if (places.length < texts.length) {
      places = Arrays.copyOf(places, texts.length);
    }
    int first = copies.size();
    int bytesBefore = copies.totalBytes();
    for (int from = 0; from < count; from += FETCH_AT_ONCE) {
      copies.addAll(dictionary, codes, from, Math.min(count, from + FETCH_AT_ONCE));
    }
    for (int i = 0; i < count; i++) {
      places[size] = first + i + 1;
      codes[i] = size++;
    }
    bytes += copies.totalBytes() - bytesBefore + (long) count * BYTES_PER_COPY;
  }

  /** Whether some ids may not be {@link #canonical}. */
  boolean hasCopies() {
    return copies.size() > 0;
  }

  /** The id that {@link #idOf} gives for the same string. */
  long canonical(long id) {
    int place = id < places.length ? places[(int) id] : 0;
    if (place > 0) {
      place = -1 - idOf(text(id));
      places[(int) id] = place;
    }
    return place == 0 ? id : -1 - place;
  }

  private void grow() {
    rebuild(Math.multiplyExact(texts.length, texts.length < FAST_GROWTH_BELOW ? 4 : 2));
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
    String text = texts[(int) id];
    if (text == null) {
      text = copies.get(places[(int) id] - 1);
      texts[(int) id] = text;
      bytes += bytesOf(text);
    }
    return text;
  }

  /** The same string's id in another numbering. */
  int idIn(StringIds other, int id) {
    return texts[id] == null && other instanceof KeyStrings keys
        ? keys.idOf(copies, places[id] - 1)
        : other.idOf(text(id));
  }

  /** In UTF-16 units. */
  int length(long id) {
    String text = texts[(int) id];
    return text == null ? copies.utf16Length(places[(int) id] - 1) : text.length();
  }

  /** The strings, by id. */
  public String[] toArray() {
    String[] all = new String[size];
    Arrays.setAll(all, this::text);
    return all;
  }

  public int size() {
    return size;
  }

  /** About how much memory {@link #forget} would free. */
  public long bytes() {
    return bytes - pinnedBytes;
  }

  /** The same, with the constants. */
  long allBytes() {
    return bytes;
  }

  /** About how much memory it takes to hold a string. */
  public static long bytesOf(String text) {
    return BYTES_PER_ENTRY + Texts.heapBytes(text);
  }

  /** Drops all but constants, and starts a new epoch. No batch may hold an id at that moment. */
  public void forget() {
    Arrays.fill(texts, pinned, size, null);
    Arrays.fill(places, 0);
    copies.clear();
    size = pinned;
    rebuild(texts.length);
    bytes = pinnedBytes;
    epoch++;
  }

  /** Drops the strings that kernels have made since it had some size. No batch may hold those. */
  void forgetSince(int earlierSize) {
    int kept = Math.max(earlierSize, pinned);
    for (int id = kept; id < size; id++) {
      bytes -= bytesOf(text(id));
    }
    for (int id = 0; id < Math.min(kept, places.length); id++) {
      if (-1 - places[id] >= kept) {
        places[id] = 1; // It is decoded, so its place only says that it must be looked up.
      }
    }
    Arrays.fill(texts, kept, size, null);
    size = kept;
    rebuild(texts.length);
    epoch++;
  }

  @Override
  public int epoch() {
    return epoch;
  }
}
