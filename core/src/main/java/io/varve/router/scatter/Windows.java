package io.varve.router.scatter;

import io.varve.cluster.api.Timeouts;
import java.time.Duration;
import java.util.Arrays;

/**
 * Limits the legs that one key or shape has in flight to a store, once their queue has stood. A
 * late answer takes half a place, and a prompt one adds a sixteenth. Only a table that has most of
 * the store's legs, or is limited already, is blamed.
 */
final class Windows {
  private static final long LATE_NANOS = Duration.ofMillis(50).toNanos();
  private static final long KEY_LATE_NANOS = Duration.ofMillis(10).toNanos();
  private static final long STANDING_NANOS = Duration.ofMillis(500).toNanos();
  private static final int LATE_RUNS = 4;
  private static final int LEAST_LIMIT = 8;
  private static final int CROWD = 1_024;
  private static final double NONE = Double.POSITIVE_INFINITY;

  private static final class Window {
    private volatile int inFlight;
    private volatile double limit = NONE;
    private long lateSinceNanos;
    private long lateAtNanos;
    private long usedAtNanos;

    Window(long now) {
      lateAtNanos = now;
      lateSinceNanos = now;
    }

    synchronized boolean admits(long now) {
      if (now - usedAtNanos > STANDING_NANOS) {
        limit = NONE;
      }
      usedAtNanos = inFlight < limit ? usedAtNanos : now;
      return inFlight < limit;
    }

    synchronized int add(int legs) {
      return inFlight += legs;
    }

    /** Tells whether it has so many legs that the wait may be its own doing. */
    synchronized boolean leave(boolean late, long sentAt, long patienceNanos, long now) {
      boolean many = inFlight-- > LEAST_LIMIT || limit != NONE;
      if (!late) {
        limit += 1.0 / 16;
        return many;
      }
      lateSinceNanos = sentAt - lateAtNanos > 0 ? now : lateSinceNanos;
      lateAtNanos = now;
      if (limit != NONE || (many && now - lateSinceNanos > patienceNanos)) {
        limit = Math.max(LEAST_LIMIT, Math.min(limit, inFlight + 1) - 0.5);
        usedAtNanos = now;
      }
      return many;
    }
  }

  private final Window[] keys = new Window[4_096];
  private final Window[] shapes = new Window[512];
  private final Window[] tables = new Window[64];

  Windows(long now) {
    Arrays.setAll(keys, _ -> new Window(now));
    Arrays.setAll(shapes, _ -> new Window(now));
    Arrays.setAll(tables, _ -> new Window(now));
  }

  boolean admits(Flow flow, long now) {
    return of(keys, flow.key()).admits(now) && of(shapes, flow.shape()).admits(now);
  }

  void enter(Flow flow) {
    of(keys, flow.key()).add(1);
    of(shapes, flow.shape()).add(1);
    of(tables, flow.table()).add(1);
  }

  /** {@code inFlight} is of all tables. */
  void leave(Flow flow, int inFlight, long sentAt, long ranNanos, long ownLagNanos, long now) {
    boolean tablesFault = 2 * of(tables, flow.table()).add(-1) >= inFlight;
    long waited = tablesFault ? now - sentAt - ranNanos - ownLagNanos : 0;
    long patience = inFlight > CROWD ? STANDING_NANOS : Timeouts.LONG_QUEUE.toNanos();
    boolean late = waited > Math.max(LATE_NANOS, LATE_RUNS * ranNanos);
    boolean keyLate = waited > Math.max(KEY_LATE_NANOS, LATE_RUNS * ranNanos);
    boolean keysFault = of(keys, flow.key()).leave(keyLate, sentAt, patience, now);
    of(shapes, flow.shape()).leave(late && !keysFault, sentAt, patience, now);
  }

  private static Window of(Window[] windows, int hash) {
    return windows[hash & (windows.length - 1)];
  }
}
