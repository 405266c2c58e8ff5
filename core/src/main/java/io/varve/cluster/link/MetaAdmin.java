package io.varve.cluster.link;

import io.varve.base.ErrorCode;
import io.varve.base.ThreadLoop;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.MetaStatus;
import io.varve.cluster.metadata.StoredImages;
import io.varve.objects.ObjectStore;
import io.varve.rpc.Empty;
import io.varve.rpc.Rpc;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.Map;

/** Metadata as an operator's commands use it: with no session, and with calls that block. */
public final class MetaAdmin implements AutoCloseable {
  private static final Duration BACKUP_LIMIT = Duration.ofMinutes(2);

  private final ThreadLoop timers = new ThreadLoop("meta-admin");
  private final LeaderLink link;
  private final LastKnownTimeline sources;

  /**
   * @param replicas each replica's RPC address
   */
  public MetaAdmin(Map<String, String> replicas, ObjectStore objects, Rpc rpc) {
    ReplicaAddresses addresses = new ReplicaAddresses(replicas, objects, rpc);
    addresses.lookForMoves();
    link = new LeaderLink(addresses, timers);
    sources =
        new LastKnownTimeline(addresses, rpc, StoredImages.backups(objects), StoredLog.UNREAD);
  }

  public MetaStatus status() {
    return link.status().join();
  }

  public ReplicaAddresses replicas() {
    return sources.replicas();
  }

  /** The newest timeline that can be had, with or without quorum. */
  public Timeline timeline() {
    Timeline found = sources.find();
    if (found == null) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "No metadata replica is ready, and there is no readable backup");
    }
    return found;
  }

  /** Has the leader take a backup, and returns its commit. */
  public long backUp() {
    try {
      link.call(MetaApi.LATEST_COMMIT, Empty.INSTANCE).join(); // Fails soon without a leader.
      return link.call(MetaApi.BACKUP, Empty.INSTANCE, Duration.ZERO, BACKUP_LIMIT).join().reply();
    } catch (RuntimeException e) {
      throw VarveException.of(e);
    }
  }

  @Override
  public void close() {
    timers.close();
  }
}
