package io.varve.router.scatter;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.api.Timeouts;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.router.freshness.Served;
import io.varve.router.scatter.Freshness.State;
import io.varve.rpc.Rpc;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the snapshot that queries are planned on: the latest epoch that stores have loaded, which
 * is normally a few milliseconds behind the feed. While it is not {@link Freshness fresh}, queries
 * may have to wait here.
 *
 * <p>A table's slots whose every copy is late are left behind, so that only the queries which need
 * them wait, or are refused.
 */
final class Snapshots {
  private static final Duration TICK = Timeouts.PAUSE.dividedBy(10);

  private record Waiter(
      long minCommit,
      long table,
      long slots,
      long askedAtNanos,
      long deadlineNanos,
      CompletableFuture<Snapshot> snapshot) {}

  private final Loop loop;
  private final Stores stores;
  private final Freshness freshness;
  private final WaitingEpochs epochs;
  private final LateSlots lateness = new LateSlots();
  private List<Waiter> waiters = new ArrayList<>();
  private volatile @Nullable Snapshot serving;
  private volatile long lateSlots;

  /** {@code leadersWrite} ends once the leader has written to object storage. */
  Snapshots(
      Loop loop,
      Rpc rpc,
      @Nullable String zone,
      TimelineFeed feed,
      Supplier<CompletableFuture<?>> leadersWrite) {
    this.loop = loop;
    stores = new Stores(loop, rpc, zone, this::advance);
    freshness = new Freshness(loop, feed, stores, new StorageOutage(loop, stores, leadersWrite));
    epochs = new WaitingEpochs(loop, feed, stores);
    feed.subscribe(timeline -> loop.execute(() -> accept(timeline)));
    loop.schedule(TICK, this::tick);
  }

  Stores stores() {
    return stores;
  }

  Freshness freshness() {
    return freshness;
  }

  @Nullable Snapshot serving() {
    return serving;
  }

  @Nullable Served served() {
    long currentAt = freshness.confirmedAtNanos();
    Snapshot snapshot = serving;
    return snapshot == null ? null : new Served(snapshot.timeline(), currentAt);
  }

  /** Those in which a table has yet to reach the snapshot being served. */
  long lateSlots(long table) {
    long ofAnyTable = lateSlots;
    Snapshot snapshot = serving;
    return (ofAnyTable == 0 || snapshot == null)
        ? 0
        : ofAnyTable & ~stores.slotsAt(table, snapshot.commit());
  }

  /** The snapshot to plan on, as soon as it holds a commit and has had its chance to be fresh. */
  CompletableFuture<Snapshot> await(long minCommit, Duration timeout) {
    return await(minCommit, 0, 0, timeout);
  }

  /** The same, as soon as none of some slots is late. */
  CompletableFuture<Snapshot> awaitSlots(long table, long slots, Duration timeout) {
    return await(0, table, slots, timeout);
  }

  private CompletableFuture<Snapshot> await(
      long minCommit, long table, long slots, Duration timeout) {
    long now = loop.nanos();
    var waiter =
        new Waiter(
            minCommit, table, slots, now, now + timeout.toNanos(), new CompletableFuture<>());
    if (!settle(waiter)) {
      loop.execute(() -> offer(waiter));
    }
    return waiter.snapshot;
  }

  private void accept(Timeline timeline) {
    stores.follow(timeline);
    epochs.add(timeline);
    advance();
  }

  private void tick() {
    freshness.tick();
    if (serving == null) {
      epochs.seekHeld(() -> serving == null);
    }
    advance();
    Snapshot snapshot = serving;
    lateness.review(
        snapshot == null || lateSlots == 0 ? List.of() : snapshot.timeline().tables(),
        this::lateSlots,
        loop.nanos());
    loop.schedule(TICK, this::tick);
  }

  private void advance() {
    boolean overloaded = serve(epochs.takeForAllSlots(serving));
    boolean leaving = freshness.wasFresh() && (lateSlots != 0 || overloaded || epochs.overdue());
    Timeline ahead = leaving ? epochs.takeForPromptSlots() : null;
    Snapshot snapshot = serving;
    if (ahead != null) {
      lateSlots = stores.slotsLateFor(ahead.commit());
      serve(ahead);
    } else if (lateSlots != 0 && snapshot != null) {
      lateSlots &= stores.slotsLateFor(snapshot.commit());
    }
    freshness.settle();
    List<Waiter> waiting = waiters;
    waiters = new ArrayList<>();
    waiting.forEach(this::offer);
  }

  /** Moves on, if there is a next timeline. Tells whether stores are overloaded. */
  private boolean serve(@Nullable Timeline next) {
    Snapshot snapshot = serving;
    if (next != null) {
      snapshot =
          (snapshot == null ? Snapshot.EMPTY : snapshot)
              .advancedTo(next, freshness.confirmedAtNanos());
      serving = snapshot;
      stores.keep(snapshot.commit());
    }
    return freshness.note(snapshot == null ? -1 : snapshot.commit(), next != null);
  }

  private void offer(Waiter waiter) {
    if (!settle(waiter)) {
      waiters.add(waiter);
    }
  }

  /** Decides whether a query runs, waits or is refused. Tells whether its wait is over. */
  private boolean settle(Waiter waiter) {
    State state = freshness.stateFor(waiter.askedAtNanos);
    Snapshot snapshot = serving;
    boolean reached = snapshot != null && snapshot.commit() >= waiter.minCommit;
    long awaited = waiter.slots == 0 ? 0 : waiter.slots & lateSlots(waiter.table);
    boolean needsLateSlots = awaited != 0;
    if (snapshot != null && reached && state.serves() && !needsLateSlots) {
      waiter.snapshot.complete(snapshot);
      return true;
    }
    long now = loop.nanos();
    boolean expired = now - waiter.deadlineNanos >= 0;
    boolean refused =
        (state == State.STORES_OVERLOADED && waiter.minCommit == 0)
            || (needsLateSlots && !lateness.mayAwait(waiter.table, awaited))
            || (reached
                && freshness.wasFresh()
                && (expired || now - waiter.askedAtNanos > Timeouts.PATIENCE.toNanos()));
    if (refused) {
      Refusal cause = state == State.STARVED ? Refusal.ROUTER_BEHIND : Refusal.STORES_BEHIND;
      waiter.snapshot.completeExceptionally(cause.forFuture());
    } else if (expired) {
      waiter.snapshot.completeExceptionally(
          snapshot == null || reached ? starting() : notVisible(waiter.minCommit, snapshot));
    }
    return refused || expired;
  }

  private static VarveException starting() {
    return new VarveException(
        ErrorCode.UNAVAILABLE, "This router is still catching up with the timeline.");
  }

  private static VarveException notVisible(long commit, Snapshot serving) {
    return new VarveException(
        ErrorCode.TIMEOUT,
        "Commit %d did not become visible in time. This router is at commit %d."
            .formatted(commit, serving.commit()));
  }
}
