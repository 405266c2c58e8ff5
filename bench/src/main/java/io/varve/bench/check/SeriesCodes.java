package io.varve.bench.check;

import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Query;
import io.varve.bench.workload.QueryShape;
import java.util.Arrays;
import java.util.List;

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
    long[] filters = numbers(shape.drawn(), block);
    QueryShape.Condition fixed = shape.fixed();
    if (fixed != null) {
      int[] codes = block.codes(fixed.dimension());
      Arrays.setAll(filters, row -> fixed.accepts().test(codes[row]) ? filters[row] : -1);
    }
    return filters;
  }

  static long[] groups(QueryShape shape, Block block) {
    return numbers(shape.groups(), block);
  }

  private static long[] numbers(List<Dimension> digits, Block block) {
    long[] numbers = new long[block.size()];
    for (Dimension dimension : digits) {
      int[] codes = block.codes(dimension);
      int base = dimension.size();
      for (int row = 0; row < numbers.length; row++) {
        numbers[row] = numbers[row] * base + codes[row];
      }
    }
    return numbers;
  }
}
