package io.varve.cluster.link;

import io.varve.base.ErrorCode;
import io.varve.base.ThreadLoop;
import io.varve.base.VarveException;
import io.varve.base.Version;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.MetaStatus;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.node.NodeConfig;
import io.varve.objects.ObjectStore;
import io.varve.rpc.Empty;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.CatalogImage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** Metadata as an operator's commands use it: with no session, and with calls that block. */
public final class MetaAdmin implements AutoCloseable {
  private static final Duration BACKUP_LIMIT = Duration.ofMinutes(2);
  private static final Duration PATIENT_STATUS = Duration.ofSeconds(10);

  private final ThreadLoop timers = new ThreadLoop("meta-admin");
  private final LeaderLink link;
  private final LastKnownTimeline sources;

  public MetaAdmin(NodeConfig node, ObjectStore objects, Rpc rpc) {
    ReplicaAddresses addresses = new ReplicaAddresses(node, objects, rpc);
    addresses.lookForMoves();
    link = new LeaderLink(addresses, timers);
    sources =
        new LastKnownTimeline(addresses, rpc, StoredImages.backups(objects), StoredLog.UNREAD);
  }

  public MetaStatus status() {
    return link.status().join();
  }

  /** The same, where a replica's silence leads to a verdict, and a busy machine must not. */
  public MetaStatus patientStatus() {
    return link.status(PATIENT_STATUS).join();
  }

  /** The highest commit that a state's nodes hold, if they run, or have noted in these folders. */
  public long highestSeenBy(CatalogImage state, List<Path> dataDirs) {
    UUID cluster = state.cluster();
    Stream<Node> nodes = Stream.concat(state.timeline().nodes().stream(), state.gone().stream());
    return dataDirs.stream()
        .mapToLong(
            folder -> cluster == null ? 0 : new SeenCommit(folder, () -> 0).earlierIn(cluster))
        .reduce(isOnACopy() ? -1 : sources.highestAmong(nodes), Math::max);
  }

  /** Whether the storage may be a plain copy, whose nodes are another cluster's. */
  public boolean isOnACopy() {
    return !replicas().home().isHere();
  }

  /** Comes before a copy gets a leader, which would follow the original's moves. */
  public void forgetMoves() {
    replicas().forgetMoves();
  }

  /** Comes after a restore has rid a copy's catalog of the original's nodes. */
  public void takeOverCopy() {
    replicas().home().takeOver();
  }

  public ReplicaAddresses replicas() {
    return sources.replicas();
  }

  /** The newest timeline that can be had, with or without quorum. */
  public Timeline timeline() {
    Timeline found = sources.find();
    if (found == null && isOnACopy()) {
      found = sources.newerBackup(-1).orElse(Timeline.EMPTY);
    }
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

  /** Returns the protocol that the cluster writes from now on. */
  public int finalizeUpgrade() {
    try {
      return link.call(MetaApi.FINALIZE, Version.PROTOCOL).join();
    } catch (RuntimeException e) {
      throw VarveException.of(e);
    }
  }

  @Override
  public void close() {
    timers.close();
  }
}
