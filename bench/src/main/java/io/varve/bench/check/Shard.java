package io.varve.bench.check;

import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Layout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The events with some of one dimension's values. Its <i>rows</i> are the live ones, made again, in
 * order of index.
 */
final class Shard {
  static final int COUNT = 251;

  private static final int EVENTS_PER_TASK = 1 << 21;
  private static final int ROW_BITS = 29;
  private static final int EVENTS_PER_BLOCK = 1 << 17;

  final int[] indexes;
  final Block live;

  /** The rows in order of time. */
  final int[] byTime;

  private final Events events;
  private final List<IntArrayList> history;
  private final Map<Edge, long[]> zeroings = new HashMap<>();

  Shard(Events events, List<IntArrayList> parts) {
    this.events = events;
    int firstLive = events.layout().historyRows();
    history = parts.stream().filter(part -> part.getInt(0) < firstLive).toList();
    indexes = join(parts.subList(history.size(), parts.size()));
    live = new Block(events, indexes);
    byTime = inOrder(live.times);
  }

  /** Makes its history again, a block at a time, and adds that to the folds of each shape. */
  void foldHistory(List<Folds> folds) {
    Layout layout = events.layout();
    int repeated =
        (int)
            history.stream()
                .filter(part -> layout.repeats() && part.getInt(0) < layout.thinRows())
                .count();
    fold(history.subList(repeated, history.size()), folds);
    if (repeated > 0) {
      List<RepeatedFolds> hourly =
          folds.stream().map(its -> new RepeatedFolds(layout, its)).toList();
      fold(history.subList(0, repeated), hourly.stream().map(RepeatedFolds::ofFirstHour).toList());
      hourly.parallelStream().forEach(RepeatedFolds::addEveryHour);
    }
  }

  private void fold(List<IntArrayList> parts, List<Folds> folds) {
    IntArrayList next = new IntArrayList();
    for (int part = 0; part < parts.size(); part++) {
      next.addAll(parts.get(part));
      if (next.size() >= EVENTS_PER_BLOCK || part == parts.size() - 1) {
        Block block = new Block(events, next.toIntArray());
        folds.parallelStream().forEach(its -> its.add(block));
        next.clear();
      }
    }
  }

  /** The positions of these times, earliest first. */
  static int[] inOrder(long[] times) {
    long earliest = Arrays.stream(times).min().orElse(0);
    long[] order = new long[times.length];
    Arrays.setAll(order, row -> (times[row] - earliest) << ROW_BITS | row);
    Arrays.parallelSort(order);
    return Arrays.stream(order).mapToInt(key -> (int) (key & ((1 << ROW_BITS) - 1))).toArray();
  }

  static int of(int code) {
    return code % COUNT;
  }

  /**
   * For each wanted shard, the indexes of its events below {@code limit}, in parts. No part is
   * empty, or crosses the end of the thin rows or of history.
   */
  static List<List<IntArrayList>> split(
      Events events, @Nullable Dimension by, int limit, IntPredicate wanted) {
    IntUnaryOperator codes = by == null ? _ -> 0 : events.codes(by);
    int firstLive = events.layout().historyRows();
    int[] starts =
        IntStream.concat(
                IntStream.of(events.layout().thinRows(), firstLive, limit),
                IntStream.range(0, Math.ceilDiv(limit, EVENTS_PER_TASK))
                    .map(task -> task * EVENTS_PER_TASK))
            .distinct()
            .sorted()
            .toArray();
    List<IntArrayList[]> parts =
        IntStream.range(1, starts.length)
            .parallel()
            .mapToObj(task -> {
              IntArrayList[] shards = new IntArrayList[COUNT];
              Arrays.setAll(shards, _ -> new IntArrayList());
              for (int index = starts[task - 1]; index < starts[task]; index++) {
                int shard = of(codes.applyAsInt(index));
                if (wanted.test(shard)) {
                  shards[shard].add(index);
                }
              }
              Arrays.stream(shards).forEach(IntArrayList::trim);
              return shards;
            })
            .toList();
    return IntStream.range(0, COUNT)
        .mapToObj(shard ->
            parts.stream().map(part -> part[shard]).filter(part -> !part.isEmpty()).toList())
        .toList();
  }

  /** The rows that backfills set to 0, each as {@code mark << 32 | row}, in ascending order. */
  synchronized long[] zeroings(Edge edge) {
    return zeroings.computeIfAbsent(edge, this::findZeroings);
  }

  private long[] findZeroings(Edge edge) {
    int[] flags = live.flags();
    return IntStream.range(0, indexes.length)
        .filter(row -> flags[row] == 1)
        .mapToLong(row -> (long) edge.zeroedAt(indexes[row], live.times[row]) << 32 | row)
        .filter(zeroing -> zeroing >>> 32 != Integer.MAX_VALUE)
        .sorted()
        .toArray();
  }

  private static int[] join(List<IntArrayList> parts) {
    IntArrayList all = new IntArrayList(parts.stream().mapToInt(IntArrayList::size).sum());
    parts.forEach(all::addAll);
    return all.elements();
  }
}
