package io.varve.router.scatter;

import io.varve.base.Loop;
import io.varve.cluster.StoreApi;
import io.varve.cluster.StoreApi.Status;
import io.varve.router.scatter.StoreLink.Health;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The stores that a router knows, and the choice among them. */
@SuppressWarnings("ReferenceEquality") // What a snapshot did not change is the same object.
final class Stores {
  private static final Duration WATCH_EVERY = Duration.ofMillis(5);

  /** A router asks each store for news at most this often, and less often when there are many. */
  private static final Duration STATUS_SPACING = Duration.ofMillis(4);

  /** The ways to choose more legs than this by load are too many for results to be cached. */
  private static final int MAX_LEGS_BY_LOAD = 2;

  /** A store straggles with more than so many calls waiting, beyond twice the others' mean. */
  private static final int STRAGGLER_CALLS = 3;

  /** Some slots of a query, and the store that is to scan them. */
  record Leg(StoreLink store, long slots) {
    /** Whether the store has these slots at hand. If not, it needs the table's view. */
    boolean followed() {
      return (slots & ~store.status().slots()) == 0;
    }

    /** Whether the store could start on them at once. */
    boolean promising(long commit) {
      return followed() && store.health() == Health.ANSWERING && store.status().holds(commit);
    }
  }

  private final Loop loop;
  private final Rpc rpc;
  private final Runnable onStatus;
  private final List<StoreLink> links = new CopyOnWriteArrayList<>();
  private final AtomicBoolean watching = new AtomicBoolean();
  private long commitInUse = StoreApi.Watch.NO_COMMIT;
  private List<Node> nodes = List.of();
  private List<String> listed = List.of();

  Stores(Loop loop, Rpc rpc, Runnable onStatus) {
    this.loop = loop;
    this.rpc = rpc;
    this.onStatus = onStatus;
  }

  /** Links to new stores. One that has lost its session is kept for as long as it answers. */
  void follow(Timeline timeline) {
    if (timeline.nodes() == nodes) {
      return;
    }
    nodes = timeline.nodes();
    listed = StoreApi.stores(timeline).stream().map(Node::rpc).toList();
    for (Node store : StoreApi.stores(timeline)) {
      if (links.stream().noneMatch(link -> link.address().equals(store.rpc()))) {
        StoreLink link = new StoreLink(store.name(), store.rpc(), loop, rpc);
        links.add(link);
        link.askStatus(commitInUse, this::statusEnded);
      }
    }
  }

  /** Has stores keep a commit. One that is far ahead of the others would soon drop it. */
  void keep(long commit) {
    commitInUse = commit;
  }

  /** The slots that an answering store has published at a commit. */
  long slotsAt(long commit) {
    long slots = 0;
    for (StoreLink link : links) {
      Status status = link.status();
      slots |= link.health() == Health.ANSWERING && status.holds(commit) ? status.slots() : 0;
    }
    return slots;
  }

  /** The slots of the stores that are moving on to newer commits, however far behind they are. */
  long slotsAdvancing() {
    long slots = 0;
    for (StoreLink link : links) {
      slots |= link.advancing() ? link.status().slots() : 0;
    }
    return slots;
  }

  /** Whether object storage keeps some store from newer commits. */
  boolean stalled() {
    return links.stream()
        .anyMatch(link ->
            link.health() != Health.UNREACHABLE
                && link.status().epochs().progress() == StoreApi.Progress.STALLED);
  }

  /** Whether every answering store that takes queries has published a commit. */
  boolean allAt(long commit) {
    for (StoreLink link : links) {
      Status status = link.status();
      if (link.health() == Health.ANSWERING && status.warmSlots() != 0 && !status.holds(commit)) {
        return false;
      }
    }
    return true;
  }

  /** Divides slots among few and good stores, or gives null if all are to be avoided. */
  @Nullable List<Leg> route(long slots, long commit, Collection<StoreLink> avoided) {
    List<Leg> few = byLoad(slots, commit, avoided, MAX_LEGS_BY_LOAD);
    List<Leg> legs = few != null ? few : spread(slots, commit, avoided);
    return legs != null ? legs : byLoad(slots, commit, avoided, Integer.MAX_VALUE);
  }

  /** Gives the least busy store of a slot all that it can take, and so on with what is left. */
  private @Nullable List<Leg> byLoad(
      long slots, long commit, Collection<StoreLink> avoided, int maxLegs) {
    List<Leg> legs = new ArrayList<>(1);
    for (long left = slots; left != 0; left &= ~legs.getLast().slots()) {
      Leg leg = bestFor(left, commit, avoided);
      if (leg == null || legs.size() == maxLegs) {
        return null;
      }
      legs.add(leg.followed() ? leg : join(leg, legs));
    }
    return legs;
  }

