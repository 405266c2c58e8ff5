package io.varve.base;

/** Time, passed in so that a simulation can own it. */
public interface Clock {
  Clock SYSTEM =
      new Clock() {
        @Override
        public long nanos() {
          return System.nanoTime();
        }

        @Override
        public long wallMillis() {
          return System.currentTimeMillis();
        }
      };

  /** A monotonic reading, for measuring waits. */
  long nanos();

  /** The calendar time. It may jump either way, so no promise may rest on it. */
  long wallMillis();
}
