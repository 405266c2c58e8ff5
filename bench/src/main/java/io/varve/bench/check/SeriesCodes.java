package io.varve.bench.check;

import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Query;
import io.varve.bench.workload.QueryShape;

/** Numbers the values that a shape filters and groups by: their codes are the digits. */
final class SeriesCodes {
  private SeriesCodes() {}

  /** How many groups there can be. */
  static long groupSpace(QueryShape shape) {
    return shape.groups().stream().mapToLong(Dimension::size).reduce(1, Math::multiplyExact);
  }

  static long filter(Query query) {
    long code = 0;
    for (int i = 0; i < query.values().length; i++) {
      code = code * query.shape().drawn().get(i).size() + query.values()[i];
    }
    return code;
  }

  /** The filter that each event matches, or -1 if it fails the shape's fixed condition. */
  static long[] filters(QueryShape shape, Block block) {
    long[] all = block.numbers(shape.drawn());
    QueryShape.Condition fixed = shape.fixed();
    if (fixed == null) {
      return all;
    }
    int[] codes = block.codes(fixed.dimension());
    long[] filters = new long[all.length];
    for (int row = 0; row < filters.length; row++) {
      filters[row] = fixed.accepts().test(codes[row]) ? all[row] : -1;
    }
    return filters;
  }

  static long[] groups(QueryShape shape, Block block) {
    return block.numbers(shape.groups());
  }
}
