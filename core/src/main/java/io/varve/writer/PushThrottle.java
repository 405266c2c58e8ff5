package io.varve.writer;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.StoreApi;
import io.varve.cluster.StoreApi.Status;
import io.varve.rpc.Rpc;
import io.varve.schema.Shards;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses pushes while stores are not showing those that were acknowledged, so that what they
 * cannot take yet stays with its producer.
 *
 * <p>Just the best store of each slot counts, so one that is slow, paused or dead holds up nothing.
 * Stores are asked only while pushes come.
 */
final class PushThrottle {
  /** Leaves stores time to work off what was let in, within the five seconds that are promised. */
  private static final Duration MAX_LAG = Duration.ofSeconds(2);

  /** Asking gets rarer as stores get many, but stays well within the lag. */
  private static final Duration ASK_EACH_STORE = Duration.ofMillis(20);

  private static final int MIN_SPACINGS = 8;
  private static final int MAX_SPACINGS = 40;

  private record Acknowledged(long commit, long atNanos) {}

  private final Loop loop;
  private final Rpc rpc;
  private final Deque<Acknowledged> recent = new ArrayDeque<>();
  private final Map<String, Status> statuses = new LinkedHashMap<>();
  private final Set<String> asking = new HashSet<>();
  private List<String> stores = List.of();
  private long dueCommit = -1;
  private long usedAtNanos;
  private boolean watching;

  PushThrottle(Loop loop, Rpc rpc) {
    this.loop = loop;
    this.rpc = rpc;
  }

  /** Throws {@code OVERLOADED} if a table should take no more rows for now. */
  synchronized void admit(TableView table, Timeline timeline) {
    usedAtNanos = loop.nanos();
    stores = StoreApi.stores(timeline).stream().map(Node::rpc).toList();
    if (!watching) {
      watching = true;
      loop.execute(this::watch);
    }
    Shards followed = Shards.NONE;
    Shards keptUp = Shards.NONE;
    for (Status status : statuses.values()) {
      Shards held = status.holding().current().shards();
      followed = followed.plus(held);
      boolean strained =
          LongStream.of(status.epochs().strainedTables()).anyMatch(id -> id == table.id());
      keptUp = strained || status.commit() < dueCommit ? keptUp : keptUp.plus(held);
    }
    if (!keptUp.equals(followed)) {
      throw new VarveException(
          ErrorCode.OVERLOADED,
          "Stores are behind with the rows of table %s: retry shortly".formatted(table.name()));
    }
  }

  synchronized void acknowledged(long commit) {
    if (watching && (recent.isEmpty() || recent.getLast().commit < commit)) {
      recent.add(new Acknowledged(commit, loop.nanos()));
    }
  }

  private synchronized void watch() {
    long horizon = loop.nanos() - MAX_LAG.toNanos();
    while (!recent.isEmpty() && recent.getFirst().atNanos - horizon < 0) {
      dueCommit = Math.max(dueCommit, recent.removeFirst().commit);
    }
    watching = !recent.isEmpty() || usedAtNanos - horizon > 0;
    if (!watching) {
      statuses.clear();
      return;
    }
    statuses.keySet().retainAll(stores);
    stores.stream().filter(asking::add).toList().forEach(this::ask);
    loop.schedule(
        ASK_EACH_STORE.multipliedBy(Math.clamp(stores.size(), MIN_SPACINGS, MAX_SPACINGS)),
        this::watch);
  }

  /** A store that is only silent keeps its last status, and so falls behind. */
  private void ask(String store) {
    loop.await(
        rpc.call(store, StoreApi.STATUS, StoreApi.Watch.AT_ONCE, MAX_LAG),
        status -> heard(store, status),
        failure -> heard(store, failure.code() == ErrorCode.TIMEOUT ? null : Status.UNKNOWN));
  }

  private synchronized void heard(String store, @Nullable Status status) {
    asking.remove(store);
    if (status != null && watching) {
      statuses.put(store, status);
    }
  }
}
