package io.varve.router.scatter;

import io.varve.cluster.api.Timeouts;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How many legs of one shape a store has room for, and those that wait in the router for that room.
 * Safe for many threads.
 *
 * <p>Each answer grants credit for the time that its scan ran, and for a short wait. By Little's
 * law that adds up to the legs that keep the store busy with a short queue. It binds only while
 * answers come late. Further legs are then held, and their keys take turns, so that no queue lies
 * in a socket.
 *
 * <p>Holding costs nothing, so it begins at once. Refusing begins only when the queue stands: it is
 * not shrinking, and is either huge, or old and too long for a cold start. A key is then refused
 * what it asks beyond an equal share.
 */
final class Credit<T extends Credit.Waiter> {
  /** A leg, from when it is offered. */
  interface Waiter {
    int key();

    long sinceNanos();

    long deadlineNanos();
  }

  /** The wait that is allowed for, unless scans run for longer. */
  private static final double SHORT_WAIT_NANOS = Duration.ofMillis(20).toNanos();

  /** Credit fades over so many round trips, so each answer grants one part in so many of a leg. */
  private static final int TRIPS = 4;

  /**
   * Of short scans, it may always have what one core runs in this time. Going by answers alone,
   * credit would fall further and further under a delay that is no queue.
   */
  private static final double HARMLESS_NANOS = Duration.ofMillis(50).toNanos();

  private static final int LEAST_HARMLESS = 10;
  private static final int MOST_HARMLESS = 128;

  /** One scan moves the usual time of running by at most this factor. */
  private static final double RUN_STEP = 1.1;

  /** A standing queue holds what is answered in a round trip, and so many more. */
  private static final int SPARE = 3;

  /** A queue that has so many more legs than a moment ago is growing. */
  private static final int GROWTH = 8;

  /**
   * The most legs while the queue lies in the router's own sockets. No store need be late then, but
   * only refusals show which connections to turn away unread. So many still keep a store busy.
   */
  private static final int IN_A_FULL_ROUTER = 256;

  /** A standing queue keeps no older leg, and a queue's length is compared over this time. */
  private static final long STANDING_NANOS = Duration.ofMillis(400).toNanos();

  /** The store's. So many legs make no queue there, whatever else delays them. */
  private final IntSupplier cores;

  private final Int2IntOpenHashMap legsByKey = new Int2IntOpenHashMap(4);
  private final Int2ObjectLinkedOpenHashMap<Deque<T>> heldByKey =
      new Int2ObjectLinkedOpenHashMap<>(4);

  /** The held legs in order of age, among some that are held no more. */
  private final Deque<T> byAge = new ArrayDeque<>(0);

  private boolean oldestGoesNext;
  private int busiestKey;
  private int inFlight;
  private int held;
  private double granted;
  private double usualRunNanos = SHORT_WAIT_NANOS;
  private boolean timed;
  private long answeredAtNanos;
  private volatile long bindsUntilNanos;
  private long standsUntilNanos;

  /** How many legs it had at some recent time. */
  private int legsBefore;

  private long countedAtNanos;

  /** How many it has had answered since then. */
  private int answersSince;

  private long heldSinceNanos;

  Credit(IntSupplier cores, long now) {
    this.cores = cores;
    answeredAtNanos = now;
    bindsUntilNanos = now;
    standsUntilNanos = now;
  }

  /**
   * Whether a leg may be offered.
   *
   * @param crowded whether more legs wait for the store than a stall would leave
   * @param lasting whether a queue is known to stand
   */
  boolean admits(int key, boolean crowded, boolean lasting, long now) {
    if (!binds(now)) {
      return true;
    }
    synchronized (this) {
      boolean stands =
          lasting || now - standsUntilNanos < 0 || (crowded && legs() > legsBefore + GROWTH);
      if (!stands || fits(key, room())) {
        return true;
      }
      stand(now);
      return false;
    }
  }

  /** A leg that has waited in the router's sockets is not held as well. */
  synchronized boolean fitsInAFullRouter(int key, long now) {
    return fits(key, binds(now) ? Math.min(limit(), IN_A_FULL_ROUTER) : IN_A_FULL_ROUTER);
  }

  /**
   * Whether a key may add to a queue of so many legs. Others have that many beside a flooding key.
   */
  private boolean fits(int key, int room) {
    int others = legs() - (key == busiestKey ? 0 : legsByKey.get(busiestKey));
    return others < room || withinShare(key, room);
  }

  /** Tells whether the leg may be sent now. If not, it is held. */
  synchronized boolean offer(T leg, long now) {
    boolean sent =
        !binds(now) || (held == 0 && inFlight < limit()) || withinShare(leg.key(), limit());
    if (legsByKey.addTo(leg.key(), 1) > legsByKey.get(busiestKey)) {
      busiestKey = leg.key();
    }
    if (sent) {
      inFlight++;
    } else {
      heldSinceNanos = held++ == 0 ? now : heldSinceNanos;
      heldByKey.computeIfAbsent(leg.key(), _ -> new ArrayDeque<>(2)).add(leg);
      byAge.add(leg);
    }
    return sent;
  }

  /**
   * A held leg that the caller must now send, or null. Keys take turns. But a busy key would then
   * wait for as long as any queue lasts, so until that stands, every other turn is the oldest
   * leg's.
   */
  synchronized @Nullable T next(long now) {
    if (held == 0 || (binds(now) && inFlight >= limit())) {
      return null;
    }
    oldestGoesNext = !oldestGoesNext && now - standsUntilNanos >= 0;
    dropGone();
    int key = oldestGoesNext ? byAge.element().key() : heldByKey.firstIntKey();
    Deque<T> ofKey = heldByKey.getAndMoveToLast(key);
    T leg = ofKey.remove();
    if (ofKey.isEmpty()) {
      heldByKey.removeLast();
    }
    held--;
    inFlight++;
    return leg;
  }

