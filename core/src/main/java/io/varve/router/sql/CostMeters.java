package io.varve.router.sql;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The {@link QueryCosts} as metrics, by tenant and tables. Clients choose shapes, so not by those.
 */
final class CostMeters {
  /** Further pairs count under their tenant alone. */
  static final int MAX_PAIRS = 1000;

  private static final double NANOS_IN_SECOND = 1e9;

  private record Pair(String tenant, String tables) {}

  private record Meters(
      Counter queries, Counter seconds, Counter planning, Counter stores, Counter rows) {}

  private final MeterRegistry registry;
  private final Map<Pair, Meters> meters = new ConcurrentHashMap<>();

  CostMeters(MeterRegistry registry) {
    this.registry = registry;
  }

  void add(QueryCosts.Key key, QueryCosts.Cost cost) {
    Meters own = meters.get(new Pair(key.tenant(), key.tables()));
    if (own == null) {
      String tables = meters.size() < MAX_PAIRS ? key.tables() : "";
      own = meters.computeIfAbsent(new Pair(key.tenant(), tables), this::register);
    }
    own.queries.increment((double) cost.queries());
    own.seconds.increment((double) cost.time().total() / NANOS_IN_SECOND);
    own.planning.increment((double) cost.time().planning() / NANOS_IN_SECOND);
    own.stores.increment((double) cost.time().stores() / NANOS_IN_SECOND);
    own.rows.increment((double) cost.rowsRead());
  }

  private Meters register(Pair pair) {
    String[] tags = {"tenant", pair.tenant, "table", pair.tables};
    return new Meters(
        registry.counter("varve.query.cost.queries", tags),
        registry.counter("varve.query.cost.seconds", tags),
        registry.counter("varve.query.cost.planning.seconds", tags),
        registry.counter("varve.query.cost.stores.seconds", tags),
        registry.counter("varve.query.cost.rows", tags));
  }
}
