package io.varve.store.cache;

import io.varve.store.scheduler.FairQueue;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares a store's requests to object storage among the scans that wait for them. Tenants get equal
 * shares, and then each tenant's scans of each size, so none waits behind much longer ones. Safe
 * for many threads.
 */
final class FetchQueue {
  /** At S3's usual latency these are about 5,000 requests a second. */
  static final int AT_ONCE = 192;

  private record Waiter(
      LongSupplier bytes, Supplier<Loads.Begun> begin, CompletableFuture<Boolean> done) {}

  private record Admitted(Waiter waiter, long bytes) {}

  private final long maxBytes;
  private final FairQueue<Waiter> waiting = new FairQueue<>(FairQueue.TURN);

  /** A turn may end at once and queue more, which must not deepen the stack. */
  private final Set<Thread> dispatching = ConcurrentHashMap.newKeySet();

  private int running;
  private long runningBytes;

  /** {@code maxBytes} bounds the replies that are on the heap. */
  FetchQueue(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** The share of a tenant's scans that lack about so many files, within a factor of four. */
  static List<?> shareOf(String tenant, int files) {
    return List.of(tenant, Integer.numberOfLeadingZeros(files) / 2);
  }

  /** Calls {@code begin} in its turn. The turn is free if that makes no request of its own. */
  CompletableFuture<?> add(List<?> share, LongSupplier bytes, Supplier<Loads.Begun> begin) {
    Waiter waiter = new Waiter(bytes, begin, new CompletableFuture<>());
    synchronized (this) {
      waiting.add(share, waiter);
    }
    dispatch();
    return waiter.done;
  }

  private void dispatch() {
    if (dispatching.add(Thread.currentThread())) {
      try {
        for (Admitted next; (next = admit()) != null; ) {
          run(next.waiter, next.bytes);
        }
      } finally {
        dispatching.remove(Thread.currentThread());
      }
    }
  }

  private synchronized @Nullable Admitted admit() {
    FairQueue.Turn<Waiter> turn =
        running < AT_ONCE && runningBytes < maxBytes ? waiting.poll() : null;
    if (turn == null) {
      return null;
    }
    waiting.charge(turn, FairQueue.TURN);
    running++;
    long bytes = turn.task().bytes.getAsLong();
    runningBytes += bytes;
    return new Admitted(turn.task(), bytes);
  }

  private void run(Waiter waiter, long bytes) {
    Loads.Begun begun;
    try {
      begun = waiter.begin.get();
    } catch (RuntimeException failure) {
      begun = new Loads.Begun(null, CompletableFuture.failedFuture(failure));
    }
    CompletableFuture<?> request = begun.request();
    CompletableFuture<?> ended = request == null ? CompletableFuture.allOf() : request;
    CompletableFuture<?> done = begun.done();
    // The place is handed on first, since the scan goes on from here and may take a while.
    var _ =
        ended
            .whenComplete((_, _) -> leave(bytes))
            .thenCombine(done, (_, _) -> true)
            .whenComplete((_, failure) -> {
              if (failure == null) {
                waiter.done.complete(true);
              } else {
                waiter.done.completeExceptionally(failure);
              }
            });
  }

  private void leave(long bytes) {
    synchronized (this) {
      running--;
      runningBytes -= bytes;
    }
    dispatch();
  }
}
