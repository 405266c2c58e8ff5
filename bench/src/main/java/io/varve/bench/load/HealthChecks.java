package io.varve.bench.load;

import io.varve.bench.rig.VarveClient;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Asks one router for its health, as a load balancer does, and says when it goes out and in. */
final class HealthChecks {
  static final Duration GAP = Duration.ofMillis(500);

  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** So many checks in a row take a router out, or put it back. */
  private static final int IN_A_ROW = 2;

  private final URI router;
  private final VarveClient client;
  private final RunClock clock;
  private final BiConsumer<URI, Boolean> setInService;
  private final List<Span> outages = new ArrayList<>();
  private boolean inService = true;
  private int against;
  private long lastGood;

  HealthChecks(URI router, RunClock clock, BiConsumer<URI, Boolean> setInService) {
    this.router = router;
    this.client = new VarveClient(router, TIMEOUT);
    this.clock = clock;
    this.setInService = setInService;
  }

  URI router() {
    return router;
  }

  void check() {
    long asked = clock.now();
    boolean healthy = isHealthy();
    against = healthy == inService ? 0 : against + 1;
    if (against == IN_A_ROW) {
      against = 0;
      turn(healthy);
    }
    lastGood = healthy ? asked : lastGood;
  }

  /** Each from the last good check until the router was put back, or {@code Long.MAX_VALUE}. */
  synchronized List<Span> outages() {
    return List.copyOf(outages);
  }

  private synchronized void turn(boolean healthy) {
    inService = healthy;
    outages.add(
        healthy
            ? new Span(outages.removeLast().start(), clock.now())
            : new Span(lastGood, Long.MAX_VALUE));
    setInService.accept(router, healthy);
  }

  private boolean isHealthy() {
    try {
      return client.send("GET", "/health", "").ok();
    } catch (UncheckedIOException e) {
      return false;
    }
  }
}
