package io.varve.bench.check;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The {@link Bulk} of one filter, added up by group and slot. It only saves time: a filter that has
 * none gets its events made again.
 */
final class Carried {
  private static final int FIELDS = 4;

  /** Sums of fewer rows than this on average are not worth their memory, unless they are few. */
  private static final int LEAST_ROWS = 8;

  private static final int FEW_SUMS = 64;

  /** With its place in a map. */
  private static final int EMPTY_BYTES = 128;

  private final long[] values;

  private Carried(long[] values) {
    this.values = values;
  }

  /** What the next round starts from, by filter. It takes its bytes from {@code room}. */
  static Map<Long, Carried> of(SeriesTable table, Round round, AtomicLong room) {
    Folds folds = table.folds;
    long[] counts = folds.counts.toLongArray();
    long[] sums = folds.sums.toLongArray();
    for (int step = 0;
        step < folds.stepIndexes.size() && folds.stepIndexes.getInt(step) < round.nextLimit();
        step++) {
      counts[folds.stepFolds.getInt(step)] += folds.stepCounts.getInt(step);
      sums[folds.stepFolds.getInt(step)] += folds.stepSums.getLong(step);
    }
    long since = round.bulk().since;
    long slotMillis = Cuts.slotMillis(folds.shape);
    Map<Long, Carried> all = new HashMap<>();
    LongArrayList values = new LongArrayList();
    for (long filter : folds.filters().toLongArray()) {
      values.clear();
      long rows = 0;
      for (int series = table.first(filter), end = table.first(filter + 1);
          series < end;
          series++) {
        long lastSlot = -1;
        for (int place = table.place(series, since); place < table.end(series); place++) {
          int fold = table.foldAt(place);
          long time = folds.times.getLong(fold);
          long slot = Math.max(since, time - time % slotMillis);
          if (counts[fold] > 0) {
            if (slot != lastSlot) {
              values.add(table.group(series));
              values.add(slot);
              values.size(values.size() + 2);
              lastSlot = slot;
            }
            values.elements()[values.size() - 2] += counts[fold];
            values.elements()[values.size() - 1] += sums[fold];
            rows += counts[fold];
          }
        }
      }
      long size = values.size() / FIELDS;
      long bytes = EMPTY_BYTES + (long) Long.BYTES * values.size();
      if ((size <= FEW_SUMS || rows >= LEAST_ROWS * size) && room.get() >= bytes) {
        room.addAndGet(-bytes);
        all.put(filter, new Carried(values.toLongArray()));
      }
    }
    return all;
  }

  long bytes() {
    return EMPTY_BYTES + (long) Long.BYTES * values.length;
  }

  int size() {
    return values.length / FIELDS;
  }

  long group(int nth) {
    return values[FIELDS * nth];
  }

  /** The earliest time that its rows can have. */
  long slot(int nth) {
    return values[FIELDS * nth + 1];
  }

  long count(int nth) {
    return values[FIELDS * nth + 2];
  }

  long sum(int nth) {
    return values[FIELDS * nth + 3];
  }
}
