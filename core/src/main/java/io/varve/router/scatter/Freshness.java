package io.varve.router.scatter;

import static io.varve.cluster.api.Timeouts.PAUSE;
import static io.varve.cluster.api.Timeouts.STALE_AFTER;

import io.varve.base.Loop;
import io.varve.cluster.api.Timeouts;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.router.freshness.OlderMarks;
import io.varve.router.freshness.Served;
import io.varve.timeline.Timeline;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Knows how old a router's snapshot is, and why. Only a router that is cut off from the leader or
 * from object storage may answer without acknowledged rows. The loop tells it what happens, and any
 * thread may ask.
 */
final class Freshness {
  /** The first of these that applies is the state. */
  enum State {
    /** The snapshot was current a moment ago. Queries run. */
    FRESH,
    /** Stores keep publishing, but only what is stale already. Queries are refused. */
    STORES_OVERLOADED,
    /** The router's own slowness keeps it from the leader. Queries wait. */
    STARVED,
    /** Stores can load nothing newer. Queries run, and are marked stale. */
    NO_STORAGE,
    /** The router has just started or woken, or stores have yet to load an epoch. Queries wait. */
    CATCHING_UP,
    /** No leader answers. Queries run, and are marked stale. */
    NO_LEADER;

    boolean serves() {
      return this == FRESH || this == NO_STORAGE || this == NO_LEADER;
    }
  }

  /** Everything acknowledged before a time is at or below a commit. */
  private record Confirmation(long commit, long atNanos) {}

  private final Loop loop;
  private final TimelineFeed feed;
  private final Stores stores;
  private final StorageOutage outage;
  private final Deque<Confirmation> confirmations = new ArrayDeque<>();
  private volatile long confirmedAt;
  private volatile long tickedAt;
  private volatile long awakeSince;
  private volatile long missedLeaderAt = Served.NEVER;
  private volatile boolean wasFresh;
  private volatile boolean cutOff;

  /** A state that only the loop can tell. */
  private volatile @Nullable State trouble;

  /** When stores first published a snapshot that was stale already. */
  private @Nullable Long behindSince;

  /** Whether the leader, storage and every store have worked since the snapshot was last fresh. */
  private boolean onlyLoadExplains;

  private boolean overloaded;

  Freshness(Loop loop, TimelineFeed feed, Stores stores, StorageOutage outage) {
    this.loop = loop;
    this.feed = feed;
    this.stores = stores;
    this.outage = outage;
    awakeSince = loop.nanos();
    tickedAt = awakeSince;
    confirmedAt = awakeSince - 2 * STALE_AFTER.toNanos();
  }

  State stateFor(long askedAtNanos) {
    State known = trouble;
    if (!staleFor(askedAtNanos)) {
      return State.FRESH;
    } else if (known != null) {
      return known;
    } else if (outage.isOn()) {
      return State.NO_STORAGE;
    }
    return mayCatchUp() ? State.CATCHING_UP : State.NO_LEADER;
  }

  /**
   * Whether the snapshot is too old for a query that was asked at a given time. Ask this before
   * taking the snapshot, which is then at least as fresh.
   */
  boolean staleFor(long askedAtNanos) {
    return askedAtNanos - confirmedAt > STALE_AFTER.toNanos();
  }

  /** For {@link OlderMarks} alone. */
  long missedLeaderAtNanos() {
    return missedLeaderAt;
  }

  /**
   * The latest time at which the snapshot being served is known to have been current, or {@link
   * Served#NEVER}. Ask this before taking the snapshot too.
   */
  long confirmedAtNanos() {
    return wasFresh ? confirmedAt : Served.NEVER;
  }

  /** If not, the router is still starting. */
  boolean wasFresh() {
    return wasFresh;
  }

  /**
   * Whether it hears neither the leader nor any store. Queries that waited would only miss another
   * router, and fall on the stores together later.
   */
  boolean cutOff() {
    return cutOff;
  }

  /** For the loop, several times in each {@link Timeouts#PAUSE}. */
  void tick() {
    long now = loop.nanos();
    boolean wasCutOff = cutOff;
    boolean paused = now - tickedAt > PAUSE.toNanos();
    cutOff = !paused && !justWoke(now) && !hearsLeader(now) && stores.noneWorks();
    if (paused || (wasCutOff && !cutOff)) {
      awakeSince = now;
    }
    if (!hearsLeader(now) && (wasFresh || feed.leaderless())) {
      missedLeaderAt = now;
    }
    tickedAt = now;
    outage.look();
  }

  /**
   * Notes the commit that is being served, or -1.
   *
   * @param advanced whether it is new
   * @return whether stores are overloaded, which queries learn only with {@link #settle}
   */
  boolean note(long commit, boolean advanced) {
    long heardAt = feed.confirmedAtNanos();
    Timeline heard = feed.current();
    long latest = confirmations.isEmpty() ? confirmedAt : confirmations.getLast().atNanos;
    if (heard != null && heardAt > latest) {
      confirmations.add(new Confirmation(heard.commit(), heardAt));
    }
    while (!confirmations.isEmpty() && confirmations.getFirst().commit <= commit) {
      confirmedAt = Math.max(confirmedAt, confirmations.removeFirst().atNanos);
    }
    long now = loop.nanos();
    wasFresh |= !staleFor(now);
    boolean excused =
        !wasFresh || !staleFor(now) || !hearsLeader(now) || justWoke(now) || stores.stalled();
    // Only what stores publish counts: those that are paused or lost are likely to be back at once.
    if (excused) {
      behindSince = null;
      overloaded = false;
    } else if (advanced && behindSince == null) {
      behindSince = now;
    } else if (advanced && behindSince != null) {
      overloaded = now - behindSince > Timeouts.STORES_OVERLOADED.minus(STALE_AFTER).toNanos();
    }
    // Stores that answer all along, and still publish nothing, are too busy for that.
    onlyLoadExplains = !staleFor(now) || (onlyLoadExplains && !excused && stores.allWork());
    overloaded |= onlyLoadExplains && now - confirmedAt > 2 * STALE_AFTER.toNanos();
    return overloaded;
  }

  void settle() {
    trouble = overloaded ? State.STORES_OVERLOADED : !cutOff && starved() ? State.STARVED : null;
  }

  /**
   * After a pause or a cut the leader has had no time to answer, or stores none to load. A new
   * router may begin far behind, and waits for as long as a leader answers it.
   */
  private boolean mayCatchUp() {
    long now = loop.nanos();
    return (!wasFresh && !feed.leaderless())
        || now - tickedAt > PAUSE.toNanos()
        || justWoke(now)
        || hearsLeader(now);
  }

  /** One that is only cut off hears its stores in time, and has given the leader up. */
  private boolean starved() {
    Timeline heard = feed.current();
    return heard != null
        && loop.nanos() - feed.confirmedAtNanos() > STALE_AFTER.minus(PAUSE).toNanos()
        && (stores.heardOnlyLate() || (!feed.leaderless() && stores.anyPast(heard.commit())));
  }

  private boolean justWoke(long now) {
    return now - awakeSince < STALE_AFTER.toNanos();
  }

  private boolean hearsLeader(long now) {
    return now - feed.confirmedAtNanos() < STALE_AFTER.toNanos();
  }
}
