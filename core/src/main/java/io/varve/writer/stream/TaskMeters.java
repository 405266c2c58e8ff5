package io.varve.writer.stream;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.varve.timeline.Task;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** One task's metrics. Counters belong to its stream and outlive it, but gauges end with it. */
public final class TaskMeters {
  private final MeterRegistry registry;
  private final Counter rows;
  private final Counter rejected;
  private final Counter held;
  private final Counter throttled;
  private final Timer commitTime;
  private final AtomicLong lag = new AtomicLong();
  private final AtomicLong uncommittedBytes = new AtomicLong();
  private final List<Gauge> gauges;
  private long throttledMillis;

  TaskMeters(MeterRegistry registry, String table, Task task) {
    this.registry = registry;
    Tags stream = Tags.of("table", table, "stream", task.stream());
    rows = registry.counter("varve.stream.rows", stream);
    rejected = registry.counter("varve.stream.rejected.rows", stream);
    held = registry.counter("varve.stream.held.seconds", stream);
    throttled = registry.counter("varve.stream.throttled.seconds", stream);
    commitTime = timer("varve.stream.commit", stream, registry);
    Tags own = stream.and("task", Long.toString(task.id()));
    gauges =
        List.of(
            Gauge.builder("varve.stream.lag.records", lag::get).tags(own).register(registry),
            Gauge.builder("varve.stream.uncommitted.bytes", uncommittedBytes::get)
                .tags(own)
                .register(registry));
  }

  public static Timer timer(String name, Tags tags, MeterRegistry registry) {
    return Timer.builder(name)
        .tags(tags)
        .serviceLevelObjectives(
            Duration.ofMillis(10),
            Duration.ofMillis(30),
            Duration.ofMillis(100),
            Duration.ofMillis(300),
            Duration.ofSeconds(1),
            Duration.ofSeconds(5))
        .register(registry);
  }

  void committed(Generation generation, Duration sinceCut) {
    rows.increment((double) generation.rows());
    rejected.increment(generation.rejected());
    commitTime.record(sinceCut);
  }

  void heldForStores(Duration time) {
    held.increment(time.toMillis() / 1_000.0);
  }

  void setThrottled(Duration total) {
    throttled.increment((total.toMillis() - throttledMillis) / 1_000.0);
    throttledMillis = total.toMillis();
  }

  void setLag(long records) {
    lag.set(records);
  }

  void setUncommittedBytes(long bytes) {
    uncommittedBytes.set(bytes);
  }

  void close() {
    gauges.forEach(registry::remove);
  }
}
