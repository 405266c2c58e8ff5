package io.varve.bench.check;

import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Query;
import io.varve.bench.workload.QueryShape;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/**
 * A shard's rows laid out for one query shape. A <i>series</i> is the rows that agree on all of the
 * shape's filter and group values. Rows are placed by series and then by time, so that each cell of
 * any answer is one range of places.
 */
final class SeriesTable {
  /** Each row's place, or -1 if no query can count it. */
  final int[] places;

  /** Each series' filter and group values as the digits of one number, in ascending order. */
  private final long[] codes;

  private final int[] starts;
  private final long[] totals;
  private final long[] times;
  private final long groupSpace;

  SeriesTable(Events events, Shard shard, QueryShape shape, List<Answer> answers) {
    groupSpace = space(shape.groups());
    long[] codeOfRow = codesOfRows(events, shard, shape, answers);
    Long2IntOpenHashMap sizes = new Long2IntOpenHashMap();
    Arrays.stream(codeOfRow).filter(code -> code >= 0).forEach(code -> sizes.addTo(code, 1));
    codes = sizes.keySet().toLongArray();
    Arrays.sort(codes);
    starts = new int[codes.length + 1];
    for (int series = 0; series < codes.length; series++) {
      starts[series + 1] = starts[series] + sizes.put(codes[series], series);
    }
    places = new int[codeOfRow.length];
    totals = new long[codes.length];
    times = new long[starts[codes.length]];
    int[] next = starts.clone();
    Arrays.fill(places, -1);
    for (int row : shard.byTime) {
      if (codeOfRow[row] >= 0) {
        int series = sizes.get(codeOfRow[row]);
        places[row] = next[series]++;
        times[places[row]] = shard.times[row];
        totals[series] += shard.measures[row];
      }
    }
  }

  /** How many combinations of values these dimensions have. */
  static long space(List<Dimension> dimensions) {
    return dimensions.stream().mapToLong(Dimension::size).reduce(1, Math::multiplyExact);
  }

  int rows() {
    return times.length;
  }

  /** The first series that a query's filter matches. */
  int first(Query query) {
    return atOrAfter(filterCode(query) * groupSpace);
  }

  /** The series after the last that a query's filter matches. */
  int end(Query query) {
    return atOrAfter((filterCode(query) + 1) * groupSpace);
  }

  /** The series of a query's group, or a negative number if it has no rows. */
  int find(Query query, long group) {
    return Arrays.binarySearch(codes, filterCode(query) * groupSpace + group);
  }

  long group(int series) {
    return codes[series] % groupSpace;
  }

  /** The sum of a whole series, which no cell of it can exceed. */
  long total(int series) {
    return totals[series];
  }

  /** The place of a series' first row at or after this time. */
  int place(int series, long time) {
    int low = starts[series];
    int high = starts[series + 1];
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (times[middle] < time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int atOrAfter(long code) {
    int found = Arrays.binarySearch(codes, code);
    return found >= 0 ? found : -found - 1;
  }

  private long[] codesOfRows(Events events, Shard shard, QueryShape shape, List<Answer> answers) {
    LongOpenHashSet asked = new LongOpenHashSet();
    answers.forEach(answer -> asked.add(filterCode(answer.query())));
    long since = answers.stream().mapToLong(answer -> answer.query().from()).min().orElseThrow();
    IntToLongFunction filters = combined(events, shape.drawn());
    IntToLongFunction groups = combined(events, shape.groups());
    IntPredicate meetsFixed = meets(events, shape);
    long[] codeOfRow = new long[shard.indexes.length];
    Arrays.setAll(
        codeOfRow,
        row -> {
          int index = shard.indexes[row];
          if (shard.times[row] < since || !meetsFixed.test(index)) {
            return -1;
          }
          long filter = filters.applyAsLong(index);
          return asked.contains(filter) ? filter * groupSpace + groups.applyAsLong(index) : -1;
        });
    return codeOfRow;
  }

  private static IntPredicate meets(Events events, QueryShape shape) {
    QueryShape.Condition fixed = shape.fixed();
    if (fixed == null) {
      return _ -> true;
    }
    IntUnaryOperator codes = events.codes(fixed.dimension());
    return index -> fixed.accepts().test(codes.applyAsInt(index));
  }

  private static IntToLongFunction combined(Events events, List<Dimension> dimensions) {
    IntUnaryOperator[] digits =
        dimensions.stream().map(events::codes).toArray(IntUnaryOperator[]::new);
    int[] sizes = dimensions.stream().mapToInt(Dimension::size).toArray();
    return index -> {
      long code = 0;
      for (int i = 0; i < digits.length; i++) {
        code = code * sizes[i] + digits[i].applyAsInt(index);
      }
      return code;
    };
  }

  private static long filterCode(Query query) {
    long code = 0;
    for (int i = 0; i < query.values().length; i++) {
      code = code * query.shape().drawn().get(i).size() + query.values()[i];
    }
    return code;
  }
}
