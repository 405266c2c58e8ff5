package io.varve.router.sql;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.router.scatter.Refusal;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a router reports about its queries. */
final class QueryMetrics {
  private static final Logger LOG = LoggerFactory.getLogger(QueryMetrics.class);
  private static final Duration[] BUCKETS =
      LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 1_000, 5_000, 30_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final MeterRegistry registry;
  private final Map<String, OfTable> tables = new ConcurrentHashMap<>();
  private final OfTable ofNoTable;
  private final Map<Refusal, Counter> refusals = new EnumMap<>(Refusal.class);
  private final Counter refusedForMemory;

  private record OfTable(
      String name,
      Timer latency,
      Counter stale,
      Counter partial,
      Counter lagging,
      Map<ErrorCode, Counter> failures) {}

  /** One request, from its arrival. */
  final class Sample {
    final long startNanos = Clock.SYSTEM.nanos();
    private volatile OfTable table = ofNoTable;

    /** Only for a table that exists, so that clients cannot make up labels. */
    void reads(String name) {
      table = tables.computeIfAbsent(name, QueryMetrics.this::register);
    }

    void answered(SqlResult result) {
      table.latency.record(Clock.SYSTEM.nanos() - startNanos, TimeUnit.NANOSECONDS);
      if (result.stale()) {
        table.stale.increment();
      }
      if (result.partial()) {
        table.partial.increment();
      }
      if (result.lagging()) {
        table.lagging.increment();
      }
    }

    void failed(VarveException failure) {
      table.latency.record(Clock.SYSTEM.nanos() - startNanos, TimeUnit.NANOSECONDS);
      table
          .failures
          .computeIfAbsent(
              failure.code(),
              code ->
                  registry.counter(
                      "varve.query.failures", "code", code.name(), "table", table.name))
          .increment();
      if (failure.code() == ErrorCode.OVERLOADED) {
        refused(Refusal.of(failure));
      } else if (failure.code() == ErrorCode.INTERNAL) {
        LOG.error("A query failed because of a bug; please report it with this trace", failure);
      }
    }
  }

  QueryMetrics(MeterRegistry registry, SqlService service) {
    this.registry = registry;
    ofNoTable = register("");
    // An alert on a counter's rate needs it to exist before the first refusal.
    for (Refusal cause : Refusal.values()) {
      refusals.put(cause, refusals(cause.name().toLowerCase(Locale.ROOT)));
    }
    refusedForMemory = refusals("memory");
    countPlans("hit", service.planHits);
    countPlans("miss", service.planMisses);
  }

  private Counter refusals(String cause) {
    return registry.counter("varve.query.refusals", "cause", cause);
  }

  private void countPlans(String outcome, LongAdder count) {
    FunctionCounter.builder("varve.query.plans", count, LongAdder::doubleValue)
        .tag("cache", outcome)
        .register(registry);
  }

  Sample start() {
    return new Sample();
  }

  private OfTable register(String table) {
    return new OfTable(
        table,
        Timer.builder("varve.query")
            .description("From a query's request to its response, failures included")
            .tag("table", table)
            .serviceLevelObjectives(BUCKETS)
            .register(registry),
        registry.counter("varve.query.marked", "mark", "stale", "table", table),
        registry.counter("varve.query.marked", "mark", "partial", "table", table),
        registry.counter("varve.query.marked", "mark", "lagging", "table", table),
        new ConcurrentHashMap<>());
  }

  /** Any refusal that is not the router's own is for lack of memory, here or in a store. */
  void refused(@Nullable Refusal cause) {
    (cause == null ? refusedForMemory : requireNonNull(refusals.get(cause))).increment();
  }
}
