package io.varve.store.replica;

import io.varve.base.Clock;
import io.varve.schema.ShardRange;
import io.varve.schema.ShardRanges;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Replicas for a store's next set of shards. They copy live rows while the present ones still
 * serve.
 *
 * <p>A replica that served at once would have to fetch each fresh origin's whole file, and those
 * fetches would hold up the very chunks that make them needless.
 */
final class Standby {
  /** A writer that has not answered by now is not worth waiting for. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);

  private record Key(long table, Share share) {}

  private final Clock clock;
  private final Function<Share, TableReplica> newReplica;
  private final Map<Key, TableReplica> replicas = new LinkedHashMap<>();
  private ShardRanges shards = ShardRanges.NONE;
  private long sinceNanos;

  Standby(Clock clock, Function<Share, TableReplica> newReplica) {
    this.clock = clock;
    this.newReplica = newReplica;
  }

  /** Follows an epoch's writers for the ranges that are new, and tells whether to take over. */
  boolean follow(Timeline timeline, ShardRanges wanted, ShardRanges present) {
    if (replicas.isEmpty() || !wanted.equals(shards)) {
      close();
      shards = wanted;
      sinceNanos = clock.nanos();
    }
    boolean answered = true;
    for (ShardRange range : wanted.ranges()) {
      for (TableView table :
          present.ranges().contains(range) ? List.<TableView>of() : timeline.tables()) {
        TableReplica replica =
            replicas.computeIfAbsent(
                new Key(table.id(), new Share(table.schema().keyColumn(), range)),
                key -> newReplica.apply(key.share));
        replica.followWriters(table, timeline::node);
        answered &= !replica.firstAnswerDueSince(Long.MIN_VALUE);
      }
    }
    return answered || clock.nanos() - sinceNanos >= MAX_WAIT.toNanos();
  }

  /** The replica that is standing by with this share, or else a new one. */
  TableReplica take(long table, Share share) {
    TableReplica ready = replicas.remove(new Key(table, share));
    return ready != null ? ready : newReplica.apply(share);
  }

  void close() {
    replicas.values().forEach(TableReplica::close);
    replicas.clear();
  }
}
