package io.varve.bench.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Over time, the index below which every event is known to have reached some stage. */
public final class Watermark {
  private final LongArrayList times = new LongArrayList();
  private final IntArrayList indexes = new IntArrayList();

  Watermark(int initial) {
    times.add(Long.MIN_VALUE);
    indexes.add(initial);
  }

  /** Records an observation. One that is no advance is ignored. */
  public synchronized void advance(long time, int index) {
    if (index > indexes.topInt()) {
      times.add(Math.max(time, times.topLong() + 1));
      indexes.add(index);
    }
  }

  public synchronized int at(long time) {
    int found = Arrays.binarySearch(times.elements(), 0, times.size(), time);
    return indexes.getInt(found >= 0 ? found : -found - 2);
  }

  /** How far it moved between two times. */
  public int during(long start, long end) {
    return at(end) - at(start);
  }

  public synchronized int latest() {
    return indexes.topInt();
  }

  /** When the event with this index was first seen below the mark, or {@code Long.MAX_VALUE}. */
  public synchronized long passed(int index) {
    int found = Arrays.binarySearch(indexes.elements(), 0, indexes.size(), index + 1);
    int at = found >= 0 ? found : -found - 1;
    return at < times.size() ? times.getLong(at) : Long.MAX_VALUE;
  }
}
