package io.varve.query.exec.group;

import org.jspecify.annotations.Nullable;

/**
 * One batch of an {@link AggregateInput}, evaluated.
 *
 * @param skip the rows that are null or filtered out
 */
record Operands(
    long[] values, long @Nullable [] factors, long @Nullable [] counts, boolean @Nullable [] skip) {

  boolean takes(int row) {
    return skip == null || !skip[row];
  }
}
