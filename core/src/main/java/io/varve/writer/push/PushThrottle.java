package io.varve.writer.push;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.api.StoreApi;
import io.varve.cluster.api.StoreApi.Status;
import io.varve.rpc.Rpc;
import io.varve.schema.Shards;
import io.varve.schema.Slots;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses pushes while stores are not showing those that were acknowledged, so that what they
 * cannot take yet stays with its producer. While queries wait for stores that give ingestion its
 * whole share, it holds each table to its {@link UsualRate}.
 *
 * <p>Just the best store of each slot counts, so one that is slow, paused or dead holds up nothing.
 * Only the stores of tables that get pushes are asked.
 */
final class PushThrottle {
  /** Leaves stores time to work off what was let in, within the five seconds that are promised. */
  private static final Duration MAX_LAG = Duration.ofSeconds(2);

  /**
   * From this lag on, no more is let in than stores have lately shown in what is left of {@link
   * #MAX_LAG}. Else a flood, or stores that have slowed, would have all of that time to pile up.
   */
  private static final Duration SOME_LAG = Duration.ofMillis(500);

  /** Over about this time, the rate at which stores show rows is averaged. */
  private static final Duration LATELY = Duration.ofSeconds(5);

  /** Asking gets rarer as stores get many, but stays well within the lag. */
  private static final Duration ASK_EACH_STORE = Duration.ofMillis(20);

  /** Stores that are far behind lose their sessions, and then need the rest most. */
  private static final Duration WITHOUT_SESSION = Duration.ofSeconds(15);

  /** Or else a producer that pauses between its batches would never be refused. */
  private static final Duration STRAIN_WATCHED = Duration.ofMinutes(1);

  private static final int MIN_SPACINGS = 8;
  private static final int MAX_SPACINGS = 40;

  private record Acknowledged(long anchors, long commit, long bytes, long atNanos) {}

  private final Loop loop;
  private final Rpc rpc;
  private final long minWindowBytes;
  private final Deque<Acknowledged> unshown = new ArrayDeque<>();
  private final Map<String, Status> statuses = new LinkedHashMap<>();
  private final Map<Long, UsualRate> rates = new HashMap<>();
  private final Set<String> asking = new HashSet<>();

  /** When each store was last seen to have a session. */
  private final Map<String, Long> stores = new LinkedHashMap<>();

  private long unshownBytes;
  private double shownLately;
  private long askedAtNanos;
  private boolean lagging;

  /** How long the latest batches took to show. After a long time, the next one goes alone. */
  private long lastLagNanos;

  /** For how long the oldest batch was known not to show, at the last round. */
  private long waitedNanos;

  private long usedAtNanos;
  private boolean watching;

  /** Until stores are {@link #MAX_LAG} behind, {@code minWindowBytes} may always be unshown. */
  PushThrottle(Loop loop, Rpc rpc, long minWindowBytes) {
    this.minWindowBytes = minWindowBytes;
    askedAtNanos = loop.nanos();
    this.loop = loop;
    this.rpc = rpc;
  }

  /** Throws {@code OVERLOADED} if a table should take no more rows for now. */
  synchronized void admit(TableView table, long bytes, Timeline timeline) {
    usedAtNanos = loop.nanos();
    long anchors = table.width().anchorsOf(Slots.ALL);
    StoreApi.holdersOf(timeline, anchors).forEach(store -> stores.put(store.rpc(), usedAtNanos));
    if (!watching) {
      rates.keySet().retainAll(timeline.tables().stream().map(TableView::id).toList());
      watching = true;
      loop.execute(this::watch);
    }
    boolean hasRoom =
        coveredBy(
            anchors,
            status ->
                LongStream.of(status.epochs().strainedTables()).noneMatch(id -> id == table.id()));
    UsualRate rate = rates.computeIfAbsent(table.id(), _ -> new UsualRate(loop.nanos()));
    boolean inTurn =
        rate.allowsBatch(loop.nanos())
            || coveredBy(anchors, status -> !status.epochs().ingestionMustYield());
    if (!hasRoom) {
      throw new VarveException(
          ErrorCode.OVERLOADED,
          "Stores are behind with the rows of table %s, as too many rows or small segments wait for merges: retry shortly"
              .formatted(table.name()));
    } else if (!inTurn || isBehind()) {
      throw new VarveException(
          ErrorCode.OVERLOADED,
          "Stores are behind with the rows of table %s: retry shortly".formatted(table.name()));
    }
    rate.take(bytes);
  }

  private boolean isBehind() {
    if (unshown.isEmpty()) {
      return false;
    }
    long lag = Math.max(lastLagNanos, loop.nanos() - unshown.getFirst().atNanos);
    long left = MAX_LAG.toNanos() - lag;
    double window = shownLately * (double) left / (double) LATELY.toNanos();
    return left < 0
        || (lagging && (double) unshownBytes > Math.max((double) minWindowBytes, window));
  }

  private boolean isShown(Acknowledged batch) {
    return coveredBy(batch.anchors, status -> status.reached(batch.commit));
  }

  /** Whether the stores that pass a test hold every shard of some slots that any store does. */
  private boolean coveredBy(long slots, Predicate<Status> test) {
    Shards followed = Shards.NONE;
    Shards passed = Shards.NONE;
    for (Status status : statuses.values()) {
      Shards held =
          status.holding().current().shards().intersect(Shards.of(slots, Shards.ALL_STRIPES));
      followed = followed.plus(held);
      passed = test.test(status) ? passed.plus(held) : passed;
    }
    return passed.equals(followed);
  }

  synchronized void acknowledged(TableView table, long commit, long bytes) {
    if (watching) {
      unshown.add(
          new Acknowledged(table.width().anchorsOf(Slots.ALL), commit, bytes, loop.nanos()));
      unshownBytes += bytes;
    }
  }

  /** Takes in the answers to the last round of asking, and starts the next. */
  private synchronized void watch() {
    long now = loop.nanos();
    shownLately *= Math.exp((double) (askedAtNanos - now) / (double) LATELY.toNanos());
    while (!unshown.isEmpty() && isShown(unshown.getFirst())) {
      Acknowledged shown = unshown.removeFirst();
      unshownBytes -= shown.bytes;
      shownLately += (double) shown.bytes;
      // The last batch before a stall ended has not waited for all of that stall.
      lastLagNanos = Math.max(waitedNanos, askedAtNanos - shown.atNanos);
    }
    waitedNanos = unshown.isEmpty() ? 0 : askedAtNanos - unshown.getFirst().atNanos;
    lagging = Math.max(lastLagNanos, waitedNanos) > SOME_LAG.toNanos();
    boolean strained =
        now - usedAtNanos < STRAIN_WATCHED.toNanos()
            && statuses.values().stream().anyMatch(it -> it.epochs().strainedTables().length > 0);
    boolean wantsNews = strained || !unshown.isEmpty() || usedAtNanos - askedAtNanos >= 0;
    askedAtNanos = now;
    watching = strained || !unshown.isEmpty() || now - usedAtNanos < MAX_LAG.toNanos();
    if (!watching) {
      statuses.clear();
      lastLagNanos = 0;
      return;
    }
    stores.values().removeIf(listedAt -> usedAtNanos - listedAt > WITHOUT_SESSION.toNanos());
    statuses.keySet().retainAll(stores.keySet());
    if (wantsNews) {
      stores.keySet().stream().filter(asking::add).toList().forEach(this::ask);
    }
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
