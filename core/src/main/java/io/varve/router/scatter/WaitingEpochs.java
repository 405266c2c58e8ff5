package io.varve.router.scatter;

import io.varve.base.Loop;
import io.varve.cluster.api.Timeouts;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.schema.Slots;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The epochs that a router has heard of, until stores have loaded them. It goes on without stores
 * that hear nothing from metadata, but not without those that are slow or wait for object storage:
 * asking them for a commit that they lack would slow them further, or fail. For the loop only.
 */
final class WaitingEpochs {
  /** How long to wait for the second copy of each slot, without which there is no hedging. */
  private static final Duration WAIT_FOR_ALL = Duration.ofMillis(60);

  /** Applies only if stores do not hold the snapshot that is being served either. */
  private static final Duration WAIT_FOR_SLOW = Timeouts.PATIENCE.minus(Timeouts.STALE_AFTER);

  private static final int MAX_WAITING = 1_024;

  private record Epoch(Timeline timeline, long heardAtNanos) {}

  private final Loop loop;
  private final TimelineFeed feed;
  private final Stores stores;
  private final Deque<Epoch> epochs = new ArrayDeque<>();
  private long soughtCommit = -1;
  private boolean seeking;

  WaitingEpochs(Loop loop, TimelineFeed feed, Stores stores) {
    this.loop = loop;
    this.feed = feed;
    this.stores = stores;
  }

  void add(Timeline timeline) {
    epochs.add(new Epoch(timeline, loop.nanos()));
    if (epochs.size() > MAX_WAITING) {
      epochs.removeFirst();
    }
  }

  /** Whether one has waited for so long that some stores must be overloaded. */
  boolean overdue() {
    return !epochs.isEmpty() && waited(epochs.getFirst()) > Timeouts.STORES_OVERLOADED.toNanos();
  }

  /** The latest that queries on any slot can use, if there is one. */
  @Nullable Timeline takeForAllSlots(@Nullable Snapshot serving) {
    Epoch due = latest(epoch -> due(epoch, serving));
    return due == null ? null : take(due);
  }

  /**
   * The latest for which slow stores have had their time, if some slots have it. Slots that are
   * late by less than that time again are thus found to have caught up.
   */
  @Nullable Timeline takeForPromptSlots() {
    Epoch due = latest(epoch -> waited(epoch) > Timeouts.SHARD_WAIT.toNanos());
    return due == null
            || !stores.anyAt(due.timeline.commit())
            || stores.stalled()
            || feed.leaderless()
        ? null
        : take(due);
  }

  /**
   * For a new router, whose feed may begin past all that stores can load while storage holds them
   * up. It fetches the timeline of what they hold.
   */
  void seekHeld(BooleanSupplier stillWanted) {
    long commit = seeking || !stores.stalled() ? -1 : stores.latestHeld().orElse(-1);
    if (commit < 0
        || commit == soughtCommit
        || epochs.isEmpty()
        || commit >= epochs.getLast().timeline.commit()) {
      return;
    }
    soughtCommit = commit;
    seeking = true;
    stores.keep(commit);
    loop.await(
        stores.timelineAt(commit),
        held -> {
          seeking = false;
          if (stillWanted.getAsBoolean()) {
            epochs.addFirst(new Epoch(held, loop.nanos() - WAIT_FOR_ALL.toNanos() - 1));
          }
        },
        _ -> seeking = false);
  }

  private @Nullable Epoch latest(Predicate<Epoch> wanted) {
    for (Epoch each : epochs.reversed()) {
      if (wanted.test(each)) {
        return each;
      }
    }
    return null;
  }

  private Timeline take(Epoch epoch) {
    epochs.removeIf(earlier -> earlier.timeline.commit() <= epoch.timeline.commit());
    return epoch.timeline;
  }

  private long waited(Epoch epoch) {
    return loop.nanos() - epoch.heardAtNanos;
  }

  private boolean due(Epoch epoch, @Nullable Snapshot serving) {
    long commit = epoch.timeline.commit();
    long waited = waited(epoch);
    if (stores.wholeSlotsAt(commit) == Slots.ALL) {
      return waited > WAIT_FOR_ALL.toNanos() || stores.allAt(commit);
    }
    if (stores.slotsAt(commit) == Slots.ALL) {
      // Its answers would be marked. Another copy, or the next epoch, may yet be whole.
      boolean marking = serving == null || stores.wholeSlotsAt(serving.commit()) != Slots.ALL;
      boolean hopeless = stores.slotsWithWritersAt(commit) != Slots.ALL;
      return waited > Timeouts.SHARD_WAIT.toNanos()
          || ((marking || hopeless) && stores.allAt(commit));
    }
    if (waited <= Timeouts.SHARD_WAIT.toNanos()) {
      return false;
    }
    boolean coming = stores.slotsSoonAt(commit) == Slots.ALL;
    if (serving != null && stores.slotsKeptAt(serving.commit()) == Slots.ALL) {
      return !coming && !feed.leaderless();
    }
    return !seeking && (!coming || waited > WAIT_FOR_SLOW.toNanos());
  }
}
