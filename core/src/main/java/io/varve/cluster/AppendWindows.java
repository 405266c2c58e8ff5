package io.varve.cluster;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes of each table's batches that are on their way through a node, once a writer has
 * refused one. Else a flood would pile up each time that the writer has caught up, and be answered
 * seconds late.
 *
 * <p>Each refusal, a writer's or its own, sets the bound to what was lately acknowledged in {@link
 * #QUEUE}, or in twice the quickest batch's time. It then doubles every second, and is soon none.
 */
public final class AppendWindows {
  private static final Duration QUEUE = Duration.ofMillis(400);
  private static final Duration FORGOTTEN_AFTER = Duration.ofSeconds(10);
  private static final double MIN_BYTES = 4 << 20;
  private static final double NANOS_A_SECOND = 1e9;

  private static final class Window {
    long inFlight;
    double bound = Double.POSITIVE_INFINITY;

    /** Acknowledged bytes, fading over a second, and so about a second's worth. */
    double acknowledged;

    long quickestNanos = FORGOTTEN_AFTER.toNanos();
    long atNanos;

    Window(long nowNanos) {
      atNanos = nowNanos;
    }

    boolean hasRoom(long bytes, long nowNanos) {
      advanceTo(nowNanos);
      boolean room = inFlight == 0 || (double) (inFlight + bytes) <= bound;
      if (!room) {
        narrow();
      }
      return room;
    }

    void narrow() {
      long queue = Math.max(QUEUE.toNanos(), 2 * quickestNanos);
      bound = Math.max(MIN_BYTES, acknowledged * (double) queue / NANOS_A_SECOND);
    }

    void advanceTo(long nowNanos) {
      double seconds = (double) (nowNanos - atNanos) / NANOS_A_SECOND;
      bound *= Math.pow(2, seconds);
      acknowledged *= Math.exp(-seconds);
      atNanos = nowNanos;
    }
  }

  private final Clock clock;
  private final Map<String, Window> tables = new HashMap<>();

  public AppendWindows(Clock clock) {
    this.clock = clock;
  }

  /** Throws what {@link #pass} would fail with now, so that a body need not be read for it. */
  public synchronized void check(String table, long bytes) {
    Window window = tables.get(table);
    if (window != null && !window.hasRoom(bytes, clock.nanos())) {
      throw refusal(table);
    }
  }

  private static VarveException refusal(String table) {
    return new VarveException(
        ErrorCode.OVERLOADED,
        "Table " + table + " gets more rows than the cluster can take: retry shortly");
  }

  /** Sends a batch, or fails as {@code OVERLOADED}. One that is alone always goes. */
  public <T> CompletableFuture<T> pass(
      String table, long bytes, Supplier<CompletableFuture<T>> send) {
    Window window = enter(table, bytes);
    if (window == null) {
      return CompletableFuture.failedFuture(refusal(table));
    }
    long start = clock.nanos();
    return CompletableFuture.completedFuture(send)
        .thenCompose(Supplier::get)
        .whenComplete((_, failure) -> {
          if (failure != null && VarveException.of(failure).code() == ErrorCode.OVERLOADED) {
            refused(table);
          }
          leave(window, bytes, failure == null, start);
        });
  }

  private synchronized void refused(String table) {
    Window window = tables.get(table);
    if (window != null) {
      window.advanceTo(clock.nanos());
      window.narrow();
    }
  }

  private synchronized @Nullable Window enter(String table, long bytes) {
    long now = clock.nanos();
    if (!tables.containsKey(table)) {
      tables
          .values()
          .removeIf(old -> old.inFlight == 0 && now - old.atNanos > FORGOTTEN_AFTER.toNanos());
    }
    Window window = tables.computeIfAbsent(table, _ -> new Window(now));
    if (!window.hasRoom(bytes, now)) {
      return null;
    }
    window.inFlight += bytes;
    return window;
  }

  private synchronized void leave(
      Window window, long bytes, boolean acknowledged, long startNanos) {
    window.advanceTo(clock.nanos());
    window.inFlight -= bytes;
    if (acknowledged) {
      window.acknowledged += (double) bytes;
      window.quickestNanos = Math.min(window.quickestNanos, window.atNanos - startNanos);
    }
  }
}
