package io.varve.segment.format;

import com.github.benmanes.caffeine.cache.Interner;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.HeapDictionary;
import io.varve.segment.column.Utf8List;
import java.util.Arrays;

/**
 * A small dictionary that all segments with the same strings share. A column such as a country has
 * the same few values hour after hour, and a query that sees the same dictionary again need not
 * look its strings up again.
 */
final class SharedDictionary implements Dictionary {
  private static final Interner<SharedDictionary> ALL = Interner.newWeakInterner();

  private final String[] values;
  private final Dictionary lookup;

  private SharedDictionary(String[] values) {
    this.values = values;
    lookup = new HeapDictionary(values);
  }

  static Dictionary of(String[] values) {
    return ALL.intern(new SharedDictionary(values));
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
    return lookup.lengthOf(code);
  }

  @Override
  public int longest() {
    return lookup.longest();
  }

  @Override
  public void copyTo(int code, Utf8List out) {
    lookup.copyTo(code, out);
  }

  @Override
  public void copyTo(int from, int to, Utf8List out) {
    lookup.copyTo(from, to, out);
  }

  @Override
  public boolean isSorted() {
    return true; // It is a stored one's copy.
  }

  @Override
  public long touch(String value, int step) {
    return 0;
  }

  @Override
  public void prefetch(int[] codes, int from, int to) {}

  @Override
  public int codeOf(String value) {
    return lookup.codeOf(value);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SharedDictionary that && Arrays.equals(values, that.values);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(values);
  }
}
