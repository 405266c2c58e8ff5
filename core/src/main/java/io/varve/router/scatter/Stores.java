package io.varve.router.scatter;

import io.varve.base.Loop;
import io.varve.base.MemoryLine;
import io.varve.cluster.api.StoreApi;
import io.varve.cluster.api.StoreApi.Status;
import io.varve.router.scatter.StoreLink.Health;
import io.varve.rpc.Rpc;
import io.varve.schema.ShardRange;
import io.varve.schema.Shards;
import io.varve.schema.Slots;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The stores that a router knows, and the choice among them. */
@SuppressWarnings("ReferenceEquality") // What a snapshot did not change is the same object.
final class Stores {
  /** Stores count as fetching while one answer in so many has waited for object storage. */
  private static final int FETCHING_ANSWERS = 1_000;

  private static final Duration WATCH_EVERY = Duration.ofMillis(5);

  /** A router asks each store for news at most this often, and less often when there are many. */
  private static final Duration STATUS_SPACING = Duration.ofMillis(4);

  /** A pinned commit keeps its fresh rows on the stores' heaps, beside all that came since. */
  static final Duration MAX_PIN = Duration.ofSeconds(20);

  private static final Duration TIMELINE_WAIT = Duration.ofSeconds(20);

  /** An earlier commit, on which a query may still start scans. */
  private record Pin(long commit, long atNanos) {}

  private final Queue<Pin> pins = new ConcurrentLinkedQueue<>();
  private final Loop loop;
  private final Rpc rpc;
  private final @Nullable String zone;
  private final Runnable onStatus;
  private final List<StoreLink> links = new CopyOnWriteArrayList<>();
  private final MemoryLine views = new MemoryLine(ViewTurns.ROUTER_BYTES);
  private final AtomicBoolean watching = new AtomicBoolean();
  private long commitInUse = StoreApi.Watch.NO_COMMIT;
  private List<Node> nodes = List.of();
  private List<String> listed = List.of();

  /** Threads race for it, and a lost count does no harm. */
  private int answersUntilCached;

  Stores(Loop loop, Rpc rpc, @Nullable String zone, Runnable onStatus) {
    this.loop = loop;
    this.rpc = rpc;
    this.zone = zone;
    this.onStatus = onStatus;
  }

  /** Links to new stores. One that has lost its session is kept for as long as it answers. */
  void follow(Timeline timeline) {
    if (timeline.nodes() == nodes) {
      return;
    }
    nodes = timeline.nodes();
    listed = StoreApi.stores(timeline).stream().map(Node::rpc).toList();
    linkTo(StoreApi.stores(timeline));
  }

  void linkTo(List<Node> stores) {
    for (Node store : stores) {
      if (links.stream().noneMatch(link -> link.address().equals(store.rpc()))) {
        StoreLink link = new StoreLink(store.name(), store.rpc(), loop, rpc, views);
        links.add(link);
        links.forEach(each -> each.shareWith(links.size()));
        link.askStatus(commitsInUse(), this::statusEnded);
      }
      boolean far = zone != null && !zone.equals(store.zone());
      links.stream()
          .filter(link -> link.address().equals(store.rpc()))
          .forEach(link -> link.far = far);
    }
  }

  /** Has stores keep a commit. One that is far ahead of the others would soon drop it. */
  void keep(long commit) {
    commitInUse = commit;
  }

  /** Has stores keep a commit until the result is run. Any thread may call it. */
  Runnable pin(long commit) {
    Pin pin = new Pin(commit, loop.nanos());
    pins.add(pin);
    return () -> pins.remove(pin);
  }

  private long[] commitsInUse() {
    LongStream pinned =
        pins.stream()
            .filter(pin -> loop.nanos() - pin.atNanos < MAX_PIN.toNanos())
            .mapToLong(Pin::commit);
    return LongStream.concat(LongStream.of(commitInUse), pinned).distinct().toArray();
  }

  /** The slots that an answering store has published at a commit. */
  long slotsAt(long commit) {
    return slotsOf(commit, link -> link.holds(commit));
  }

  /** The same for one table. */
  long slotsAt(long table, long commit) {
    return slotsOf(commit, link -> link.holds(table, commit));
  }

  /**
   * Those, and the slots of stores that had it when they last said that they wait for storage. They
   * may be silent now, but will have nothing later when they are back.
   */
  long slotsKeptAt(long commit) {
    return slotsOf(
        commit, link -> link.holds(commit) || (link.stalled() && link.status().holds(commit)));
  }

  /** Those, and the slots of stores that are moving on to newer commits, however far behind. */
  long slotsSoonAt(long commit) {
    return slotsOf(commit, link -> link.holds(commit) || link.advancing() || link.stalled());
  }

  /** The slots that no store has at a commit yet, but that one is working towards. */
  long slotsLateFor(long commit) {
    return slotsSoonAt(commit) & ~slotsAt(commit);
  }

  /** The slots that an answering store has at a commit with all the live rows that it names. */
  long wholeSlotsAt(long commit) {
    return slotsOf(
        commit, link -> link.holds(commit) && !link.status().epochs().shortImages().anyAt(commit));
  }

  /** The same for one table. */
  long wholeSlotsAt(long table, long commit) {
    return slotsOf(
        commit,
        link ->
            link.holds(table, commit) && !link.status().epochs().shortImages().has(table, commit));
  }

