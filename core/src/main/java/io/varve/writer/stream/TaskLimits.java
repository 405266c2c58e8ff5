package io.varve.writer.stream;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * How often a task commits, and how much it may hold.
 *
 * @param pollHold how long a live poll waits for news
 * @param commitSpread the first part of each period, in which every task has its own moment
 * @param memoryBytes the bound on its rows, which shrinks as its process gets more tasks
 */
public record TaskLimits(
    Duration pollHold, Duration commitPeriod, Duration commitSpread, LongSupplier memoryBytes) {
  /** No task holds more, so that all it holds fits in one reply to a store. */
  static final long MAX_MEMORY_BYTES = 64 << 20;
}
