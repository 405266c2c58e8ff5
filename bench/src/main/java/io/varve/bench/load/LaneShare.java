package io.varve.bench.load;

import io.varve.bench.workload.Events;
import io.varve.bench.workload.Layout;

/** Every {@code of}th lane, starting at {@code first}. One thread sends each share's events. */
record LaneShare(int first, int of) {
  private static final int EVENTS_PER_THREAD = 200_000;

  /** Takes the next event of a lane. */
  interface Sink {
    void take(int lane, int index);
  }

  /** How many threads each of so many processes needs. */
  static int threads(Layout layout, int processes) {
    return Math.min(
        Math.ceilDiv(layout.lanes(), processes),
        Math.ceilDiv(layout.peakEventsPerSecond(), processes * EVENTS_PER_THREAD));
  }

  void forEach(Events events, int from, int limit, Sink sink) {
    for (int index = from; index < limit; index++) {
      int lane = events.lane(index);
      if (lane % of == first) {
        sink.take(lane, index);
      }
    }
  }
}
