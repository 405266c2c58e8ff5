package io.varve.cluster;

import io.varve.base.Interval;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;

/** Placement by time: a row's slot is its hour, modulo the number of slots. */
public final class HourSlots {
  private static final long HOUR = Granularity.HOUR.millis();

  private HourSlots() {}

  public static int of(long time) {
    return Math.floorMod(Math.floorDiv(time, HOUR), Slots.COUNT);
  }

  /** The slots of the hours that a window touches. */
  public static long of(Interval window) {
    if (window.start() >= window.end()) {
      return 0;
    }
    long hours = Math.floorDiv(window.end() - 1, HOUR) - Math.floorDiv(window.start(), HOUR) + 1;
    return hours >= Slots.COUNT
        ? Slots.ALL
        : Long.rotateLeft((1L << hours) - 1, of(window.start()));
  }
}
