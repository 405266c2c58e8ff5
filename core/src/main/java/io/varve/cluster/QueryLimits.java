package io.varve.cluster;

import io.varve.base.Clock;
import io.varve.query.exec.Limits;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** The limits of one query, which stores and routers both enforce. */
public final class QueryLimits {

  private QueryLimits() {}

  public static Limits of(
      Clock clock, Duration timeout, long maxBytes, BooleanSupplier cancelled, boolean fastPaths) {
    long deadline = clock.nanos() + timeout.toNanos();
    return new Limits(
        deadline,
        maxBytes,
        Limits.DEFAULT_MAX_GROUPS,
        Limits.DEFAULT_MAX_ROWS,
        cancelled,
        fastPaths,
        clock);
  }
}
