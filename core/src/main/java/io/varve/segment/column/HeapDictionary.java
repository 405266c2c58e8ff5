package io.varve.segment.column;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A dictionary in an array. Its index and its bytes are built on first use, since most get none.
 */
public final class HeapDictionary implements Dictionary {
  /** No budget counts the bytes, so they are not kept where they would outweigh the objects. */
  private static final int MAX_KEPT_LENGTH = 256;

  private final String[] values;
  private volatile @Nullable DictionaryBuilder index;
  private volatile @Nullable Utf8List utf8;

  /** 0 until it is known. */
  private int longest;

  /** 0 unless it was told. */
  private final long knownHeapBytes;

  public HeapDictionary(String[] values) {
    this(values, 0);
  }

  HeapDictionary(String[] values, long knownHeapBytes) {
    this.values = values;
    this.knownHeapBytes = knownHeapBytes;
  }

  long knownHeapBytes() {
    return knownHeapBytes;
  }

  @Override
  public int size() {
    return values.length;
  }

  @Override
  public String get(int code) {
    return values[code];
  }

  @Override
  public int lengthOf(int code) {
    return values[code].length();
  }

  @Override
  public int longest() {
    int known = longest;
    if (known == 0) {
      known = Arrays.stream(values).mapToInt(String::length).max().orElse(0);
      longest = known; // A race only repeats the work.
    }
    return known;
  }

  @Override
  public void copyTo(int code, Utf8List out) {
    if (longest() > MAX_KEPT_LENGTH) {
      out.add(values[code]);
      return;
    }
    Utf8List built = utf8;
    if (built == null) {
      built = new Utf8List();
      Arrays.stream(values).forEach(built::add);
      utf8 = built;
    }
    out.add(built, code);
  }

  @Override
  public void copyTo(int from, int to, Utf8List out) {
    for (int code = from; code < to; code++) {
      copyTo(code, out);
    }
  }

  @Override
  public boolean isSorted() {
    return false;
  }

  @Override
  public long touch(String value, int step) {
    return 0;
  }

  @Override
  public void prefetch(int[] codes, int from, int to) {}

  @Override
  public int codeOf(String value) {
    DictionaryBuilder built = index;
    if (built == null) {
      built = new DictionaryBuilder();
      for (String each : values) {
        built.append(each);
      }
      index = built;
    }
    return built.find(value);
  }
}
