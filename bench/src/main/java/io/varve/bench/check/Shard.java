package io.varve.bench.check;

import io.varve.bench.workload.Events;
import io.varve.bench.workload.Layout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The events that a round needs of some of one dimension's values.
 *
 * @param parts their indexes in ascending order. No part is empty, or crosses the end of the thin
 *     rows or of history
 */
record Shard(Events events, List<IntArrayList> parts) {
  static final int COUNT = 251;

  /** So few that the columns of a block stay in the processor's cache. */
  private static final int EVENTS_PER_BLOCK = 1 << 14;

  static int of(int code) {
    return code % COUNT;
  }

  /** Makes its events again, a block at a time, and adds them to the folds of each shape. */
  void fold(List<Folds> folds) {
    Layout layout = events.layout();
    int repeated = layout.repeats() ? layout.thinRows() : 0;
    fold(first -> first >= repeated && first < layout.historyRows(), folds);
    fold(first -> first >= layout.historyRows(), folds);
    if (layout.repeats()) {
      List<RepeatedFolds> hourly =
          folds.stream().map(its -> new RepeatedFolds(layout, its)).toList();
      fold(first -> first < repeated, hourly.stream().map(RepeatedFolds::ofFirstHour).toList());
      hourly.parallelStream().forEach(RepeatedFolds::addEveryHour);
    }
  }

  private void fold(IntPredicate firstIndexes, List<Folds> folds) {
    IntArrayList next = new IntArrayList();
    for (IntArrayList part : parts) {
      if (firstIndexes.test(part.getInt(0))) {
        for (int from = 0; from < part.size(); from += EVENTS_PER_BLOCK) {
          next.addElements(
              next.size(), part.elements(), from, Math.min(EVENTS_PER_BLOCK, part.size() - from));
          if (next.size() >= EVENTS_PER_BLOCK) {
            flush(next, folds);
          }
        }
      }
    }
    flush(next, folds);
  }

  private void flush(IntArrayList indexes, List<Folds> folds) {
    if (!indexes.isEmpty()) {
      Block block = new Block(events, indexes.toIntArray());
      folds.parallelStream().forEach(its -> its.add(block));
      indexes.clear();
    }
  }
}
