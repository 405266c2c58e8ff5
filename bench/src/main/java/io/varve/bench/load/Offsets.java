package io.varve.bench.load;

import io.varve.bench.workload.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Finds the event at a Kafka offset. On a fresh topic, a partition's nth event has offset n. */
final class Offsets {
  /** One offset in this many is remembered, and the others are found by walking on from it. */
  private static final int STRIDE = 64;

  private final Events events;
  private final IntArrayList[] landmarks;
  private final long[] counts;
  private int next;

  Offsets(Events events) {
    this.events = events;
    this.counts = new long[events.layout().lanes()];
    this.landmarks = new IntArrayList[counts.length];
    Arrays.setAll(landmarks, _ -> new IntArrayList());
    this.next = events.layout().historyRows();
  }

  /** The index of the event that has, or will have, this offset. */
  synchronized int indexOf(int lane, long offset) {
    for (; counts[lane] <= offset; next++) {
      int its = events.lane(next);
      if (counts[its]++ % STRIDE == 0) {
        landmarks[its].add(next);
      }
    }
    int index = landmarks[lane].getInt((int) (offset / STRIDE));
    for (long left = offset % STRIDE; left > 0; ) {
      left -= events.lane(++index) == lane ? 1 : 0;
    }
    return index;
  }
}
