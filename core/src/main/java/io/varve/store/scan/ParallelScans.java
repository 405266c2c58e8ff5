package io.varve.store.scan;

import io.varve.base.Clock;
import io.varve.query.exec.Scan;
import io.varve.schema.Slots;
import io.varve.store.admission.Ticket;
import io.varve.store.layout.LayoutMemory.Hold;
import io.varve.store.scan.ScanWork.Piece;
import io.varve.store.scheduler.RunQueue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Cuts scans into slices of time, and spreads long ones over several cores.
 *
 * <p>A scan gets one slice of time on the thread that starts it, which is all that most need. The
 * rest takes turns in the {@link RunQueue} slice by slice, in more lanes as it proves long enough
 * to pay for them. Its lanes stand still while it waits for a place at the gate.
 */
final class ParallelScans {
  // Another lane must be woken, and must build groups of its own, which are then merged.
  private static final long LANE_NANOS = 400_000;
  private static final long LANE_NANOS_PER_HELD_BYTE = 2;
  private static final int PIECES_PER_LANE = 2;

  /** A scan that is expected to take this long goes straight to its lanes, free or not. */
  private static final long WIDE_AT_ONCE_NANOS = 2_000_000;

  /**
   * A scan that would pay for more may widen until twice the usual lanes are running. Otherwise a
   * few such scans would each keep to one core, beside idle ones. See journal/first-queries.md.
   */
  private static final int LONG_SCAN_LANES = 16;

  private final Clock clock;
  private final int maxLanes;
  private final AtomicInteger runningLanes = new AtomicInteger();

  ParallelScans(Clock clock, int maxLanes) {
    this.clock = clock;
    this.maxLanes = maxLanes;
  }

  /** Adds every piece to {@code scan}, or to others from {@code more}, and gives the whole. */
  CompletableFuture<Scan> run(
      Ticket ticket, Hold layouts, Pieces pieces, Scan scan, Supplier<Scan> more) {
    Run run = new Run(ticket, layouts, pieces, more);
    PieceRanges.Range range = run.ranges.open();
    if (!startsWide(pieces.expectedNanos()) && run.slice(scan, range)) {
      return CompletableFuture.completedFuture(scan);
    }
    scan.linger();
    long mergedBytes = scan.mergedBytes();
    new Lane(run, range, scan).proceed();
    run.widen(mergedBytes);
    return run.result;
  }

  /** A first slice would be most of such a scan's time, and would hold up an I/O thread. */
  private boolean startsWide(long expectedNanos) {
    return expectedNanos >= WIDE_AT_ONCE_NANOS
        || (expectedNanos >= 2 * LANE_NANOS && runningLanes.get() + 2 <= maxLanes);
  }

  /** Merges a scan's groups in lanes too, if they are a great many. See {@link Scan#takeParts}. */
  CompletableFuture<Scan> mergeParts(
      Ticket ticket, Hold layouts, Scan scan, boolean whole, Supplier<Scan> more) {
    List<Consumer<Scan>> parts = scan.takeParts(whole);
    if (parts.isEmpty()) {
      return CompletableFuture.completedFuture(scan);
    }
    Pieces pieces = new Pieces(scan, Slots.ALL, null);
    parts.forEach(part -> pieces.add(part::accept, null));
    return run(ticket, layouts, pieces, scan, more);
  }

  int running() {
    return runningLanes.get();
  }

  /** One scan, over all its lanes. It never waits for a lane that has yet to take a piece. */
  @SuppressWarnings("ReferenceEquality") // Scans are things, not values.
  private final class Run {
    private final Ticket ticket;

    /** Each lane shares it, since one may still be reading after another has failed the scan. */
    private final Hold layouts;

    private final Pieces planned;
    private final List<Piece> pieces;
    private final long expectedNanos;
    private final Supplier<Scan> more;
    private final PieceRanges ranges;
    private final AtomicLong spentNanos = new AtomicLong();
    private final CompletableFuture<Scan> result = new CompletableFuture<>();
    private int lanes = 1;
    private int working = 1;

    private @Nullable Scan finished;

    Run(Ticket ticket, Hold layouts, Pieces pieces, Supplier<Scan> more) {
      this.ticket = ticket;
      this.layouts = layouts;
      this.planned = pieces;
      this.pieces = pieces.list();
      this.expectedNanos = pieces.expectedNanos();
      this.more = more;
      ranges = new PieceRanges(this.pieces.size());
    }

    /** Takes pieces until the time is up. Tells whether nothing is left to take. */
    boolean slice(Scan scan, PieceRanges.Range range) {
      long start = clock.nanos();
      long spent;
      do {
        int index = range.take();
        if (index == PieceRanges.NONE) {
          return true;
        }
        if (scan.done()) {
          planned.forgoRest();
          return true;
        }
        pieces.get(index).addTo(scan);
        spent = clock.nanos() - start;
      } while (spent < RunQueue.SLICE.toNanos());
      spentNanos.addAndGet(spent);
      return ranges.left() == 0;
    }

    synchronized void widen(long mergedBytes) {
      long laneNanos = LANE_NANOS + LANE_NANOS_PER_HELD_BYTE * mergedBytes;
      long paidFor = Math.max(expectedNanos, spentNanos.get()) / laneNanos;
      long wanted = Math.min(paidFor, ranges.left() / PIECES_PER_LANE);
      int inAll = wanted > LONG_SCAN_LANES ? 2 * maxLanes : maxLanes;
      for (; lanes < Math.min(wanted, maxLanes) && runningLanes.get() < inAll; lanes++) {
        ticket.fork(new Lane(this, ranges.open(), null));
      }
    }

    /** Tells whether a lane that has just got a thread is still of use. */
    synchronized boolean join() {
      boolean useful = ranges.left() > 0;
      working += useful ? 1 : 0;
      return useful;
    }

    void finish(Scan own) {
      ranges.close();
      own.prepareToMerge();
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
      ranges.close();
      result.completeExceptionally(failure);
    }
  }

  /** One thread's worth of a scan. */
  private final class Lane implements Runnable {
    private final Run run;
    private final PieceRanges.Range range;
    private @Nullable Scan scan;

    Lane(Run run, PieceRanges.Range range, @Nullable Scan scan) {
      this.range = range;
      this.run = run;
      this.scan = scan;
      runningLanes.incrementAndGet();
      var _ = run.layouts.share();
    }

    @Override
    public void run() {
      try {
        if ((scan == null && !run.join()) || work()) {
          leave();
        } else {
          proceed();
        }
      } catch (RuntimeException | InternalError failure) {
        fail(failure);
      }
    }

    void proceed() {
      run.ticket.proceed(this, this::fail);
    }

    private void fail(Throwable failure) {
      leave();
      run.fail(failure);
    }

    private void leave() {
      runningLanes.decrementAndGet();
      run.layouts.close();
    }

    private boolean work() {
      Scan own = scan == null ? run.more.get() : scan;
      scan = own;
      boolean done = run.slice(own, range);
      if (done) {
        run.finish(own);
      } else {
        run.widen(own.mergedBytes());
      }
      return done;
    }
  }
}
