package io.varve.store.cache;

import io.varve.store.scheduler.FairQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds what all waves together have brought and still pin. A wave's first file waits for room,
 * and its others are left for a later wave. Safe for many threads.
 */
final class WaveRoom {
  /** This part is kept for first files, which are all that most scans lack. */
  private static final int FIRSTS_PART = 8;

  /**
   * Most waves need far less than an equal share, so one may also take this part of what is free.
   */
  private static final int FREE_PART = 3;

  private record Waiter(long bytes, CompletableFuture<Boolean> turn) {}

  private final long limit;
  private final FairQueue<Waiter> waiting = new FairQueue<>(FairQueue.TURN);
  private long taken;

  /** The waves that are open, and do not wait here. */
  private int moving;

  WaveRoom(long limit) {
    this.limit = limit;
  }

  /** Opens a wave, and gives how much it should bring. */
  synchronized long open() {
    return Math.max(limit / (++moving + 1), (limit - taken) / FREE_PART);
  }

  /** Ends once the wave has the room. If all waves wait, one goes past the limit. */
  CompletableFuture<?> take(List<?> share, long bytes) {
    Waiter waiter = new Waiter(bytes, new CompletableFuture<>());
    synchronized (this) {
      waiting.add(share, waiter);
    }
    leave(0);
    return waiter.turn;
  }

  synchronized boolean takeSpare(long bytes) {
    boolean fits = bytes <= limit - limit / FIRSTS_PART - taken;
    taken += fits ? bytes : 0;
    return fits;
  }

  /** Closes a wave, which gives back all that it took. */
  void leave(long bytes) {
    admitAfter(bytes).forEach(next -> next.turn.complete(true));
  }

  private synchronized List<Waiter> admitAfter(long freed) {
    taken -= freed;
    moving--;
    List<Waiter> admitted = new ArrayList<>(1);
    for (FairQueue.Turn<Waiter> next;
        (taken < limit || moving == 0) && (next = waiting.poll()) != null; ) {
      waiting.charge(next, FairQueue.TURN);
      taken += next.task().bytes;
      moving++;
      admitted.add(next.task());
    }
    return admitted;
  }
}
