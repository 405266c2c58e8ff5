package io.varve.bench.standby;

import io.varve.bench.rig.Processes;
import io.varve.timeline.catalog.CatalogImage;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Which commits outlive the next promotion. Each site has an incarnation of its own. */
final class Survivors {
  private final Map<Long, Long> lastKept = new ConcurrentHashMap<>();
  private volatile long copiedNanos = System.nanoTime();

  /**
   * Waits until that is known. If the follower's lag were too small, a lost backfill would count,
   * and the totals would be wrong.
   */
  boolean include(long commit) {
    long asked = System.nanoTime();
    long site = CatalogImage.incarnationsUpTo(commit);
    Processes.await(
        "the fate of commit " + commit,
        Duration.ofMinutes(15),
        () -> copiedNanos - asked > 0 || lastKept.containsKey(site));
    return commit <= lastKept.getOrDefault(site, Long.MAX_VALUE);
  }

  /** The standby has all that was acknowledged before this reading of the steady clock. */
  void copiedUpTo(long nanos) {
    copiedNanos = nanos;
  }

  /** The site that made this commit keeps none after it. */
  void endAt(long commit) {
    lastKept.put(CatalogImage.incarnationsUpTo(commit), commit);
  }

  /** The site that made this commit is the last. */
  void keepAllBeside(long commit) {
    lastKept.put(CatalogImage.incarnationsUpTo(commit), Long.MAX_VALUE);
  }
}
