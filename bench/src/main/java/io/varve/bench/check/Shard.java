package io.varve.bench.check;

import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The events with some of one dimension's values, made again. Its rows are in order of index. */
final class Shard {
  static final int COUNT = 251;

  private static final int EVENTS_PER_TASK = 1 << 21;
  private static final int ROW_BITS = 30;

  final int[] indexes;
  final long[] times;
  final int[] measures;

  /** The rows in order of time. */
  final int[] byTime;

  private final Events events;
  private final Map<Edge, long[]> zeroings = new HashMap<>();

  Shard(Events events, int[] indexes) {
    this.events = events;
    this.indexes = indexes;
    times = new long[indexes.length];
    measures = new int[indexes.length];
    Arrays.parallelSetAll(times, row -> events.time(indexes[row]));
    Arrays.parallelSetAll(measures, row -> events.measure(indexes[row]));
    long earliest = events.span(0).start();
    long[] order = new long[indexes.length];
    Arrays.setAll(order, row -> (times[row] - earliest) << ROW_BITS | row);
    Arrays.parallelSort(order);
    byTime = new int[indexes.length];
    Arrays.setAll(byTime, i -> (int) (order[i] & ((1 << ROW_BITS) - 1)));
  }

  static int of(int code) {
    return code % COUNT;
  }

  /** The indexes in each shard, of the events below {@code limit} from time {@code since} on. */
  static int[][] split(Events events, @Nullable Dimension by, int limit, long since) {
    IntUnaryOperator codes = by == null ? _ -> 0 : events.codes(by);
    List<IntArrayList[]> parts =
        IntStream.range(0, Math.ceilDiv(limit, EVENTS_PER_TASK))
            .parallel()
            .mapToObj(task -> {
              IntArrayList[] shards = new IntArrayList[COUNT];
              Arrays.setAll(shards, _ -> new IntArrayList());
              int first = task * EVENTS_PER_TASK;
              int end = first + Math.min(EVENTS_PER_TASK, limit - first);
              for (int index = first; index < end; index++) {
                if (events.time(index) >= since) {
                  shards[of(codes.applyAsInt(index))].add(index);
                }
              }
              return shards;
            })
            .toList();
    return IntStream.range(0, COUNT)
        .parallel()
        .mapToObj(shard -> join(parts.stream().map(part -> part[shard]).toList()))
        .toArray(int[][]::new);
  }

  /** The rows that backfills set to 0, each as {@code mark << 32 | row}, in ascending order. */
  synchronized long[] zeroings(Edge edge) {
    return zeroings.computeIfAbsent(edge, this::findZeroings);
  }

  private long[] findZeroings(Edge edge) {
    IntUnaryOperator flags = events.codes(events.workload().columns().flag());
    return IntStream.range(0, indexes.length)
        .filter(row -> flags.applyAsInt(indexes[row]) == 1)
        .mapToLong(row -> (long) edge.zeroedAt(indexes[row], times[row]) << 32 | row)
        .filter(zeroing -> zeroing >>> 32 != Integer.MAX_VALUE)
        .sorted()
        .toArray();
  }

  private static int[] join(List<IntArrayList> parts) {
    IntArrayList all = new IntArrayList(parts.stream().mapToInt(IntArrayList::size).sum());
    parts.forEach(all::addAll);
    return all.toIntArray();
  }
}
