package io.varve.base;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** A loop whose time passes only when a test says so. */
public final class VirtualLoop implements Loop {
  public static final long START_MILLIS = 1_800_000_000_000L;

  private record Event(long nanos, long order, Runnable task) {}

  private final Queue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::order));
  private long nanos;
  private long order;

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public synchronized void schedule(Duration delay, Runnable task) {
    events.add(new Event(nanos + Math.max(0, delay.toNanos()), order++, task));
  }

  /** How many tasks have run. */
  public long steps() {
    return order - events.size();
  }

  public synchronized void run(long millis) {
    long end = nanos + millis * 1_000_000;
    while (!events.isEmpty() && events.element().nanos() <= end) {
      Event event = events.remove();
      nanos = event.nanos();
      event.task().run();
    }
    nanos = end;
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return START_MILLIS + nanos / 1_000_000;
  }
}
