package io.varve.bench.check;

import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Events;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A run of events made again, column by column, so that all query shapes share that work. They are
 * all history or all live.
 */
final class Block {
  final int[] indexes;
  final long[] times;
  final int[] measures;
  final boolean live;

  private final Events events;
  private final Map<Dimension, int[]> codes = new ConcurrentHashMap<>();
  private final Map<List<Dimension>, long[]> numbers = new ConcurrentHashMap<>();

  Block(Events events, int[] indexes) {
    this.events = events;
    this.indexes = indexes;
    live = indexes[0] >= events.layout().historyRows();
    times = new long[indexes.length];
    measures = new int[indexes.length];
    for (int row = 0; row < indexes.length; row++) {
      times[row] = events.time(indexes[row]);
      measures[row] = events.measure(indexes[row]);
    }
  }

  int size() {
    return indexes.length;
  }

  int[] codes(Dimension dimension) {
    return codes.computeIfAbsent(dimension, this::draw);
  }

  /** Each event's codes as the digits of one number. */
  long[] numbers(List<Dimension> digits) {
    return numbers.computeIfAbsent(digits, this::combine);
  }

  int[] flags() {
    return codes(events.workload().columns().flag());
  }

  private long[] combine(List<Dimension> digits) {
    long[] combined = new long[size()];
    for (Dimension dimension : digits) {
      int[] digit = codes(dimension);
      int base = dimension.size();
      for (int row = 0; row < combined.length; row++) {
        combined[row] = combined[row] * base + digit[row];
      }
    }
    return combined;
  }

  private int[] draw(Dimension dimension) {
    int[] column = new int[indexes.length];
    events.draw(dimension, indexes, indexes.length, column);
    return column;
  }
}
