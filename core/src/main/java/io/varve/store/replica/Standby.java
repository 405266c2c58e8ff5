package io.varve.store.replica;

import io.varve.base.Clock;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Replicas for a store's next set of slots. They copy live rows while the present ones still serve.
 *
 * <p>A replica that served at once would have to fetch each fresh origin's whole file, and those
 * fetches would hold up the very chunks that make them needless.
 */
final class Standby {
  /** A writer that has not answered by now is not worth waiting for. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);

  private final Clock clock;
  private final Function<Share, TableReplica> newReplica;
  private final Map<Long, TableReplica> replicas = new LinkedHashMap<>();
  private long slots;
  private long sinceNanos;

  Standby(Clock clock, Function<Share, TableReplica> newReplica) {
    this.clock = clock;
    this.newReplica = newReplica;
  }

  /** Follows a snapshot's writers for some slots, and tells whether it is time to take over. */
  boolean follow(Timeline timeline, long wanted) {
    if (replicas.isEmpty() || wanted != slots) {
      close();
      slots = wanted;
      sinceNanos = clock.nanos();
    }
    boolean answered = true;
    for (TableView table : timeline.tables()) {
      TableReplica replica = take(table.id(), new Share(table.schema().keyColumn(), wanted));
      replicas.put(table.id(), replica);
      replica.followWriters(table, timeline::node);
      answered &= !replica.firstAnswerDueSince(Long.MIN_VALUE);
    }
    return answered || clock.nanos() - sinceNanos >= MAX_WAIT.toNanos();
  }

  /** The replica that is standing by with this share, or else a new one. */
  TableReplica take(long table, Share share) {
    TableReplica ready = replicas.get(table);
    if (ready != null && ready.share().equals(share)) {
      replicas.remove(table);
      return ready;
    }
    if (ready != null && share.slots() == slots) {
      replicas.remove(table);
      ready.close();
    }
    return newReplica.apply(share);
  }

  void close() {
    replicas.values().forEach(TableReplica::close);
    replicas.clear();
  }
}