  /**
   * The store has scanned a leg. Tells whether the answer was late.
   *
   * @param ownLagNanos the part of the round trip that may be the router's doing. Sending less for
   *     that would leave the store idle.
   */
  synchronized boolean scanned(T leg, long tripNanos, long ranNanos, long ownLagNanos, long now) {
    double ran = Math.max(0, ranNanos); // The store's figure is a difference.
    if (ran > 0) {
      usualRunNanos =
          timed ? Math.clamp(ran, usualRunNanos / RUN_STEP, usualRunNanos * RUN_STEP) : ran;
      timed = true;
    }
    double waitNanos = Math.max(SHORT_WAIT_NANOS, usualRunNanos) + (double) ownLagNanos;
    double memory = TRIPS * (usualRunNanos + waitNanos);
    granted *= Math.exp((double) Math.min(0, answeredAtNanos - now) / memory);
    granted += (ran + waitNanos) / memory;
    answeredAtNanos = now;
    answersSince++;
    ended(leg);
    boolean late = (double) tripNanos > ran + waitNanos;
    if (late) {
      bind(now);
    }
    return late;
  }

  /** The store has refused a leg or let it time out, so a queue stands there. */
  synchronized void unserved(T leg, long now) {
    ended(leg);
    bind(now);
    stand(now);
  }

  /** A leg has ended in any other way. */
  synchronized void ended(T leg) {
    inFlight--;
    forget(leg);
  }

  /**
   * For several times a second. It gives the held legs that the caller must refuse.
   *
   * @param prompt whether most of the store's answers are, so that it is not just slow for a while
   */
  synchronized List<T> review(boolean prompt, long now) {
    boolean due = now - countedAtNanos > STANDING_NANOS;
    double nanosEach = (double) (now - countedAtNanos) / answersSince;
    boolean stuck =
        due
            && legs() >= legsBefore
            && legs() > room()
            && Timeouts.outlastsAColdStart(now - heldSinceNanos, held, nanosEach);
    List<T> late = new ArrayList<>(0);
    for (Deque<T> ofKey : heldByKey.values()) {
      T oldest = ofKey.element();
      long patience =
          Timeouts.waitedOutNanos(prompt ? 0 : oldest.deadlineNanos() - oldest.sinceNanos());
      if (stuck && now - oldest.sinceNanos() > patience) {
        stand(now);
      }
      ofKey.removeIf(leg -> isTooLate(leg, now) && late.add(leg));
    }
    heldByKey.values().removeIf(Deque::isEmpty);
    held -= late.size();
    late.forEach(this::forget);
    dropGone();
    if (due) {
      count(now);
    }
    return late;
  }

  /** Takes out some held legs of a key, and gives them. */
  synchronized List<T> drop(int key, Predicate<T> which) {
    List<T> dropped = new ArrayList<>(0);
    Deque<T> ofKey = heldByKey.get(key);
    if (ofKey != null
        && ofKey.removeIf(leg -> which.test(leg) && dropped.add(leg))
        && ofKey.isEmpty()) {
      heldByKey.remove(key);
    }
    held -= dropped.size();
    dropped.forEach(this::forget);
    return dropped;
  }

  synchronized boolean isIdle(long now) {
    return legs() == 0 && !binds(now) && now - answeredAtNanos > Timeouts.LONG_QUEUE.toNanos();
  }

  /** The oldest held leg is the first of its key. */
  @SuppressWarnings("ReferenceEquality") // Legs are things, not values.
  private void dropGone() {
    for (T first; (first = byAge.peek()) != null; byAge.remove()) {
      Deque<T> ofKey = heldByKey.get(first.key());
      if (ofKey != null && ofKey.element() == first) {
        return;
      }
    }
  }

  private boolean isTooLate(T leg, long now) {
    long age = now - leg.sinceNanos();
    long left = leg.deadlineNanos() - now;
    return left < 0
        || age > Math.max(Timeouts.LONG_QUEUE.toNanos(), left)
        || (age > STANDING_NANOS && now - standsUntilNanos < 0);
  }

  private int limit() {
    double harmless = Math.min(HARMLESS_NANOS / usualRunNanos, MOST_HARMLESS);
    return Math.max(
        cores.getAsInt(), 1 + (int) Math.max(granted, harmless < LEAST_HARMLESS ? 0 : harmless));
  }

  private int room() {
    return limit() + (int) granted + SPARE;
  }

  /** Whether a key with one more leg would have no more than an equal share of so many. */
  private boolean withinShare(int key, int legs) {
    int own = legsByKey.get(key);
    return (own + 1L) * (legsByKey.size() + (own == 0 ? 1 : 0)) <= legs;
  }

  private int legs() {
    return inFlight + held;
  }

  private void forget(T leg) {
    if (legsByKey.addTo(leg.key(), -1) == 1) {
      legsByKey.remove(leg.key());
    }
  }

  private boolean binds(long now) {
    return now - bindsUntilNanos < 0;
  }

  /** A store that stops answering is no longer spared, since nothing is known of its room. */
  private void bind(long now) {
    if (!binds(now)) {
      count(now);
    }
    bindsUntilNanos = now + Timeouts.SHARD_WAIT.toNanos() + (long) (TRIPS * usualRunNanos);
  }

  private void stand(long now) {
    standsUntilNanos = now + Timeouts.LONG_QUEUE.toNanos();
  }

  private void count(long now) {
    legsBefore = legs();
    answersSince = 0;
    countedAtNanos = now;
  }
}
