package io.varve.bench.load;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Nanoseconds since the first live event of a run was due. */
public final class RunClock {
  private final long zero = System.nanoTime();

  public long now() {
    return System.nanoTime() - zero;
  }

  /** Waits until then, and returns false if the thread was interrupted first. */
  public boolean sleepUntil(long time) {
    while (now() < time && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(time - now());
    }
    return !Thread.currentThread().isInterrupted();
  }

  public boolean sleep(Duration duration) {
    return sleepUntil(now() + duration.toNanos());
  }
}
