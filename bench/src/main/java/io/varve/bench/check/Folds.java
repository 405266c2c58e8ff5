package io.varve.bench.check;

import io.varve.bench.workload.QueryShape;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * A shard's events, added up as far as the answers of one shape allow. Rows of one series that no
 * window, bucket or backfill parts count as one <i>fold</i>. A fold starts with the rows that every
 * answer holds, and grows by a <i>step</i> for those between two marks. The memory that this takes
 * follows the answers, not the rows.
 */
final class Folds {
  /** Every row looks up its filter, and a collision costs a mispredicted branch. */
  private static final float SPARSE = 0.1f;

  private static final float HALF_FULL = 0.5f;

  /** A live row whose measure a backfill may have set to 0. */
  record Flagged(int fold, int index, long time, int measure) {}

  /** For each fold: its series, as in {@link SeriesTable}. */
  final LongArrayList codes = new LongArrayList();

  /** A time that is on the same side of every cut as its rows are, for answers that hold them. */
  final LongArrayList times = new LongArrayList();

  final LongArrayList counts = new LongArrayList();
  final LongArrayList sums = new LongArrayList();

  /** The part of the sum that is history, and that a backfill sets to 0. */
  final LongArrayList flagged = new LongArrayList();

  /** For each step, in ascending order: the index of its first row. */
  final IntArrayList stepIndexes = new IntArrayList();

  final IntArrayList stepFolds = new IntArrayList();
  final IntArrayList stepCounts = new IntArrayList();
  final LongArrayList stepSums = new LongArrayList();
  final List<Flagged> flaggedLive = new ArrayList<>();
  final QueryShape shape;
  final long groupSpace;

  private final Round round;
  private final Long2ObjectOpenHashMap<Filter> filters;
  private final IntArrayList lastSteps = new IntArrayList();

  /** The fold of each stretch and group. */
  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap(16, HALF_FULL);

  /** Where the rows of one filter have got to. They come in order of index, and mostly of time. */
  private static final class Filter {
    final Cuts cuts;

    /** The number of its first stretch among those of all filters. */
    final long first;

    /** The bulk below this index is in the folds already. */
    int carriedBelow;

    /** The first mark above the latest row, and the marks on either side of that row. */
    int mark;

    int lowMark = -1;
    int highMark;
    long earliestEnd;

    /** The latest row's stretch, and the times that go there. */
    int stretch;

    long from;
    long to;

    /** The fold that was looked up last. */
    long key = -1;

    int fold;

    Filter(Cuts cuts, long first) {
      this.cuts = cuts;
      this.first = first;
      highMark = cuts.marks[0];
      earliestEnd = cuts.earliestEnds[0];
    }

    /** Returns false if the index is past every mark. */
    boolean moveTo(int index) {
      while (index >= highMark) {
        if (mark + 1 == cuts.marks.length) {
          return false;
        }
        lowMark = highMark;
        highMark = cuts.marks[++mark];
        earliestEnd = cuts.earliestEnds[mark];
      }
      return true;
    }

    /** The stretch for a row with this time, or -1 if nothing covers it. */
    int stretchOf(long time) {
      if (time >= earliestEnd) {
        int exact = Cuts.floor(cuts.times, time);
        return exact == cuts.times.length - 1 ? -1 : exact;
      } else if (time < from || time >= to) {
        long[] coarse = cuts.coarse;
        if (time < coarse[0] || time >= coarse[coarse.length - 1]) {
          return -1;
        }
        int found = Cuts.floor(coarse, time);
        from = coarse[found];
        to = coarse[found + 1];
        stretch = cuts.stretchOfCoarse[found];
      }
      return stretch;
    }
  }

  /** Starts empty, for these filters. */
  Folds(QueryShape shape, Map<Long, Cuts> cutsOfFilter, Round round) {
    this.shape = shape;
    this.round = round;
    groupSpace = SeriesCodes.groupSpace(shape);
    filters = new Long2ObjectOpenHashMap<>(cutsOfFilter.size(), SPARSE);
    long stretches = 0;
    for (Map.Entry<Long, Cuts> entry : cutsOfFilter.entrySet()) {
      filters.put(entry.getKey().longValue(), new Filter(entry.getValue(), stretches));
      stretches += entry.getValue().times.length;
    }
    numbers.defaultReturnValue(-1);
  }

