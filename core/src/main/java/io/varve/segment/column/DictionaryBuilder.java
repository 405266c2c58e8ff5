package io.varve.segment.column;

import io.varve.base.Texts;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Numbers strings as they come. It can look up a parser's characters without making a string. */
public final class DictionaryBuilder {
  /** What a string costs on the heap, apart from its characters. */
  static final int STRING_OVERHEAD_BYTES = 56;

  private String[] values = new String[4];

  /** Open addressing, at most half full. An entry is a code plus one, and 0 is free. */
  private int[] table = new int[8];

  private TextHash hashing = TextHash.PLAIN;
  private int size;

  /** Who has given all the strings so far, each once. Then none of them is in the table. */
  private @Nullable Object soleGiver;

  private long heapBytes;

  /** A string's code, or -1. */
  public int find(String value) {
    requireIndex();
    for (int at = home(hashing.of(value)); table[at] != 0; at = next(at)) {
      if (values[table[at] - 1].equals(value)) {
        return table[at] - 1;
      }
    }
    return -1;
  }

  public int size() {
    return size;
  }

  public String get(int code) {
    return values[code];
  }

  int add(String value) {
    int code = find(value);
    if (code >= 0) {
      return code;
    }
    // Replacing half a character now keeps live and stored rows equal.
    String storable = Texts.storable(value);
    return storable.equals(value) ? append(value) : add(storable);
  }

  int add(char[] text, int offset, int length) {
    requireIndex();
    if (hashing != TextHash.PLAIN) {
      return add(new String(text, offset, length));
    }
    int hash = 0;
    boolean mayHaveSurrogates = false;
    for (int i = 0; i < length; i++) {
      hash = 31 * hash + text[offset + i];
      mayHaveSurrogates |= text[offset + i] >= Character.MIN_SURROGATE;
    }
    for (int at = home(hash); table[at] != 0; at = next(at)) {
      String known = values[table[at] - 1];
      if (known.hashCode() == hash && matches(known, text, offset, length)) {
        return table[at] - 1;
      }
    }
    String value = new String(text, offset, length);
    return mayHaveSurrogates ? add(value) : append(value);
  }

  /**
   * For a giver that keeps track of its strings, and gives none twice. While nobody else adds any,
   * none is hashed or compared.
   */
  int addOnce(Object giver, String storable) {
    if (size == 0) {
      soleGiver = giver;
    } else if (!giver.equals(soleGiver)) {
      return add(storable);
    }
    if (size == values.length) {
      values = Arrays.copyOf(values, 2 * size);
    }
    values[size] = storable;
    heapBytes += STRING_OVERHEAD_BYTES + storable.length();
    return size++;
  }

  private void requireIndex() {
    if (soleGiver != null) {
      soleGiver = null;
      int given = size;
      table = new int[2 * values.length];
      for (size = 0; size < given; ) {
        indexNext();
      }
    }
  }

  /** Adds a string that is known to be new. */
  public int append(String value) {
    requireIndex();
    if (size == values.length) {
      values = Arrays.copyOf(values, 2 * size);
      reindex();
    }
    values[size] = value;
    heapBytes += STRING_OVERHEAD_BYTES + value.length();
    indexNext();
    return size - 1;
  }

  private void indexNext() {
    if (index(size++) > TextHash.LONG_CHAIN && hashing == TextHash.PLAIN) {
      hashing = TextHash.KEYED;
      reindex();
    }
  }

  private void reindex() {
    table = new int[2 * values.length];
    for (int code = 0; code < size; code++) {
      index(code);
    }
  }

  /** Keeps tables of the size that was needed, since the next batch is likely to be the same. */
  void clear() {
    int capacity = Math.max(4, 2 * Integer.highestOneBit(size));
    values = new String[capacity];
    table = new int[2 * capacity];
    hashing = TextHash.PLAIN;
    soleGiver = null;
    size = 0;
    heapBytes = 0;
  }

  long heapBytes() {
    return heapBytes;
  }

  Dictionary build() {
    return new HeapDictionary(Arrays.copyOf(values, size), heapBytes);
  }

  private static boolean matches(String value, char[] text, int offset, int length) {
    if (value.length() != length) {
      return false;
    }
    for (int i = 0; i < length; i++) {
      if (value.charAt(i) != text[offset + i]) {
        return false;
      }
    }
    return true;
  }

  /** Tells how many entries it had to pass. */
  private int index(int code) {
    int home = home(hashing.of(values[code]));
    int at = home;
    while (table[at] != 0) {
      at = next(at);
    }
    table[at] = code + 1;
    return (at - home) & (table.length - 1);
  }

  private int home(int hash) {
    return HashCommon.mix(hash) & (table.length - 1);
  }

  private int next(int at) {
    return (at + 1) & (table.length - 1);
  }
}
