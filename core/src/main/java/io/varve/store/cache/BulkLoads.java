package io.varve.store.cache;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Loads the large outputs of replaces and of slow merges, a few at a time.
 *
 * <p>All workers together make them faster than a store should take them. Fetched as they came,
 * they would use the cores that scans need, and hold up the merges that keep the tail short.
 */
public final class BulkLoads {
  /** Fetching a smaller file is mostly waiting, so many may overlap. */
  static final int LARGE_BYTES = 1 << 20;

  private final SegmentCache cache;
  private final ConcurrencyLimit turns;
  private final Map<CachedSegment, CompletableFuture<Void>> queued = new ConcurrentHashMap<>();

  public BulkLoads(SegmentCache cache, int atOnce, Executor starter) {
    this.cache = cache;
    turns = new ConcurrencyLimit(atOnce, starter);
  }

  public static boolean isLarge(CachedSegment entry) {
    return entry.file.length() >= LARGE_BYTES;
  }

  /** Loads a held segment without waiting to hear how that went. */
  public void preload(CachedSegment entry) {
    if (!isLarge(entry)) {
      cache.preload(entry);
    } else {
      var _ = load(entry);
    }
  }

  /** The same, even if other pages must make way. */
  public void preloadAnyway(CachedSegment entry) {
    entry.expected = true;
    var _ = load(entry);
  }

  /** Ends when a held segment has had its turn. If that failed, a query tries again and reports. */
  public CompletableFuture<?> load(CachedSegment entry) {
    if (!isLarge(entry)) {
      return cache.load(entry);
    }
    CompletableFuture<Void> over = new CompletableFuture<>();
    CompletableFuture<Void> earlier = queued.putIfAbsent(entry, over);
    if (earlier != null) {
      return earlier;
    }
    var _ =
        turns
            .pass(1, () -> loadIfWanted(entry))
            .whenComplete((_, _) -> {
              queued.remove(entry);
              over.complete(null);
            });
    return over;
  }

  private CompletableFuture<Boolean> loadIfWanted(CachedSegment entry) {
    return (entry.expected && entry.holders > 0 && cache.isLikely(entry))
            || cache.worthLoading(entry)
        ? cache.load(entry).thenApply(_ -> true)
        : CompletableFuture.completedFuture(false);
  }
}
