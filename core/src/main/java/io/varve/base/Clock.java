package io.varve.base;

/** Time, passed in so that a simulation can own it. */
public interface Clock {
  Clock SYSTEM = SteadyClock.ofThisMachine();

  /**
   * A monotonic reading, for measuring waits and ages. It counts a suspension of the machine, so
   * never compare it with {@link System#nanoTime}.
   */
  long nanos();

  /** The calendar time. It may jump either way, so no promise may rest on it. */
  long wallMillis();
}
