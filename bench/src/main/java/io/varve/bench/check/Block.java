package io.varve.bench.check;

import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Events;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;

/** A run of events made again, column by column, so that all query shapes share that work. */
final class Block {
  final long[] times;
  final int[] measures;

  private final Events events;
  private final int[] indexes;
  private final Map<Dimension, int[]> codes = new ConcurrentHashMap<>();

  Block(Events events, int[] indexes) {
    this.events = events;
    this.indexes = indexes;
    times = new long[indexes.length];
    measures = new int[indexes.length];
    Arrays.parallelSetAll(times, row -> events.time(indexes[row]));
    Arrays.parallelSetAll(measures, row -> events.measure(indexes[row]));
  }

  int size() {
    return indexes.length;
  }

  int[] codes(Dimension dimension) {
    return codes.computeIfAbsent(dimension, this::draw);
  }

  int[] flags() {
    return codes(events.workload().columns().flag());
  }

  private int[] draw(Dimension dimension) {
    IntUnaryOperator code = events.codes(dimension);
    int[] column = new int[indexes.length];
    for (int row = 0; row < column.length; row++) {
      column[row] = code.applyAsInt(indexes[row]);
    }
    return column;
  }
}
