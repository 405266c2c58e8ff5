package io.varve.bench.report;

/**
 * What the stores' result caches did.
 *
 * @param segmentsSpared the segments that hits stood for
 * @param segmentsRead those that were read all the same
 */
public record CacheUse(long hits, long misses, long segmentsSpared, long segmentsRead, long mib) {
  public static final CacheUse NONE = new CacheUse(0, 0, 0, 0, 0);

  double hitPercent() {
    return 100.0 * hits / Math.max(1, hits + misses);
  }

  double sparedPercent() {
    return 100.0 * segmentsSpared / Math.max(1, segmentsSpared + segmentsRead);
  }
}
