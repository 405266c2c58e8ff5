package io.varve.meta.log;

import java.lang.reflect.Field;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;

/**
 * Prepares to drop all of the log that led up to an erasure. Ratis purges only closed files, so the
 * open one is closed first. The applying thread drives it.
 */
final class Scrub {
  /** The entries that stay, so that a peer that lags a little needs no snapshot. */
  private static final int KEPT_ENTRIES = 16;

  private final SegmentedRaftLog log;
  private final long firstKept;
  private final long usualFileBytes;

  /** Has the next entry begin a new file. */
  Scrub(RaftLog raftLog) {
    log = (SegmentedRaftLog) raftLog;
    usualFileBytes = setFileBytes(0);
    firstKept = log.getNextIndex();
  }

  /** Whether a snapshot at the entry that was just applied will cover every earlier file. */
  boolean isReadyAt(long index) {
    if (log.getNextIndex() > firstKept) {
      setFileBytes(usualFileBytes);
    }
    return index >= firstKept + KEPT_ENTRIES;
  }

  /** Ratis has no call that closes a file, and reads this setting only at its start. */
  private long setFileBytes(long bytes) {
    try (var _ = log.writeLock()) {
      Field limit = SegmentedRaftLog.class.getDeclaredField("segmentMaxSize");
      limit.setAccessible(true);
      long before = limit.getLong(log);
      limit.setLong(log, bytes);
      return before;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This version of Ratis sizes its files differently", e);
    }
  }
}
