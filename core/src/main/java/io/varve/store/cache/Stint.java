package io.varve.store.cache;

import io.varve.base.Clock;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Bounds how long a scan keeps a thread that others are waiting for. Work is cut into pieces by
 * rows, but a row may cost a thousand times the usual, and a piece cannot be suspended. So a scan
 * that overruns its stint is dropped, and starts again on threads where it is in nobody's way.
 */
public final class Stint {
  /** For the start of a scan, on a thread that also serves connections. */
  public static final Duration FIRST = Duration.ofMillis(5);

  /** For each later slice. */
  public static final Duration LATER = Duration.ofMillis(250);

  public static final Duration ENDLESS = Duration.ofDays(365);

  private static final ThreadLocal<Stint> CURRENT = new ThreadLocal<>();

  /** Ends a scan from within. */
  public static final class Overrun extends RuntimeException {
    public final Duration length;

    private Overrun(Duration length) {
      super(null, null, false, false);
      this.length = length;
    }
  }

  private final Clock clock;
  private final Duration length;
  private final long endNanos;

  private Stint(Clock clock, Duration length) {
    this.clock = clock;
    this.length = length;
    this.endNanos = clock.nanos() + length.toNanos();
  }

  /** Does some work on this thread, in which {@link #check} throws once the time is up. */
  public static <T> T run(Clock clock, Duration length, Supplier<T> work) {
    Stint outer = CURRENT.get();
    CURRENT.set(new Stint(clock, length));
    try {
      return work.get();
    } finally {
      CURRENT.set(outer);
    }
  }

  /** Sends a scan that is about to wait for object storage to the threads that may. */
  static void beforeBlocking() {
    Stint stint = CURRENT.get();
    if (stint != null && !stint.length.equals(ENDLESS)) {
      throw new Overrun(stint.length);
    }
  }

  public static void check() {
    Stint stint = CURRENT.get();
    if (stint != null && stint.clock.nanos() - stint.endNanos > 0) {
      throw new Overrun(stint.length);
    }
  }
}
