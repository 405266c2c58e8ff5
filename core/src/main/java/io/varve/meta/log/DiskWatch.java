package io.varve.meta.log;

import io.varve.base.Clock;
import java.time.Duration;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a leader's own disk holds commits up. Ratis commits nothing that the leader has not
 * synced, and its heartbeats need no disk, so such a leader would stay for ever.
 *
 * <p>The measure is the other replicas: if all disks are slow, an election would gain nothing.
 */
final class DiskWatch {
  private static final Duration MAX_LAG = Duration.ofSeconds(1);

  private record Lag(RaftLog log, long index, long sinceNanos) {
    boolean isOver() {
      // A later leader may have cut the entry off.
      return log.getFlushIndex() >= Math.min(index, log.getNextIndex() - 1);
    }
  }

  private volatile @Nullable Lag lag;

  /** Notes that a majority without this replica has synced the log up to an index. */
  void othersHaveSynced(RaftLog log, long index) {
    Lag oldest = lag;
    if (oldest == null || oldest.isOver()) {
      lag = new Lag(log, index, Clock.SYSTEM.nanos());
    }
  }

  /** Whether this replica should keep silent, so that the others elect one of themselves. */
  boolean isStuck() {
    Lag oldest = lag;
    return oldest != null
        && Clock.SYSTEM.nanos() - oldest.sinceNanos() > MAX_LAG.toNanos()
        && !oldest.isOver();
  }
}
