package io.varve.segment;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Translates one dictionary's codes into another's, looking up each string in use only once. */
final class Recoder {
  /** With this many strings to a row, a table of them all costs more than a hash map. */
  private static final int SPARSE_RATIO = 32;

  private final IntUnaryOperator translate;

  Recoder(Dictionary source, DictionaryBuilder target, int expectedRows) {
    if (source.size() / SPARSE_RATIO > expectedRows) {
      Int2IntOpenHashMap known = new Int2IntOpenHashMap();
      IntUnaryOperator lookUp = code -> target.add(source.get(code));
      translate = code -> known.computeIfAbsent(code, lookUp);
    } else {
      int[] knownPlusOne = new int[source.size()];
      translate =
          code -> {
            if (knownPlusOne[code] == 0) {
              knownPlusOne[code] = target.add(source.get(code)) + 1;
            }
            return knownPlusOne[code] - 1;
          };
    }
  }

  void recode(long[] codes, boolean @Nullable [] nulls, int from, int to) {
    for (int row = from; row < to; row++) {
      if (nulls == null || !nulls[row]) {
        codes[row] = translate.applyAsInt((int) codes[row]);
      }
    }
  }
}
