package io.varve.meta.log;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/**
 * How one replica keeps the log.
 *
 * @param replicas the names of all replicas, this one included
 * @param electionTimeout the least silence after which a follower stands for election
 * @param snapshotEveryBytes the least growth of the log between two snapshots
 */
public record LogSettings(
    String name,
    List<String> replicas,
    Path folder,
    Duration electionTimeout,
    long snapshotEveryBytes) {
  /** The largest entry that can be appended. */
  public static final int MAX_ENTRY_BYTES = 15 << 20;

  private static final long MAX_APPEND_BYTES = MAX_ENTRY_BYTES + (1 << 20);
  private static final long MAX_SEGMENT_BYTES = 8 << 20;

  boolean isSole() {
    return replicas.size() == 1;
  }

  /** Ratis's settings. It syncs the log before it counts or acknowledges an entry by default. */
  RaftProperties toRatis(Path storage) {
    RaftProperties ratis = new RaftProperties();
    RaftConfigKeys.Rpc.setType(ratis, new RaftTransport.Type());
    RaftServerConfigKeys.setStorageDir(ratis, List.of(storage.toFile()));
    setTimes(ratis);
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(
        ratis, SizeInBytes.valueOf(MAX_APPEND_BYTES));
    RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(ratis, SizeInBytes.valueOf("2MB"));
    RaftServerConfigKeys.Log.setWriteBufferSize(
        ratis, SizeInBytes.valueOf(MAX_APPEND_BYTES + Long.BYTES));
    RaftServerConfigKeys.Log.setSegmentSizeMax(
        ratis, SizeInBytes.valueOf(Math.min(snapshotEveryBytes, MAX_SEGMENT_BYTES)));
    RaftServerConfigKeys.Log.setPreallocatedSize(ratis, SizeInBytes.valueOf("1MB"));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(ratis, 2);
    RaftServerConfigKeys.Log.setPurgeGap(ratis, 1);
    // The witness says what is committed, so Ratis need not add an entry after each of ours.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(ratis, false);
    // A torn tail is only one more rollback.
    RaftServerConfigKeys.Log.setCorruptionPolicy(
        ratis, RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN);
    return ratis;
  }

  private void setTimes(RaftProperties ratis) {
    long least = electionTimeout.toMillis();
    RaftServerConfigKeys.Rpc.setTimeoutMin(ratis, millis(least));
    RaftServerConfigKeys.Rpc.setTimeoutMax(ratis, millis(least * 3 / 2));
    RaftServerConfigKeys.Rpc.setSleepTime(ratis, millis(least / 4));
    // A deposed leader may hold the only full log, so it must soon be free to stand again.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(ratis, millis(least * 2));
    // By default Ratis closes for good after a pause of a minute.
    RaftServerConfigKeys.setCloseThreshold(ratis, TimeDuration.valueOf(365, TimeUnit.DAYS));
    // We never retry through Ratis: commands are idempotent by themselves.
    RaftServerConfigKeys.RetryCache.setExpiryTime(ratis, TimeDuration.ONE_SECOND);
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
