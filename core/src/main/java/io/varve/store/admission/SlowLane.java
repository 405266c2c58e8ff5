package io.varve.store.admission;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.base.Clock;
import io.varve.store.cache.Stint;
import io.varve.store.cache.Turnstile;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Queues the scans that overran a {@link Stint} for a few threads, and remembers their selects. */
final class SlowLane {
  private static final int MAX_SELECTS = 64;

  private final Clock clock;
  private final Executor threads;
  private final Turnstile turns;
  private final Cache<ByteBuffer, Boolean> selects =
      Caffeine.newBuilder().maximumSize(MAX_SELECTS).executor(Runnable::run).build();

  SlowLane(Clock clock, Executor threads, int atOnce, int maxWaiting) {
    this.clock = clock;
    this.threads = threads;
    turns = new Turnstile(atOnce, maxWaiting, threads);
  }

  /** In a flood of slow queries, even a first stint for each would take the thread from others. */
  boolean takesAtOnce(ByteBuffer select) {
    return turns.hasQueue() && selects.asMap().containsKey(select);
  }

  /**
   * Runs a scan in its turn. A pause of the process makes any scan overrun, and a busy select would
   * then keep the queue here going for ever. So one that proves quick is let go.
   */
  <T> CompletableFuture<T> run(ByteBuffer select, Supplier<CompletableFuture<T>> scan) {
    selects.put(select, true);
    return turns.pass(() ->
        CompletableFuture.supplyAsync(clock::nanos, threads)
            .thenCompose(start ->
                scan.get()
                    .whenComplete((_, failure) -> {
                      if (failure == null && clock.nanos() - start < Stint.LATER.toNanos()) {
                        selects.invalidate(select);
                      }
                    })));
  }
}