  /** The slots that an answering store has at a commit, and for which it misses no writer. */
  long slotsWithWritersAt(long commit) {
    return slotsOf(commit, link -> link.holds(commit) && !link.status().missesWriter());
  }

  /** Whether some slot of some table can be read at a commit. */
  boolean anyAt(long commit) {
    return slotsOf(
            commit, link -> link.health() == Health.ANSWERING && link.status().hasEpoch(commit))
        != 0;
  }

  /** The slots of which some stores together have every stripe. */
  private long slotsOf(long commit, Predicate<StoreLink> counts) {
    Shards shards = Shards.NONE;
    for (StoreLink link : links) {
      shards =
          counts.test(link) ? shards.plus(link.status().holding().at(commit).shards()) : shards;
    }
    return shards.slotsInAll(Shards.ALL_STRIPES);
  }

  /** Whether it knows of stores, and none has answered lately. */
  boolean noneWorks() {
    return !links.isEmpty() && links.stream().noneMatch(StoreLink::working);
  }

  boolean allWork() {
    return !links.isEmpty()
        && links.stream()
            .allMatch(link -> link.working() && link.health() != StoreLink.Health.UNREACHABLE);
  }

  /** Whether no store's status comes in time, as when this router is too busy to read them. */
  boolean heardOnlyLate() {
    return links.stream().anyMatch(StoreLink::statusOverdue)
        && links.stream()
            .allMatch(link -> link.statusOverdue() || link.health() == Health.UNREACHABLE);
  }

  boolean anyPast(long commit) {
    return links.stream().anyMatch(link -> link.status().commit() > commit);
  }

  /** Whether object storage keeps some store from newer commits. */
  boolean stalled() {
    return links.stream().anyMatch(link -> link.health() != Health.UNREACHABLE && link.stalled());
  }

  /** Whether it does so by failing, and not only by taking long. */
  boolean refusedByStorage() {
    return links.stream()
        .anyMatch(link ->
            link.health() != Health.UNREACHABLE
                && link.status().epochs().progress() == StoreApi.Progress.FAILING);
  }

  /** The latest commit at which answering stores have every slot. */
  OptionalLong latestHeld() {
    return links.stream()
        .flatMapToLong(link -> LongStream.of(link.status().epochs().held()))
        .distinct()
        .filter(commit -> slotsAt(commit) == Slots.ALL)
        .max();
  }

  /** Takes the timeline of a commit from a store that holds it. */
  CompletableFuture<Timeline> timelineAt(long commit) {
    StoreLink holder =
        links.stream()
            .filter(link -> link.status().holds(commit))
            .min(Comparator.comparing(StoreLink::health))
            .orElseThrow();
    return rpc.call(holder.address(), StoreApi.TIMELINE, commit, TIMELINE_WAIT);
  }

  /** Whether every answering store that takes queries has published a commit. */
  boolean allAt(long commit) {
    for (StoreLink link : links) {
      Status status = link.status();
      if (link.health() == Health.ANSWERING
          && !status.holding().warm().isEmpty()
          && !status.holds(commit)) {
        return false;
      }
    }
    return true;
  }

  /** Notes whether an answer had to wait for object storage. */
  void noteAnswer(boolean fetched) {
    if (fetched) {
      answersUntilCached = FETCHING_ANSWERS;
    } else if (answersUntilCached > 0) {
      answersUntilCached--;
    }
  }

  private Routing routing(ScanPlan plan, Collection<StoreLink> avoided) {
    return new Routing(links, plan, avoided, answersUntilCached > 0);
  }

  /** Divides slots among few and good stores, or gives null if all are to be avoided. */
  @Nullable List<Leg> route(ScanPlan plan, Collection<StoreLink> avoided) {
    return routing(plan, avoided).legsFor(plan.anchors());
  }

  /**
   * Legs for some shards at stores that can start on them at once, and are as likely as another to
   * have the live rows. Gives null if there are none.
   */
  @Nullable List<Leg> standIns(
      ShardRange shards, StoreLink replaced, ScanPlan plan, Collection<StoreLink> avoided) {
    List<Leg> legs = routing(plan, avoided).legsFor(shards);
    boolean mayLack = replaced.isShortFor(plan);
    for (Leg other : legs == null ? List.<Leg>of() : legs) {
      if (!other.promising(plan) || (!mayLack && other.store().isShortFor(plan))) {
        return null;
      }
    }
    return legs;
  }

  /** The caller may change the list. */
  List<StoreLink> withoutRoomFor(Flow flow) {
    List<StoreLink> full = new ArrayList<>();
    for (StoreLink link : links) {
      if (!link.admits(flow)) {
        full.add(link);
      }
    }
    return full;
  }

  /** Makes sure that silence is looked for, once a call has been made. */
  void watch() {
    if (!watching.get() && watching.compareAndSet(false, true)) {
      loop.schedule(WATCH_EVERY, this::lookForSilence);
    }
  }

  private void statusEnded(StoreLink link, Duration atLeast) {
    if (link.health() == Health.UNREACHABLE && !listed.contains(link.address())) {
      // Its calls must still be hedged, and having heard it lately shows that we are not cut off.
      if (link.outstanding() == 0 && !link.working()) {
        links.remove(link);
        links.forEach(each -> each.shareWith(links.size()));
        return;
      }
    }
    Duration spacing = STATUS_SPACING.multipliedBy(Math.ceilDiv(links.size(), 4));
    loop.schedule(atLeast.plus(spacing), () -> link.askStatus(commitsInUse(), this::statusEnded));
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
