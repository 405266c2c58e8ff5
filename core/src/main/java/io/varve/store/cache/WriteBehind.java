package io.varve.store.cache;

import io.varve.base.Durable;
import io.varve.base.Pools;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends large copies to the disk one at a time. Left alone, the system would send gigabytes at once
 * after a big rewrite, and hold up the commits of any node that shares the disk.
 */
final class WriteBehind {
  private static final Logger LOG = LoggerFactory.getLogger(WriteBehind.class);

  /** Most outputs of merges have been merged again by then, and never reach the disk. */
  private static final Duration DELAY = Duration.ofSeconds(4);

  private final Executor later =
      CompletableFuture.delayedExecutor(
          DELAY.toMillis(), TimeUnit.MILLISECONDS, Pools.fixed("write-behind", 1));

  void add(Path file, long bytes) {
    if (bytes >= BulkLoads.LARGE_BYTES) {
      later.execute(() -> sync(file));
    }
  }

  private static void sync(Path file) {
    try {
      Durable.sync(file);
    } catch (IOException e) {
      LOG.debug("{} was removed, or will be found damaged when it is read", file, e);
    }
  }
}
