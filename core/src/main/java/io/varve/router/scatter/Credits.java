package io.varve.router.scatter;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A router's {@link Credit} for each shape at one store, and what those share: how many legs wait
 * for the store, for how long they have, and whether its answers are prompt. Safe for many threads.
 */
final class Credits<T extends Credit.Waiter> {
  /**
   * A router's stores may hold this many legs between them before a young queue stands. That is a
   * fifth of a second at 30,000 queries a second, and four seconds at 1,500.
   */
  private static final int CROWD = 6_144;

  private static final int LEAST_CROWD = 512;

  /**
   * A queue of at least that many stands once it has outlasted so many answers. That of a client
   * which limits its connections gets neither huge nor old here, but does so in the client.
   */
  private static final int LASTING = 16_384;

  private static final int RECENT_ANSWERS = 256;
  private static final float FEW_LATE = 0.25f;

  /** Sends a leg, and later reports its end together with the same credit. */
  interface Sender<T extends Credit.Waiter> {
    void send(T leg, Credit<T> credit, long now);
  }

  private final Map<Integer, Credit<T>> byShape = new ConcurrentHashMap<>();
  private final AtomicInteger outstanding = new AtomicInteger();
  private final Sender<T> sender;
  private volatile int crowd = CROWD;
  private volatile int cores = 1;

  // Any thread writes these two, since a lost update does no harm.
  private float lateShare = 1;
  private int answersInAQueue;

  Credits(Sender<T> sender) {
    this.sender = sender;
  }

  /** Notes how many stores the router has. */
  void shareWith(int stores) {
    crowd = Math.max(LEAST_CROWD, CROWD / stores);
  }

  /** Notes how many scans the store can run at once. */
  void runsOn(int storeCores) {
    cores = storeCores;
  }

  /** The legs that are held or in flight. */
  int outstanding() {
    return outstanding.get();
  }

  /** Whether a leg may be offered. A router is full while requests wait in its own sockets. */
  boolean admits(Flow flow, boolean routerFull, long now) {
    Credit<T> credit = byShape.get(flow.shape());
    return credit == null
        || (credit.admits(flow.key(), outstanding() > crowd, answersInAQueue == LASTING, now)
            && (!routerFull || credit.fitsInAFullRouter(flow.key(), now)));
  }

  /** Sends a leg, now or once there is room. */
  void offer(T leg, int shape, long now) {
    Credit<T> credit = byShape.get(shape);
    if (credit == null) {
      credit = byShape.computeIfAbsent(shape, _ -> new Credit<>(() -> cores, now));
    }
    outstanding.incrementAndGet();
    if (credit.offer(leg, now)) {
      sender.send(leg, credit, now);
    }
  }

  /** Sends the held legs for which there is room. */
  void sendHeld(Credit<T> credit, long now) {
    for (T next; (next = credit.next(now)) != null; ) {
      sender.send(next, credit, now);
    }
  }

  /** See {@link Credit#scanned}. */
  void scanned(T leg, Credit<T> credit, long tripNanos, long ranNanos, long ownLagNanos, long now) {
    countEnd();
    boolean late = credit.scanned(leg, tripNanos, ranNanos, ownLagNanos, now);
    lateShare += ((late ? 1 : 0) - lateShare) / RECENT_ANSWERS;
  }

  /** The store has refused a leg or let it time out, so a queue stands there. */
  void unserved(T leg, Credit<T> credit, long now) {
    countEnd();
    credit.unserved(leg, now);
  }

  /** A leg that was sent has ended in any other way. */
  void ended(T leg, Credit<T> credit) {
    countEnd();
    credit.ended(leg);
  }

  /**
   * For several times a second. It hands over the legs that have been held for too long, and
   * forgets shapes that are out of use.
   */
  void review(long now, Consumer<T> refuse) {
    for (Credit<T> credit : byShape.values()) {
      endUnsent(credit.review(lateShare < FEW_LATE, now), refuse);
      sendHeld(credit, now);
    }
    byShape.values().removeIf(credit -> credit.isIdle(now));
  }

  /** Takes out some held legs of a flow, and hands them over. */
  void drop(Flow flow, Predicate<T> which, Consumer<T> refuse) {
    Credit<T> credit = byShape.get(flow.shape());
    if (credit != null) {
      endUnsent(credit.drop(flow.key(), which), refuse);
    }
  }

  /** Whether it has forgotten every shape. */
  boolean isEmpty() {
    return byShape.isEmpty();
  }

  private void endUnsent(List<T> legs, Consumer<T> refuse) {
    for (T leg : legs) {
      outstanding.decrementAndGet();
      refuse.accept(leg);
    }
  }

  private void countEnd() {
    answersInAQueue =
        outstanding.decrementAndGet() < LEAST_CROWD ? 0 : Math.min(answersInAQueue + 1, LASTING);
  }
}
