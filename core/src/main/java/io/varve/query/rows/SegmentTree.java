package io.varve.query.rows;

import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;

/** Combines any run of some values in logarithmic time. The order of combining must not matter. */
final class SegmentTree {
  private final long[] nodes;
  private final long empty;
  private final LongBinaryOperator combine;

  SegmentTree(int size, IntToLongFunction value, long empty, LongBinaryOperator combine) {
    this.nodes = new long[2 * size];
    this.empty = empty;
    this.combine = combine;
    for (int node = nodes.length - 1; node > 0; node--) {
      nodes[node] =
          node >= size
              ? value.applyAsLong(node - size)
              : combine.applyAsLong(nodes[2 * node], nodes[2 * node + 1]);
    }
  }

  long fold(int from, int to) {
    long result = empty;
    for (int low = from + nodes.length / 2, high = to + nodes.length / 2;
        low < high;
        low /= 2, high /= 2) {
      if (low % 2 == 1) {
        result = combine.applyAsLong(result, nodes[low++]);
      }
      if (high % 2 == 1) {
        result = combine.applyAsLong(result, nodes[--high]);
      }
    }
    return result;
  }
}
