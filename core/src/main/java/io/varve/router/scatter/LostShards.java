package io.varve.router.scatter;

import io.varve.base.Loop;
import io.varve.cluster.api.Timeouts;
import io.varve.schema.Slots;
import io.varve.timeline.TableView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets queries on live rows wait while the leader places shards that no store follows. The waits
 * are bounded from when a table's gap was first met, so one that lasts holds up no more queries.
 */
final class LostShards {
  private static final Duration TICK = Timeouts.PAUSE.dividedBy(10);

  /** For each table. They all go to the stores at once when its gap closes. */
  private static final int MAX_WAITING = 1_024;

  private record Waiter(long anchors, long untilNanos, CompletableFuture<Boolean> closed) {}

  private record Gap(long table, String name, long metAtNanos, List<Waiter> waiters) {}

  private final Loop loop;
  private final Snapshots snapshots;
  private final Map<Long, Gap> gaps = new HashMap<>();

  LostShards(Loop loop, Snapshots snapshots) {
    this.loop = loop;
    this.snapshots = snapshots;
  }

  /**
   * Tells, with a quarter of its time left, whether a plan that met a gap is worth making again.
   */
  CompletableFuture<Boolean> awaitReturn(ScanPlan plan) {
    if (plan.marked()) {
      return CompletableFuture.completedFuture(false);
    }
    long now = loop.nanos();
    long until = now + (plan.deadlineNanos() - now) / 4 * 3;
    var waiter = new Waiter(plan.anchors(), until, new CompletableFuture<>());
    loop.execute(() -> add(plan.table(), waiter));
    return waiter.closed;
  }

  private void add(TableView table, Waiter waiter) {
    Gap gap = gaps.computeIfAbsent(table.id(), _ -> open(table));
    if (gap.waiters.size() >= MAX_WAITING) {
      waiter.closed.complete(false);
    } else if (!settle(gap, waiter)) {
      gap.waiters.add(waiter);
    }
  }

  private Gap open(TableView table) {
    Gap gap = new Gap(table.id(), table.name(), loop.nanos(), new ArrayList<>());
    loop.schedule(TICK, () -> tick(gap));
    return gap;
  }

  private void tick(Gap gap) {
    gap.waiters.removeIf(waiter -> settle(gap, waiter));
    Snapshot serving = snapshots.serving();
    TableView table = serving == null ? null : tableOf(gap, serving);
    if (serving == null
        || table == null
        || (gap.waiters.isEmpty() && isWhole(gap, serving, table.width().anchorsOf(Slots.ALL)))) {
      gaps.remove(gap.table);
    } else {
      loop.schedule(TICK, () -> tick(gap));
    }
  }

  /** Tells whether its wait is over. */
  private boolean settle(Gap gap, Waiter waiter) {
    Snapshot serving = snapshots.serving();
    TableView table = serving == null ? null : tableOf(gap, serving);
    if (serving == null || table == null || serving.liveRowsOf(table).lacking()) {
      waiter.closed.complete(false);
    } else if (isWhole(gap, serving, waiter.anchors)) {
      waiter.closed.complete(true);
    } else if (!mayClose(gap, serving, waiter)) {
      waiter.closed.complete(false);
    }
    return waiter.closed.isDone();
  }

  private boolean isWhole(Gap gap, Snapshot serving, long anchors) {
    return (anchors & ~snapshots.stores().wholeSlotsAt(gap.table, serving.commit())) == 0;
  }

  /**
   * A store that follows a shard lacks only what a writer has not sent, and no query awaits that.
   */
  private boolean mayClose(Gap gap, Snapshot serving, Waiter waiter) {
    long now = loop.nanos();
    return (waiter.anchors & ~snapshots.stores().slotsAt(gap.table, serving.commit())) != 0
        && now - gap.metAtNanos < Timeouts.PATIENCE.toNanos()
        && now - waiter.untilNanos < 0
        && !snapshots.freshness().staleFor(now);
  }

  private static @Nullable TableView tableOf(Gap gap, Snapshot snapshot) {
    TableView table = snapshot.timeline().table(gap.name);
    return table != null && table.id() == gap.table ? table : null;
  }
}
