package io.varve.bench.report;

import io.varve.bench.rig.VarveClient;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the stores' result caches did.
 *
 * @param segmentsSpared the segments that hits stood for
 * @param segmentsRead those that were read all the same
 */
public record CacheUse(long hits, long misses, long segmentsSpared, long segmentsRead, long mib) {
  public static final CacheUse NONE = new CacheUse(0, 0, 0, 0, 0);

  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** Each store's counts since it started. One that does not answer is left out. */
  public static Map<URI, CacheUse> sample(List<URI> stores) {
    Map<URI, CacheUse> uses = new HashMap<>();
    for (URI store : stores) {
      try {
        Map<String, Long> metrics = new VarveClient(store, PATIENCE).metrics();
        uses.put(
            store,
            new CacheUse(
                metrics.getOrDefault("varve_store_results_hits_total", 0L),
                metrics.getOrDefault("varve_store_results_misses_total", 0L),
                metrics.getOrDefault("varve_store_segments_spared_total", 0L),
                metrics.getOrDefault("varve_store_segments_read_total", 0L),
                metrics.getOrDefault("varve_store_results_bytes", 0L) >> 20));
      } catch (RuntimeException down) {
        uses.remove(store);
      }
    }
    return uses;
  }

  /** The total between two samples. A store that restarted between them counts from its start. */
  public static CacheUse between(Map<URI, CacheUse> before, Map<URI, CacheUse> after) {
    CacheUse total = NONE;
    for (Map.Entry<URI, CacheUse> store : after.entrySet()) {
      CacheUse now = store.getValue();
      CacheUse earlier = before.getOrDefault(store.getKey(), NONE);
      CacheUse then = earlier.segmentsRead > now.segmentsRead ? NONE : earlier;
      total =
          new CacheUse(
              total.hits + now.hits - then.hits,
              total.misses + now.misses - then.misses,
              total.segmentsSpared + now.segmentsSpared - then.segmentsSpared,
              total.segmentsRead + now.segmentsRead - then.segmentsRead,
              total.mib + now.mib);
    }
    return total;
  }

  double hitPercent() {
    return 100.0 * hits / Math.max(1, hits + misses);
  }

  double sparedPercent() {
    return 100.0 * segmentsSpared / Math.max(1, segmentsSpared + segmentsRead);
  }
}
