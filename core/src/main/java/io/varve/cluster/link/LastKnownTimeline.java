package io.varve.cluster.link;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.MetaApi.Holding;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.metadata.Transfers;
import io.varve.rpc.Empty;
import io.varve.rpc.Rpc;
import io.varve.schema.TableSchema;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.CatalogImage;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the newest timeline while there is no leader: on the replicas that answer, in the latest
 * backup, on the routers and stores that either of those names, and failing those in the stored
 * log. All methods block.
 */
record LastKnownTimeline(ReplicaAddresses replicas, Rpc rpc, StoredImages backups, StoredLog log) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Holding NOTHING = new Holding(-1, Holding.State.UNKNOWN);

  /** A node, and what it holds. */
  record Holder(String address, Holding holding) {
    long commit() {
      return holding.commit();
    }
  }

  /** What appends, replaces and definitions change in a table, and merges do not. */
  private record Contents(long table, TableSchema schema, List<Rows> buckets) {
    /** The early rows of a backfill's cut add to the count, and not to the last commit. */
    record Rows(long start, long version, long lastCommit, long count) {}

    static Contents of(TableView table) {
      return new Contents(
          table.id(),
          table.schema(),
          table.buckets().stream()
              .filter(bucket -> !bucket.committed().isEmpty())
              .map(bucket ->
                  new Rows(
                      bucket.start(),
                      bucket.version(),
                      bucket.committed().getLast().lastCommit(),
                      bucket.committed().stream()
                          .mapToLong(each -> each.stored().summary().rows())
                          .sum()))
              .toList());
    }
  }

  /** The replica that holds the most, or null if one that is still loading may hold more. */
  @Nullable Holder bestReplica() {
    List<Holder> holders = ask(replicas.names().stream().map(replicas::addressOf));
    Holder best = best(holders);
    boolean loading = holders.stream().anyMatch(h -> h.holding().state() == Holding.State.LOADING);
    return loading && best.holding().state() != Holding.State.COMPLETE ? null : best;
  }

  /** Null if there is none to be had yet, or it may name the nodes of another {@link Home}. */
  @Nullable Timeline find() {
    Holder replica = bestReplica();
    if (replica == null) {
      return null;
    }
    Timeline found = replica.commit() < 0 ? null : fetch(replica.address());
    if (replica.holding().state() == Holding.State.COMPLETE) {
      return found;
    }
    try {
      if (!replicas.home().isHere()) {
        return null;
      }
    } catch (VarveException outOfReach) {
      if (found == null) {
        throw outOfReach;
      }
      return newerOfPeers(found).orElse(found);
    }
    Timeline stored = orStored(found, this::newerBackup);
    Optional<Timeline> ofPeers = stored == null ? Optional.empty() : newerOfPeers(stored);
    return ofPeers.isPresent()
        ? ofPeers.get()
        : orStored(stored, _ -> newerLog(stored == null ? Timeline.EMPTY : stored));
  }

  private Optional<Timeline> newerOfPeers(Timeline known) {
    Holder peer = bestPeer(known);
    return peer.commit() > known.commit() ? Optional.of(fetch(peer.address())) : Optional.empty();
  }

  /** What object storage has after the commit that was found, if it can be read. */
  private static @Nullable Timeline orStored(
      @Nullable Timeline found, LongFunction<Optional<Timeline>> after) {
    try {
      return after.apply(found == null ? -1 : found.commit()).orElse(found);
    } catch (VarveException e) {
      if (found == null && e.code() != ErrorCode.DAMAGED) {
        throw e;
      }
      return found;
    }
  }

  Optional<Timeline> newerBackup(long known) {
    List<StoredImages.Stored> stored = backups.list();
    // One past the end of the log is of another history, which no leader would ever reach. One
    // from before a restore names the nodes of the history that was left, which may still run.
    long end = log.lastCommit();
    long start = CatalogImage.firstCommitOfIncarnationAt(end);
    return stored.reversed().stream()
        .map(StoredImages.Stored::number)
        .filter(commit -> commit > known && commit >= start && (end == 0 || commit <= end))
        .findFirst()
        .map(commit -> backups.read(commit).timeline());
  }

  private Optional<Timeline> newerLog(Timeline known) {
    return log.lastCommit() > known.commit() ? replayAfter(known) : Optional.empty();
  }

  /**
   * The stored log's last timeline, if it is newer. It may have given up on a store or a writer
   * that still runs, and cannot rejoin without quorum. That costs queries the store's shards or the
   * writer's live rows, which only acknowledged rows are worth.
   */
  Optional<Timeline> replayAfter(Timeline known) {
    Timeline replayed = log.replay().timeline();
    if (replayed.commit() <= known.commit()) {
      return Optional.empty();
    }
    if (!contentsOf(replayed).equals(contentsOf(known))) {
      return Optional.of(replayed);
    }
    Set<String> kept = replayed.nodes().stream().map(Node::rpc).collect(Collectors.toSet());
    Stream<String> lost =
        known.nodes().stream()
            .filter(node -> node.role().equals(Node.STORE) || node.role().equals(Node.WRITER))
            .map(Node::rpc)
            .filter(address -> !kept.contains(address));
    return best(ask(lost)).commit() < 0 ? Optional.of(replayed) : Optional.empty();
  }

  private static List<Contents> contentsOf(Timeline timeline) {
    return timeline.tables().stream().map(Contents::of).toList();
  }

  /** The one that holds the most among the routers, stores and workers that a timeline names. */
  private Holder bestPeer(Timeline known) {
    Stream<Node> peers = known.nodes().stream().filter(node -> !node.role().equals(Node.WRITER));
    return best(ask(peers.map(Node::rpc)));
  }

  /** The highest commit that one of these nodes holds, or -1. */
  long highestAmong(Stream<Node> nodes) {
    return best(ask(nodes.map(Node::rpc))).commit();
  }

  Timeline fetch(String address) {
    return Transfers.take(
        rpc, address, rpc.call(address, MetaApi.CURRENT, Empty.INSTANCE, TIMEOUT).join());
  }

  /** A timeline that may be far behind, so it is of use only with the leader's later deltas. */
  Timeline fetchToFollow(String address, boolean outline) {
    return Transfers.take(
        rpc, address, rpc.call(address, MetaApi.SNAPSHOT, outline, TIMEOUT).join());
  }

  private List<Holder> ask(Stream<String> addresses) {
    List<CompletableFuture<Holder>> answers = addresses.map(this::ask).toList();
    return answers.stream().map(CompletableFuture::join).toList();
  }

  private CompletableFuture<Holder> ask(String address) {
    return rpc.call(address, MetaApi.HOLDING, Empty.INSTANCE, TIMEOUT)
        .exceptionally(_ -> NOTHING)
        .thenApply(holding -> new Holder(address, holding));
  }

  private static Holder best(List<Holder> holders) {
    return holders.stream()
        .max(Comparator.comparingLong(Holder::commit))
        .orElse(new Holder("", NOTHING));
  }
}
