package io.varve.client;

import io.varve.segment.column.RowBatch;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.LongAdder;

/** Names rows by their values, in any order and however they are cut. Nulls leave no trace. */
final class RowsSum {
  private final LongAdder sum = new LongAdder();

  void add(RowBatch rows) {
    long[] hashes = new long[rows.rows()];
    for (int column = 0; column < rows.width(); column++) {
      for (int row = 0; row < hashes.length; row++) {
        Object cell = rows.value(column, row);
        if (cell != null) {
          long value = cell instanceof String text ? text.hashCode() : rows.get(column, row);
          hashes[row] = HashCommon.murmurHash3(HashCommon.mix(hashes[row] + column) + value);
        }
      }
    }
    for (long hash : hashes) {
      sum.add(hash);
    }
  }

  long value() {
    return sum.sum();
  }
}
