package io.varve.cli.node;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import javax.management.NotificationEmitter;

/**
 * Collects the Serial collector's old generation once it has grown well past what is live. Left
 * alone, that collector grows it to the heap's limit first, however little is in use.
 */
final class OldGenerationLimit {
  private static final String POOL = "Tenured Gen";
  private static final long LEAST_GROWTH_BYTES = 24 << 20;
  private static final long LARGE_BYTES = 64 << 20;

  /** On a backlog the heap doubles every second, and collecting each time costs a tenth. */
  private static final Duration MIN_AGE = Duration.ofSeconds(3);

  private static final Duration MAX_AGE = Duration.ofMinutes(1);

  private final MemoryPoolMXBean old;

  private long collectedAtNanos = System.nanoTime();
  private long liveBytes = LEAST_GROWTH_BYTES;

  private OldGenerationLimit(MemoryPoolMXBean old) {
    this.old = old;
  }

  /** Does nothing under another collector. */
  static void followLiveData() {
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getName().equals(POOL)) {
        OldGenerationLimit limit = new OldGenerationLimit(pool);
        for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
          ((NotificationEmitter) collector)
              .addNotificationListener((_, _) -> limit.check(), null, null);
        }
      }
    }
  }

  /** A large heap is also collected after a while, since a burst of work may have ended. */
  private void check() {
    long used = old.getUsage().getUsed();
    boolean grown = used > liveBytes + Math.max(liveBytes, LEAST_GROWTH_BYTES);
    long age = System.nanoTime() - collectedAtNanos;
    if (grown ? age > MIN_AGE.toNanos() : age > MAX_AGE.toNanos() && used > LARGE_BYTES) {
      System.gc();
      collectedAtNanos = System.nanoTime();
      liveBytes = old.getUsage().getUsed();
    }
  }
}