  /** Empty ones for the same filters, each with other cuts. */
  Folds withCuts(UnaryOperator<long[]> change) {
    Map<Long, Cuts> changed = new HashMap<>();
    filters.keySet().forEach(code -> changed.put(code, new Cuts(change.apply(cutsOf(code)))));
    return new Folds(shape, changed, round);
  }

  LongSet filters() {
    return filters.keySet();
  }

  long[] cutsOf(long filter) {
    return filters.get(filter).cuts.times;
  }

  /** Adds a filter's bulk, whose rows are passed over from now on. */
  void resume(long code, Carried carried) {
    Filter filter = filters.get(code);
    filter.carriedBelow = round.bulk().limit();
    for (int nth = 0; nth < carried.size(); nth++) {
      int fold = foldOf(filter, code, filter.stretchOf(carried.slot(nth)), carried.group(nth));
      counts.elements()[fold] += carried.count(nth);
      sums.elements()[fold] += carried.sum(nth);
    }
  }

  /** Adds a fold of its own, whose rows have been added up elsewhere. */
  void add(long code, long time, long count, long sum, long flaggedSum) {
    int fold = open(code, time);
    counts.set(fold, count);
    sums.set(fold, sum);
    flagged.set(fold, flaggedSum);
  }

  /** Adds rows that come after all the earlier ones. */
  void add(Block block) {
    long[] filterCodes = SeriesCodes.filters(shape, block);
    long[] groups = SeriesCodes.groups(shape, block);
    int[] flags = block.flags();
    long since = round.bulk().since;
    for (int row = 0; row < filterCodes.length; row++) {
      Filter filter = filters.get(filterCodes[row]);
      int index = block.indexes[row];
      long time = block.times[row];
      if (filter == null
          || (index < filter.carriedBelow && time >= since)
          || (block.live && !filter.moveTo(index))) {
        continue;
      }
      int stretch = filter.stretchOf(time);
      if (stretch < 0) {
        continue;
      }
      int fold = foldOf(filter, filterCodes[row], stretch, groups[row]);
      int measure = block.measures[row];
      if (filter.mark == 0) {
        counts.elements()[fold]++;
        sums.elements()[fold] += measure;
      } else {
        int step = stepOf(fold, filter.lowMark, index);
        stepCounts.elements()[step]++;
        stepSums.elements()[step] += measure;
      }
      if (flags[row] == 1) {
        if (!block.live) {
          flagged.elements()[fold] += measure;
        } else if (time < since && round.isBackfilled(time)) {
          flaggedLive.add(new Flagged(fold, index, time, measure));
        }
      }
    }
  }

  int size() {
    return codes.size();
  }

  private int foldOf(Filter filter, long code, int stretch, long group) {
    long key = (filter.first + stretch) * groupSpace + group;
    if (groupSpace > 1 || key != filter.key) {
      int fold = numbers.putIfAbsent(key, size());
      filter.key = key;
      filter.fold = fold >= 0 ? fold : open(code * groupSpace + group, filter.cuts.times[stretch]);
    }
    return filter.fold;
  }

  private int stepOf(int fold, int lowMark, int index) {
    int step = lastSteps.elements()[fold];
    if (step < 0 || stepIndexes.elements()[step] < lowMark) {
      step = stepIndexes.size();
      lastSteps.elements()[fold] = step;
      stepIndexes.add(index);
      stepFolds.add(fold);
      stepCounts.add(0);
      stepSums.add(0);
    }
    return step;
  }

  private int open(long code, long time) {
    codes.add(code);
    times.add(time);
    counts.add(0);
    sums.add(0);
    flagged.add(0);
    lastSteps.add(-1);
    return size() - 1;
  }
}
