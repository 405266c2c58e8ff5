package io.varve.segment;

import org.jspecify.annotations.Nullable;

/** A dictionary in an array. Its index is built by the first look-up, since most get none. */
final class HeapDictionary implements Dictionary {
  private final String[] values;
  private volatile @Nullable DictionaryBuilder index;

  HeapDictionary(String[] values) {
    this.values = values;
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
