package io.varve.bench.check;

import io.varve.bench.workload.Query;
import io.varve.bench.workload.QueryShape;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A shard's rows laid out for one query shape. A <i>series</i> is the rows that agree on all of the
 * shape's filter and group values. Folds of history and live rows are placed by series and then by
 * time, so that each cell of any answer is one range of places.
 */
final class SeriesTable {
  final Folds folds;

  /** Each fold's place. */
  final int[] foldPlaces;

  /** Each live row's place, or -1 if no query can count it. */
  final int[] places;

  /** Each series' filter and group values as the digits of one number, in ascending order. */
  private final long[] codes;

  private final int[] starts;
  private final long[] totals;
  private final long[] times;
  private final long groupSpace;

  SeriesTable(Shard shard, Folds folds, QueryShape shape, List<Answer> answers) {
    this.folds = folds;
    groupSpace = SeriesCodes.groupSpace(shape);
    long[] codeOfRow = codesOfRows(shard.live, shape, answers);

    Long2IntOpenHashMap sizes = new Long2IntOpenHashMap();
    LongStream.concat(folds.codes.longStream(), Arrays.stream(codeOfRow))
        .filter(code -> code >= 0)
        .forEach(code -> sizes.addTo(code, 1));
    codes = sizes.keySet().toLongArray();
    Arrays.sort(codes);
    starts = new int[codes.length + 1];
    for (int series = 0; series < codes.length; series++) {
      starts[series + 1] = starts[series] + sizes.put(codes[series], series);
    }
    foldPlaces = new int[folds.size()];
    places = new int[codeOfRow.length];
    totals = new long[codes.length];
    times = new long[starts[codes.length]];
    Arrays.fill(places, -1);
    placeInOrderOfTime(shard, codeOfRow, sizes);
  }

  private void placeInOrderOfTime(Shard shard, long[] codeOfRow, Long2IntOpenHashMap seriesOfCode) {
    int[] next = starts.clone();
    int[] foldsByTime = Shard.inOrder(folds.times.toLongArray());
    int rows = 0;
    for (int nth = 0; nth <= foldsByTime.length; nth++) {
      long until =
          nth < foldsByTime.length ? folds.times.getLong(foldsByTime[nth]) : Long.MAX_VALUE;
      for (; rows < places.length && shard.live.times[shard.byTime[rows]] < until; rows++) {
        int row = shard.byTime[rows];
        if (codeOfRow[row] >= 0) {
          places[row] =
              put(
                  next,
                  seriesOfCode.get(codeOfRow[row]),
                  shard.live.times[row],
                  shard.live.measures[row]);
        }
      }
      if (nth < foldsByTime.length) {
        int fold = foldsByTime[nth];
        foldPlaces[fold] =
            put(next, seriesOfCode.get(folds.codes.getLong(fold)), until, folds.sums.getLong(fold));
      }
    }
  }

  private int put(int[] next, int series, long time, long sum) {
    times[next[series]] = time;
    totals[series] += sum;
    return next[series]++;
  }

  int rows() {
    return times.length;
  }

  /** The first series that a query's filter matches. */
  int first(Query query) {
    return atOrAfter(SeriesCodes.filter(query) * groupSpace);
  }

  /** The series after the last that a query's filter matches. */
  int end(Query query) {
    return atOrAfter((SeriesCodes.filter(query) + 1) * groupSpace);
  }

  /** The series of a query's group, or a negative number if it has no rows. */
  int find(Query query, long group) {
    return Arrays.binarySearch(codes, SeriesCodes.filter(query) * groupSpace + group);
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

  private long[] codesOfRows(Block live, QueryShape shape, List<Answer> answers) {
    LongOpenHashSet asked = new LongOpenHashSet();
    answers.forEach(answer -> asked.add(SeriesCodes.filter(answer.query())));
    long since = answers.stream().mapToLong(answer -> answer.query().from()).min().orElseThrow();
    long[] filters = SeriesCodes.filters(shape, live);
    long[] codeOfRow = SeriesCodes.groups(shape, live);
    Arrays.setAll(
        codeOfRow,
        row ->
            live.times[row] >= since && asked.contains(filters[row])
                ? filters[row] * groupSpace + codeOfRow[row]
                : -1);
    return codeOfRow;
  }
}
