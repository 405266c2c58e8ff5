package io.varve.router.scatter;

import io.varve.base.MemoryLine;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/**
 * Bounds the views that a router has on their way to one store, or at it. A large one is not even
 * made until its turn, so a scan that waits here takes next to no memory on either node.
 */
final class ViewTurns {
  /** For all of a router's stores together. */
  static final long ROUTER_BYTES = 96 << 20;

  /** Under {@link #ROUTER_BYTES}, so that a store that hangs holds up no other. */
  private static final long STORE_BYTES = 24 << 20;

  private static final int MAX_VIEWS = 256;

  /** The most of these that can be under way fit a store's share, so they wait for nothing. */
  private static final long SMALL_BYTES = STORE_BYTES / MAX_VIEWS;

  /**
   * A scan that needs a view.
   *
   * @param bytes about the size of that view once it is encoded
   * @param overdueAtNanos it waits no longer, since it would then be stopped half done
   * @param reply its bytes are free once this has ended
   */
  record Scan(long query, long bytes, long overdueAtNanos, CompletableFuture<?> reply) {}

  private final Semaphore views = new Semaphore(MAX_VIEWS);
  private final MemoryLine atTheStore = new MemoryLine(STORE_BYTES);
  private final MemoryLine atAllStores;
  private final Map<Scan, Runnable> waiting = new ConcurrentHashMap<>();

  ViewTurns(MemoryLine atAllStores) {
    this.atAllStores = atAllStores;
  }

  /** Runs {@code send} in the scan's turn, or fails its reply. Only large views change threads. */
  void offer(Scan scan, Runnable send, Executor threads) {
    if (!views.tryAcquire()) {
      refuse(scan);
      return;
    }
    var _ = scan.reply.whenComplete((_, _) -> views.release());
    if (scan.bytes <= SMALL_BYTES) {
      send.run();
      return;
    }
    waiting.put(scan, send);
    var _ =
        await(atTheStore, scan)
            .thenCompose(_ -> await(atAllStores, scan))
            .thenRunAsync(() -> sendIfItStillWaits(scan), threads)
            .exceptionally(failure -> {
              waiting.remove(scan);
              scan.reply.completeExceptionally(failure);
              return null;
            });
  }

  private static CompletableFuture<?> await(MemoryLine line, Scan scan) {
    MemoryLine.Place place = line.join(scan.bytes);
    var _ = scan.reply.whenComplete((_, _) -> place.close());
    return place.admitted();
  }

  private void sendIfItStillWaits(Scan scan) {
    Runnable send = waiting.remove(scan);
    if (send != null) {
      send.run();
    }
  }

  void cancel(long query) {
    dismiss(scan -> scan.query == query);
  }

  void refuseOverdue(long now) {
    dismiss(scan -> now - scan.overdueAtNanos > 0);
  }

  private void dismiss(Predicate<Scan> which) {
    for (Scan scan : waiting.keySet().stream().filter(which).toList()) {
      if (waiting.remove(scan) != null) {
        refuse(scan);
      }
    }
  }

  private static void refuse(Scan scan) {
    scan.reply.completeExceptionally(Refusal.AD_HOC.forFuture());
  }
}
