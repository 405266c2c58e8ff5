package io.varve.store.layout;

import io.varve.store.cache.CachedSegment;
import io.varve.store.image.HeldFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Guesses which files will stay long enough for a summary of them to pay: those that have stayed a
 * while, and those that came together as much of their bucket. Merges take the small and the young.
 * For one thread.
 */
final class SettledFiles {
  static final Duration AGE = Duration.ofMinutes(1);

  private static final int MIN_SHARE = 4;

  private Map<CachedSegment, Long> settlesAt = Map.of();
  private Map<CachedSegment, Long> next = new HashMap<>();

  /** The settled ones among all of a bucket's files. */
  List<HeldFile> of(List<HeldFile> bucket, long now) {
    long rows = 0;
    long newRows = 0;
    for (HeldFile file : bucket) {
      rows += file.rows();
      newRows += settlesAt.containsKey(file.copy()) ? 0 : file.rows();
    }
    long newSettleAt = newRows * MIN_SHARE >= rows ? now : now + AGE.toNanos();
    List<HeldFile> settled = new ArrayList<>();
    for (HeldFile file : bucket) {
      long at = settlesAt.getOrDefault(file.copy(), newSettleAt);
      next.put(file.copy(), at);
      if (now - at >= 0) {
        settled.add(file);
      }
    }
    return settled;
  }

  /** Forgets the files that were not asked about since the last call. */
  void endRound() {
    settlesAt = next;
    next = new HashMap<>();
  }
}
