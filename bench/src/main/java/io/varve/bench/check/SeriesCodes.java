package io.varve.bench.check;

import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Query;
import io.varve.bench.workload.QueryShape;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** Numbers the values that one shape filters and groups by: their codes are the digits. */
final class SeriesCodes {
  /** How many groups there can be. */
  final long groupSpace;

  private final Digits filters;
  private final Digits groups;
  private final IntPredicate meetsFixed;

  private record Digits(IntUnaryOperator[] codes, int[] sizes) {
    Digits(Events events, List<Dimension> dimensions) {
      this(
          dimensions.stream().map(events::codes).toArray(IntUnaryOperator[]::new),
          dimensions.stream().mapToInt(Dimension::size).toArray());
    }

    long of(int index) {
      long code = 0;
      for (int i = 0; i < codes.length; i++) {
        code = code * sizes[i] + codes[i].applyAsInt(index);
      }
      return code;
    }
  }

  SeriesCodes(Events events, QueryShape shape) {
    groupSpace = shape.groups().stream().mapToLong(Dimension::size).reduce(1, Math::multiplyExact);
    filters = new Digits(events, shape.drawn());
    groups = new Digits(events, shape.groups());
    meetsFixed = meets(events, shape);
  }

  static long filter(Query query) {
    long code = 0;
    for (int i = 0; i < query.values().length; i++) {
      code = code * query.shape().drawn().get(i).size() + query.values()[i];
    }
    return code;
  }

  /** The filter that an event matches, or -1 if it fails the shape's fixed condition. */
  long filter(int index) {
    return meetsFixed.test(index) ? filters.of(index) : -1;
  }

  long group(int index) {
    return groups.of(index);
  }

  private static IntPredicate meets(Events events, QueryShape shape) {
    QueryShape.Condition fixed = shape.fixed();
    if (fixed == null) {
      return _ -> true;
    }
    IntUnaryOperator codes = events.codes(fixed.dimension());
    return index -> fixed.accepts().test(codes.applyAsInt(index));
  }
}
