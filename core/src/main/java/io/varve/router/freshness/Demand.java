package io.varve.router.freshness;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a query asks of its answer's age.
 *
 * @param untilNanos it waits no longer than this, so that it still has time to run
 */
public record Demand(
    long askedAtNanos, long untilNanos, boolean live, @Nullable Duration maxAge, String tenant) {

  public boolean accepts(Age age) {
    return maxAge == null || age.millis() <= maxAge.toMillis();
  }
}
