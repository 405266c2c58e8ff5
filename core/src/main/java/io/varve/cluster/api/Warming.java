package io.varve.cluster.api;

import io.varve.rpc.Rpc;
import io.varve.schema.Shards;
import io.varve.schema.Slots;
import io.varve.timeline.Assignment;
import io.varve.timeline.Node;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Has stores load segments before their commit makes queries need them.
 *
 * <p>A store that lacks a commit's segments shows no later rows until it has them. One such copy
 * holds up nothing, but all copies of a shard would. Safe for many threads.
 */
public final class Warming {
  /** The stores of all other shards keep the fresh rows meanwhile, and have room for about 6 s. */
  private static final Duration URGENT_LIMIT = Duration.ofSeconds(5);

  /** Stores keep what they have loaded only a little longer, and must then fetch it again. */
  private static final Duration LIMIT = Duration.ofSeconds(20);

  /** A store that is only loading still gives its status at once. */
  private static final Duration HUNG_AFTER = Duration.ofMillis(400);

  private final Rpc rpc;
  private final CompletableFuture<Void> over = new CompletableFuture<>();

  /** The stores that have yet to reply, with what each holds of the segments. */
  private final Map<Node, Shards> awaited = new LinkedHashMap<>();

  private Shards loaded = Shards.NONE;
  private boolean overdue;

  private Warming(Rpc rpc) {
    this.rpc = rpc;
  }

  /**
   * Ends when all stores have the segments. Once {@code overdue} has ended, one copy of each shard
   * will do. The wait is bounded and never fails: a store that missed this loads them afterwards.
   */
  public static CompletableFuture<Void> of(
      Rpc rpc, Timeline timeline, StoreApi.Warm warm, CompletableFuture<?> overdue) {
    Warming warming = new Warming(rpc);
    warming.start(timeline, warm);
    var _ = overdue.thenRun(warming::hurry);
    return warming.over;
  }

  private void start(Timeline timeline, StoreApi.Warm warm) {
    List<Node> asked = await(timeline, warm);
    for (Node store : asked) {
      var _ =
          rpc.call(store.rpc(), StoreApi.WARM, warm, warm.urgent() ? URGENT_LIMIT : LIMIT)
              .whenComplete((_, failure) -> {
                if (note(store, failure == null) == asked.size() / 2 && warm.urgent()) {
                  giveUpOnTheHung();
                }
                endIfDue();
              });
    }
    endIfDue();
  }

  private synchronized List<Node> await(Timeline timeline, StoreApi.Warm warm) {
    TableView table = timeline.table(warm.table());
    if (table == null) {
      return List.of();
    }
    Shards rows = Shards.of(slotsOf(warm.segments(), table.schema().keyColumn()));
    for (Node store : StoreApi.stores(timeline)) {
      Assignment place = timeline.assignment(store.name());
      if (place != null) {
        awaited.put(store, table.width().shareOf(place.followed()).shards().intersect(rows));
      }
    }
    awaited.values().removeIf(Shards.NONE::equals);
    return awaited();
  }

  private static long slotsOf(List<StoredSegment> segments, int keyColumn) {
    return segments.stream()
        .map(StoredSegment::summary)
        .mapToLong(it -> keyColumn >= 0 && it.keyColumn() == keyColumn ? it.slots() : Slots.ALL)
        .reduce(0, (some, more) -> some | more);
  }

  private void hurry() {
    synchronized (this) {
      overdue = true;
    }
    endIfDue();
    giveUpOnTheHung();
  }

  private void giveUpOnTheHung() {
    for (Node store : over.isDone() ? List.<Node>of() : awaited()) {
      var _ =
          rpc.call(store.rpc(), StoreApi.STATUS, StoreApi.Watch.AT_ONCE, HUNG_AFTER)
              .whenComplete((_, failure) -> {
                if (failure != null) {
                  note(store, false);
                  endIfDue();
                }
              });
    }
  }

  private synchronized List<Node> awaited() {
    return List.copyOf(awaited.keySet());
  }

  /** Tells how many stores are still awaited. */
  private synchronized int note(Node store, boolean hasLoaded) {
    Shards own = awaited.remove(store);
    if (own != null && hasLoaded) {
      loaded = loaded.plus(own);
    }
    return awaited.size();
  }

  private void endIfDue() {
    if (isDue()) {
      over.complete(null);
    }
  }

  private synchronized boolean isDue() {
    return awaited.values().stream()
        .allMatch(own -> overdue && own.minus(loaded).equals(Shards.NONE));
  }
}
