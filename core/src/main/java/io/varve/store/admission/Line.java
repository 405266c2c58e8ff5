package io.varve.store.admission;

import io.varve.base.Clock;
import io.varve.cluster.api.Timeouts;
import io.varve.store.scheduler.FairQueue;
import io.varve.store.scheduler.RunQueue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Some places of one {@link ScanClass}, and the scans that wait for them. Safe for many threads.
 *
 * <p>The next free place goes to the flow that has held places least. So only flows that ask for
 * more than their share grow old here, and refusing the oldest scans refuses those.
 */
final class Line {
  /** In a standing queue, scans are refused at this age. */
  private static final Duration LATE = Duration.ofMillis(200);

  /**
   * A scan is not late until every place has changed hands, and so many more times. Until then the
   * store has stalled or its scans are slow, but few are ahead.
   */
  private static final int PASSED_OVER = 8;

  /**
   * The same for a queue to begin to stand, for which as many scans must also wait. So a few dozen
   * clients can share a slow store.
   */
  private static final int TO_STAND = 32;

  /** So many waiting scans of a key, or keys of a shape, show that the next belongs here too. */
  private static final int FLOOD = 16;

  /** So many waiting scans are more than a stall leaves of a light load. */
  private static final int LEAST_CROWD = 2_048;

  private static final int CROWD_A_CORE = 512;

  /** A long queue is cut a part at a time, or the scan that came upon it would wait for that. */
  private static final int REFUSED_AT_ONCE = 8;

  private static final ThreadLocal<Teller> TELLER = ThreadLocal.withInitial(Teller::new);

  /**
   * Tells scans on one thread that their waits have ended. One that is told may free its place at
   * once, and so may thousands in turn, which must not each add to the stack.
   */
  private static final class Teller {
    private static final int DEEPEST = 32;

    private final Queue<Runnable> putOff = new ArrayDeque<>();
    private int depth;

    void tell(List<Runnable> ends) {
      if (depth == DEEPEST) {
        putOff.addAll(ends);
        return;
      }
      depth++;
      try {
        ends.forEach(Runnable::run);
        while (depth == 1 && !putOff.isEmpty()) {
          putOff.remove().run();
        }
      } finally {
        depth--;
      }
    }
  }

  private enum State {
    NEW,
    WAITING,
    PLACED,
    LEFT
  }

  /** One scan's way through this line. Its states only go forward. */
  final class Claim {
    final Ticket ticket;

    /** It ends when the wait does, and fails if that was in vain. */
    final CompletableFuture<@Nullable Void> admitted = new CompletableFuture<>();

    private final int size;
    private volatile State state = State.NEW;
    private long sinceNanos;

    /** What the line's count of places given out will be once every one has changed hands. */
    private long renewedAt;

    private FairQueue.@Nullable Turn<Claim> turn;

    Claim(Ticket ticket, int lackedFiles) {
      this.ticket = ticket;
      size = scanClass.placesFor(lackedFiles);
    }

    ScanClass scanClass() {
      return scanClass;
    }

    /** Whether other scans wait for a place in its line. */
    boolean isFollowed() {
      return waiting > 0;
    }

    /** A place that is free while nobody waits is not charged to any flow. */
    void join() {
      if (state == State.NEW) {
        change(now -> {
          if (state == State.NEW && taken < places && byAge.isEmpty()) {
            place(now);
          } else if (state == State.NEW) {
            state = State.WAITING;
            sinceNanos = now;
            renewedAt = admissions + taken;
            queuedSinceNanos = byAge.isEmpty() ? now : queuedSinceNanos;
            byAge.add(this);
            fair.add(ticket.flow.path(), this);
          }
        });
      }
    }

    /** If it is still waiting, that ends as if it had been admitted. */
    void leave() {
      if (state == State.LEFT) {
        return;
      }
      change(now -> {
        if (state == State.PLACED) {
          taken -= size;
          placed--;
          if (turn != null) {
            fair.charge(turn, size * Math.max(0, now - sinceNanos));
          }
        } else if (state != State.LEFT) {
          dequeue(now);
          untold.add(() -> admitted.complete(null));
        }
        state = State.LEFT;
      });
    }

    /** Begun later, it would be stopped half done. A short timeout is left to end in 504. */
    boolean isOverdue(long now) {
      return now - sinceNanos > Math.max(Timeouts.LONG_QUEUE.toNanos(), timeoutNanos() / 2);
    }

    private long timeoutNanos() {
      return ticket.deadlineNanos - sinceNanos;
    }

