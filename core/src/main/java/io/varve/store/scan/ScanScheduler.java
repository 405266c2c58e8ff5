package io.varve.store.scan;

import io.varve.base.Clock;
import io.varve.query.exec.Scan;
import io.varve.store.cache.Stint;
import io.varve.store.scan.ScanWork.Piece;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs scans so that long ones never delay short ones.
 *
 * <p>A scan gets one slice of time on the thread that starts it, which is all that most need. The
 * rest goes to other threads and {@link FairTurns takes turns} there slice by slice, in more lanes
 * as it proves long enough to pay for them. Only a few lanes of scans that have run for long go on
 * at once, which bounds their memory.
 */
public final class ScanScheduler {
  private static final Duration FIRST_SLICE = Duration.ofNanos(400_000);
  private static final Duration SLICE = Duration.ofMillis(1);
  private static final int CROWD = 256;
  private static final int SLICES_UNTIL_LONG = 100;

  // Another lane must be woken, and must build groups of its own, which are then merged.
  private static final long LANE_NANOS = 400_000;
  private static final long LANE_NANOS_PER_HELD_BYTE = 2;
  private static final int PIECES_PER_LANE = 4;

  /** A scan that is expected to take this long goes straight to its lanes. */
  private static final long WIDE_AT_ONCE_NANOS = 2_000_000;

  private final Clock clock;
  private final FairTurns turns;
  private final int maxLanes;
  private final Duration stint;
  private final AtomicInteger runningLanes = new AtomicInteger();
  private final Deque<Lane> waitingLong = new ArrayDeque<>();
  private int runningLong;

  /** A slice that takes longer than {@code stint} fails its scan with {@link Stint.Overrun}. */
  public ScanScheduler(Clock clock, FairTurns turns, int maxLanes, Duration stint) {
    this.stint = stint;
    this.clock = clock;
    this.turns = turns;
    this.maxLanes = maxLanes;
  }

  /** Adds every piece to {@code scan}, or to others from {@code more}, and gives the whole. */
  CompletableFuture<Scan> run(int shape, Pieces pieces, Scan scan, Supplier<Scan> more) {
    Run run = new Run(turns.slices(shape), pieces, more);
    Shares.Share share = run.shares.open();
    if (pieces.expectedNanos() < WIDE_AT_ONCE_NANOS && run.slice(scan, share, FIRST_SLICE)) {
      return CompletableFuture.completedFuture(scan);
    }
    scan.linger();
    long heldBytes = scan.heldBytes();
    new Lane(run, share, scan).start();
    run.widen(heldBytes);
    return run.result;
  }

  int running() {
    return runningLanes.get();
  }

  /** Whether a new scan should queue before it starts, since a started one holds memory. */
  public boolean crowded() {
    return runningLanes.get() > CROWD;
  }

  private synchronized void admitLong(Lane lane) {
    if (runningLong < maxLanes) {
      runningLong++;
      lane.queue();
    } else {
      waitingLong.add(lane);
    }
  }

  private synchronized void releaseLong() {
    runningLong--;
    if (!waitingLong.isEmpty()) {
      admitLong(waitingLong.removeFirst());
    }
  }

  /** One scan, over all its lanes. It never waits for a lane that has yet to take a piece. */
  @SuppressWarnings("ReferenceEquality") // Scans are things, not values.
  private final class Run {
    private final Executor threads;
    private final List<Piece> pieces;
    private final long expectedNanos;
    private final Supplier<Scan> more;
    private final Shares shares;
    private final AtomicLong spentNanos = new AtomicLong();
    private final CompletableFuture<Scan> result = new CompletableFuture<>();
    private int lanes = 1;
    private int working = 1;
    private @Nullable Scan finished;

    Run(Executor threads, Pieces pieces, Supplier<Scan> more) {
      this.threads = threads;
      this.pieces = pieces.list();
      this.expectedNanos = pieces.expectedNanos();
      this.more = more;
      shares = new Shares(this.pieces.size());
    }

    /** Takes pieces until the time is up. Tells whether nothing is left to take. */
    boolean slice(Scan scan, Shares.Share share, Duration length) {
      long start = clock.nanos();
      long spent;
      do {
        int index = share.take();
        if (index == Shares.NONE || scan.done()) {
          return true;
        }
        pieces.get(index).addTo(scan);
        spent = clock.nanos() - start;
      } while (spent < length.toNanos());
      spentNanos.addAndGet(spent);
      return shares.left() == 0;
    }

    synchronized void widen(long heldBytes) {
      long laneNanos = LANE_NANOS + LANE_NANOS_PER_HELD_BYTE * heldBytes;
      long paidFor = Math.max(expectedNanos, spentNanos.get()) / laneNanos;
      long wanted = Math.min(paidFor, shares.left() / PIECES_PER_LANE);
      for (; lanes < wanted && runningLanes.get() < maxLanes; lanes++) {
        new Lane(this, shares.open(), null).start();
      }
    }

    /** Tells whether a lane that has just got a thread is still of use. */
    synchronized boolean join() {
      boolean useful = shares.left() > 0;
      working += useful ? 1 : 0;
      return useful;
    }

    void finish(Scan own) {
      shares.close();
      Scan whole = own;
      for (Scan other = exchange(whole); other != null; other = exchange(whole)) {
        if (other == whole) {
          result.complete(whole);
          return;
        }
        whole = merge(whole, other);
      }
    }

    /** Gives another lane's scan to merge, or its own to the last lane, or else keeps that. */
    private synchronized @Nullable Scan exchange(Scan own) {
      Scan other = finished;
      if (other != null) {
        finished = null;
        return other;
      }
      if (--working == 0) {
        return own;
      }
      finished = own;
      return null;
    }

    private static Scan merge(Scan one, Scan other) {
      if (one.heldBytes() < other.heldBytes()) {
        return merge(other, one);
      }
      one.merge(other);
      return one;
    }

    void fail(Throwable failure) {
      shares.close();
      result.completeExceptionally(failure);
    }
  }

  /** One thread's worth of a scan. */
  private final class Lane implements Runnable {
    private final Run run;
    private final Shares.Share share;
    private @Nullable Scan scan;
    private int slices;

    Lane(Run run, Shares.Share share, @Nullable Scan scan) {
      this.share = share;
      this.run = run;
      this.scan = scan;
    }

    void start() {
      runningLanes.incrementAndGet();
      queue();
    }

    void queue() {
      run.threads.execute(this);
    }

    @Override
    public void run() {
      try {
        if ((scan == null && !run.join()) || work()) {
          leave();
        } else if (++slices == SLICES_UNTIL_LONG) {
          admitLong(this);
        } else {
          queue();
        }
      } catch (RuntimeException | InternalError failure) {
        leave();
        run.fail(failure);
      }
    }

    private boolean work() {
      Scan own = scan == null ? run.more.get() : scan;
      scan = own;
      boolean done = Stint.run(clock, stint, () -> run.slice(own, share, SLICE));
      if (done) {
        run.finish(own);
      } else {
        run.widen(own.heldBytes());
      }
      return done;
    }

    private void leave() {
      runningLanes.decrementAndGet();
      if (slices >= SLICES_UNTIL_LONG) {
        releaseLong();
      }
    }
  }
}
