package io.varve.writer.push;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Gives pushed batches to the decoders' threads, and knows when those are behind. Thread-safe. */
final class DecodeQueue {
  private static final Duration MAX_WAIT = Duration.ofMillis(200);

  /** Less than this is decoded in a moment, so a wait behind it was a pause and no backlog. */
  private static final long LEAST_BACKLOG_BYTES = 1 << 20;

  /** What a batch costs apart from its rows. */
  private static final int BYTES_FOR_A_BATCH = 4 << 10;

  private final Executor decoders;
  private final LongSupplier nanos;

  /** When each batch that waits for a thread began to. */
  private final Queue<Long> waitingSince = new ConcurrentLinkedQueue<>();

  /** Of the batches that wait or are being decoded. */
  private final AtomicLong backlogBytes = new AtomicLong();

  DecodeQueue(Executor decoders, LongSupplier nanos) {
    this.decoders = decoders;
    this.nanos = nanos;
  }

  boolean isBehind() {
    Long oldest = waitingSince.peek();
    return oldest != null
        && nanos.getAsLong() - oldest > MAX_WAIT.toNanos()
        && backlogBytes.get() >= LEAST_BACKLOG_BYTES;
  }

  <T> CompletableFuture<T> decode(int bytes, Supplier<CompletableFuture<T>> work) {
    long cost = (long) bytes + BYTES_FOR_A_BATCH;
    backlogBytes.addAndGet(cost);
    waitingSince.add(nanos.getAsLong());
    return CompletableFuture.completedFuture(work)
        .thenComposeAsync(
            its -> {
              waitingSince.remove();
              try {
                return its.get();
              } finally {
                backlogBytes.addAndGet(-cost);
              }
            },
            decoders);
  }
}
