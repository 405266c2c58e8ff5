package io.varve.router.scatter;

import io.netty.buffer.Unpooled;
import io.varve.base.Pools;
import io.varve.query.exec.Scan;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Merges stores' replies, on several threads if they hold a great many groups. */
final class PartialResults {
  /** Half of a router's mergers, so that other queries still get one. */
  private static final int MAX_THREADS = Math.clamp(Pools.CORES / 4, 1, 8);

  private PartialResults() {}

  /** Starts on this thread, and gives a scan that has only to finish. */
  static CompletableFuture<Scan> merge(
      List<byte[]> replies, Supplier<Scan> scans, Executor mergers) {
    Scan first = scans.get();
    replies.forEach(reply -> first.mergePartial(Unpooled.wrappedBuffer(reply)));
    Queue<Consumer<Scan>> parts = new ConcurrentLinkedQueue<>(first.takeParts(true));
    CompletableFuture<Scan> own = new CompletableFuture<>();
    CompletableFuture<Scan> all = own;
    for (int threads = 1; threads < MAX_THREADS && !parts.isEmpty(); threads++) {
      all =
          all.thenCombine(
              CompletableFuture.supplyAsync(() -> drain(parts, scans.get()), mergers),
              (one, other) -> {
                one.merge(other);
                return one;
              });
    }
    own.complete(drain(parts, first));
    return all;
  }

  private static Scan drain(Queue<Consumer<Scan>> parts, Scan scan) {
    for (Consumer<Scan> part = parts.poll(); part != null; part = parts.poll()) {
      part.accept(scan);
    }
    return scan;
  }
}
