package io.varve.store.scan;

import io.varve.base.Clock;
import io.varve.query.exec.Scan;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a slow scan begin again once a new plan would be much less work than the rest of its own.
 * Scans queue up just when layouts and cached results are missing, and those come while they wait.
 * Safe for many threads. See journal/planning-again.md.
 */
final class Replanning {
  /** Ends a scan that is to begin again. */
  static final class Outdated extends RuntimeException {
    Outdated() {
      super(null, null, false, false);
    }
  }

  private static final long LEAST_GAP_NANOS = Duration.ofMillis(25).toNanos();

  /** Plans take at most one part in so many of a scan's time. */
  private static final int GAP_IN_PLANS = 32;

  /** Less is soon done, and the estimates leave out as much. */
  private static final long LEAST_LEFT_NANOS = Duration.ofMillis(1).toNanos();

  private final Clock clock;
  private final Pieces planned;
  private final Supplier<Scan> scans;
  private final Function<Scan, Pieces> plan;
  private final AtomicBoolean planning = new AtomicBoolean();
  private volatile long dueAtNanos;
  private @Nullable Scan estimator;

  /** {@code plan} plans the same request again, with one of {@code scans} to estimate. */
  Replanning(Clock clock, Pieces planned, Supplier<Scan> scans, Function<Scan, Pieces> plan) {
    this.clock = clock;
    this.planned = planned;
    this.scans = scans;
    this.plan = plan;
    dueAtNanos = clock.nanos() + LEAST_GAP_NANOS;
  }

  /** For between a scan's slices. Each new start halves its work, so there are few. */
  void check() {
    long start = clock.nanos();
    if (start - dueAtNanos < 0 || !planning.compareAndSet(false, true)) {
      return;
    }
    long left = planned.nanosLeft();
    if (left < LEAST_LEFT_NANOS || planned.metParts()) {
      return; // It is never checked again.
    }
    estimator = estimator == null ? scans.get() : estimator;
    Pieces anew = plan.apply(estimator);
    if (!anew.metParts() && anew.expectedNanos() < left / 2) {
      throw new Outdated();
    }
    long end = clock.nanos();
    dueAtNanos = end + Math.max(LEAST_GAP_NANOS, GAP_IN_PLANS * (end - start));
    planning.set(false);
  }
}