  /**
   * Gives each slot to the store that it prefers, whatever the load. The stores then get like
   * shares, and the same slots every time, without which their cached results would be no use. Only
   * stragglers are passed over. It gives null unless every slot has a store that follows it.
   */
  private @Nullable List<Leg> spread(long slots, long commit, Collection<StoreLink> avoided) {
    List<Leg> legs = new ArrayList<>();
    List<StoreLink> stragglers = stragglers();

    for (long left = slots; left != 0; left &= left - 1) {
      long slot = Long.lowestOneBit(left);
      StoreLink store =
          best(
              slot,
              commit,
              avoided,
              link -> link.rankFor(slot) / 2 + (stragglers.contains(link) ? 1 << 30 : 0));
      if (store == null || !new Leg(store, slot).followed()) {
        return null;
      }
      legs.add(join(new Leg(store, slot), legs));
    }
    return legs;
  }

  /**
   * The stores that have far more calls waiting than the others. Passed over for as long as that
   * lasts, each gets as many wide queries as it can answer, and more as it warms up.
   */
  private List<StoreLink> stragglers() {
    int all = 0;
    int others = -1;
    for (StoreLink link : links) {
      if (link.health() == Health.ANSWERING) {
        all += link.outstanding();
        others++;
      }
    }
    List<StoreLink> stragglers = new ArrayList<>(0);
    for (StoreLink link : links) {
      int waiting = link.outstanding();
      if ((waiting - STRAGGLER_CALLS) * others > 2 * (all - waiting)) {
        stragglers.add(link);
      }
    }
    return stragglers;
  }

  /** Takes in the store's earlier leg of the same kind: each costs a scan, or an ad hoc image. */
  private static Leg join(Leg leg, List<Leg> legs) {
    for (int i = 0; i < legs.size(); i++) {
      if (legs.get(i).store() == leg.store() && legs.get(i).followed() == leg.followed()) {
        return new Leg(leg.store(), leg.slots() | legs.remove(i).slots());
      }
    }
    return leg;
  }

  /** Makes sure that silence is looked for, once a call has been made. */
  void watch() {
    if (!watching.get() && watching.compareAndSet(false, true)) {
      loop.schedule(WATCH_EVERY, this::lookForSilence);
    }
  }

  private @Nullable Leg bestFor(long left, long commit, Collection<StoreLink> avoided) {
    long slot = Long.lowestOneBit(left);
    StoreLink best =
        best(slot, commit, avoided, link -> link.outstanding() + link.handicapFor(slot));
    if (best == null) {
      return null;
    }
    Status status = best.status();
    if ((status.warmSlots() & slot) != 0) {
      return new Leg(best, left & status.warmSlots());
    }
    return new Leg(best, (status.slots() & slot) != 0 ? left & status.slots() : slot);
  }

  /** Of the stores with the fewest drawbacks, the one with the lowest cost. */
  private @Nullable StoreLink best(
      long slot, long commit, Collection<StoreLink> avoided, ToIntFunction<StoreLink> cost) {
    StoreLink best = null;
    long bestRank = Long.MAX_VALUE;
    for (StoreLink link : links) {
      long rank = ((long) drawbacks(link, slot, commit) << Integer.SIZE) + cost.applyAsInt(link);
      if (rank < bestRank && !avoided.contains(link)) {
        best = link;
        bestRank = rank;
      }
    }
    return best;
  }

  /** One bit for each reason not to ask a store, the gravest highest. */
  private static int drawbacks(StoreLink link, long slot, long commit) {
    Status status = link.status();
    return (link.health() == Health.UNREACHABLE ? 1 << 6 : 0)
        | ((status.slots() & slot) == 0 ? 1 << 5 : 0)
        | (link.health() == Health.SILENT ? 1 << 4 : 0)
        | (status.holds(commit) ? 0 : 1 << 3)
        | (link.lacksLiveRowsAt(commit) ? 1 << 2 : 0)
        | ((status.warmSlots() & slot) == 0 ? 1 << 1 : 0)
        | (status.draining() ? 1 : 0);
  }

  private void statusEnded(StoreLink link, Duration atLeast) {
    if (link.health() == Health.UNREACHABLE && !listed.contains(link.address())) {
      // Its calls must still be hedged.
      if (link.outstanding() == 0) {
        links.remove(link);
        return;
      }
    }
    Duration spacing = STATUS_SPACING.multipliedBy(Math.ceilDiv(links.size(), 4));
    loop.schedule(atLeast.plus(spacing), () -> link.askStatus(commitInUse, this::statusEnded));
    onStatus.run();
  }

  private boolean anotherAnswers(StoreLink silent) {
    return links.stream().anyMatch(link -> link != silent && link.health() == Health.ANSWERING);
  }

  private void lookForSilence() {
    watching.set(false);
    boolean waiting = false;
    for (StoreLink link : links) {
      waiting |= link.watch(() -> anotherAnswers(link));
    }
    if (waiting) {
      watch();
    }
  }
}