    private void place(long now) {
      taken += size;
      placed++;
      state = State.PLACED;
      sinceNanos = now;
      untold.add(() -> admitted.complete(null));
    }

    private void dequeue(long now) {
      if (byAge.remove(this)) {
        ticket.waited(now - sinceNanos);
        if (turn == null) {
          fair.remove(ticket.flow.path(), this);
        }
      }
    }

    private void fail(RuntimeException failure, long now) {
      dequeue(now);
      state = State.LEFT;
      untold.add(() -> admitted.completeExceptionally(failure));
    }
  }

  final ScanClass scanClass;
  private final Clock clock;
  private final int places;
  private final int crowd;
  private final Supplier<Refusal> refusals;
  private final FairQueue<Claim> fair = new FairQueue<>(RunQueue.SLICE.toNanos());
  private final SequencedSet<Claim> byAge = new LinkedHashSet<>();

  /** The ends of waits, which are told once the lock is free, since scans go on from them. */
  private List<Runnable> untold = new ArrayList<>();

  private volatile int waiting;
  private int taken;
  private int placed;
  private long admissions;
  private long queuedSinceNanos;
  private long lateAtNanos;
  private boolean standing;

  Line(ScanClass scanClass, int cores, Clock clock, Supplier<Refusal> refusals) {
    this.scanClass = scanClass;
    this.clock = clock;
    this.refusals = refusals;
    places = scanClass.places(cores);
    crowd = Math.max(LEAST_CROWD, CROWD_A_CORE * cores);
  }

  synchronized int placed() {
    return placed;
  }

  int waiting() {
    return waiting;
  }

  boolean isFloodedBy(Flow flow) {
    if (waiting < FLOOD) {
      return false;
    }
    synchronized (this) {
      return fair.breadth(flow.pathToShape()) >= FLOOD || fair.breadth(flow.path()) >= FLOOD;
    }
  }

  /** Ends some of the waits. */
  void dismiss(Predicate<Claim> which, Supplier<? extends RuntimeException> reason) {
    if (waiting > 0) {
      change(
          now -> byAge.stream().filter(which).toList().forEach(it -> it.fail(reason.get(), now)));
    }
  }

  /** Makes a change, refuses those who are then too late, and hands on the free places. */
  private void change(LongConsumer change) {
    long now = clock.nanos();
    List<Runnable> ended;
    synchronized (this) {
      change.accept(now);
      for (int i = 0;
          i < REFUSED_AT_ONCE && !byAge.isEmpty() && standsIn(byAge.getFirst(), now);
          i++) {
        byAge.getFirst().fail(refusals.get(), now);
      }
      for (FairQueue.Turn<Claim> turn; taken < places && (turn = fair.poll()) != null; ) {
        admit(turn, now);
      }
      waiting = byAge.size();
      if (untold.isEmpty()) {
        return;
      }
      ended = untold;
      untold = new ArrayList<>();
    }
    TELLER.get().tell(ended);
  }

  private void admit(FairQueue.Turn<Claim> turn, long now) {
    Claim claim = turn.task();
    claim.turn = turn;
    admissions += claim.size;
    if (claim.isOverdue(now)) {
      fair.charge(turn, 0);
      claim.fail(refusals.get(), now);
    } else {
      claim.dequeue(now);
      claim.place(now);
    }
  }

  /**
   * Whether the oldest scan is late in a standing queue. A queue stands once a scan has waited in
   * it for too long, and until none has been late for {@link Timeouts#LONG_QUEUE}. So a burst or a
   * cold start is waited out, and a lasting flood has a short queue.
   */
  private boolean standsIn(Claim oldest, long now) {
    long age = now - oldest.sinceNanos;
    long passedOver = admissions - oldest.renewedAt;
    if (age < LATE.toNanos() || passedOver < PASSED_OVER) {
      return false;
    }
    long timeout = oldest.timeoutNanos();
    boolean crowded = byAge.size() > crowd;
    boolean passing =
        !crowded
            && scanClass.needsOnlyCores()
            && !Timeouts.outlastsAColdStart(
                now - queuedSinceNanos, byAge.size(), (double) age / (double) passedOver);
    long patience = passing ? timeout : scanClass.patienceNanos(crowded ? 0 : timeout);
    standing =
        (standing && now - lateAtNanos < Timeouts.LONG_QUEUE.toNanos())
            || (age >= Math.min(timeout / 2, patience)
                && Math.min(passedOver, byAge.size()) >= TO_STAND);
    lateAtNanos = now;
    return standing;
  }
}
