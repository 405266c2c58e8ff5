package io.varve.bench.report;

import io.varve.bench.rig.Rig;
import io.varve.bench.rig.VarveClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.DoubleStream;

/** Each store's metrics and CPU time, by its name. One that does not answer is left out. */
public record StoreCounts(Map<String, Map<String, Double>> byStore) {
  static final StoreCounts NONE = new StoreCounts(Map.of());

  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final String CPU = "cpu_seconds_total";

  public static StoreCounts sample(Rig rig) {
    Map<String, Map<String, Double>> byStore = new ConcurrentHashMap<>();
    rig.cluster()
        .ifPresent(cluster ->
            cluster.nodes("store").parallelStream()
                .forEach(store -> {
                  try {
                    var counts =
                        new HashMap<>(new VarveClient(store.http(), PATIENCE).exactMetrics());
                    counts.put(CPU, Resources.cpuSecondsOf(store.pid()).orElse(0.0));
                    byStore.put(store.name(), counts);
                  } catch (RuntimeException down) {
                    byStore.remove(store.name());
                  }
                }));
    return new StoreCounts(byStore);
  }

  /** These gauges, and what the counters have gained. A restarted store counts from its start. */
  public StoreCounts since(StoreCounts earlier) {
    Map<String, Map<String, Double>> gained = new HashMap<>();
    byStore.forEach((store, now) -> {
      Map<String, Double> then = earlier.byStore.getOrDefault(store, Map.of());
      Map<String, Double> its = new HashMap<>(now);
      if (then.getOrDefault(CPU, 0.0) <= now.getOrDefault(CPU, 0.0)) {
        its.replaceAll((name, count) ->
            name.endsWith("_total") ? count - then.getOrDefault(name, 0.0) : count);
      }
      gained.put(store, its);
    });
    return new StoreCounts(gained);
  }

  CacheUse cache() {
    return new CacheUse(
        total("varve_store_results_hits_total"),
        total("varve_store_results_misses_total"),
        total("varve_store_segments_spared_total"),
        total("varve_store_segments_read_total"),
        total("varve_store_results_bytes") >> 20);
  }

  Report.Balance balance(double events) {
    String fresh = "varve_store_fresh_received_bytes_total";
    return new Report.Balance(
        byStore.size(),
        busiestOverMean(CPU),
        busiestOverMean("varve_store_cached_bytes"),
        busiestOverMean(fresh),
        total(fresh) / Math.max(1, events));
  }

  private long total(String name) {
    return (long) values(name).sum();
  }

  private double busiestOverMean(String name) {
    var all = values(name).summaryStatistics();
    return all.getSum() == 0 ? 0 : all.getMax() / all.getAverage();
  }

  private DoubleStream values(String name) {
    return byStore.values().stream().mapToDouble(counts -> counts.getOrDefault(name, 0.0));
  }
}
