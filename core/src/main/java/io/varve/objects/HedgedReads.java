package io.varve.objects;

import io.varve.base.Clock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Asks again for a range that takes longer than most, and uses the first reply. A query waits for
 * the slowest of its many requests, and S3 is seldom slow twice. Safe for many threads.
 *
 * <p>A request that hangs in an outage may be given 16 s more just before that ends. So one overdue
 * read a second probes storage, and all are sent again once a later request has been answered.
 */
public final class HedgedReads implements RangeReader {
  /**
   * The delay settles where this part of the reads outlast it, however slow the storage becomes.
   */
  private static final double HEDGED_PART = 0.25;

  /** By about how much one read moves the delay. */
  private static final double STEP = 0.05;

  /** A shorter wait is more likely for a core than for the storage. */
  private static final Duration SHORTEST_DELAY = Duration.ofMillis(20);

  private static final Duration PROBE_EVERY = Duration.ofSeconds(1);

  /** One object may be slow while others are answered, and more requests would not help it. */
  private static final int MAX_REVIVALS = 2;

  private final RangeReader reader;
  private final AtomicLong sent = new AtomicLong();

  /** The number of the latest request that has been answered. */
  private final AtomicLong answered = new AtomicLong();

  private final AtomicLong probeAtNanos = new AtomicLong(Clock.SYSTEM.nanos());

  /** Threads race for it, and a lost step does no harm. */
  private volatile double delayNanos = (double) SHORTEST_DELAY.toNanos();

  public HedgedReads(RangeReader reader) {
    this.reader = reader;
  }

  @Override
  public CompletableFuture<byte[]> fetch(String key, long offset, int length) {
    Read read = new Read(key, offset, length);
    read.after(
        (long) delayNanos,
        slow -> {
          double next = delayNanos * Math.exp(STEP * ((slow ? 1 : 0) - HEDGED_PART));
          delayNanos = Math.max(next, (double) SHORTEST_DELAY.toNanos());
          if (slow) {
            read.sendAgain();
            read.watch();
          }
        });
    return read.reply;
  }

  private boolean takeProbe() {
    long now = Clock.SYSTEM.nanos();
    long due = probeAtNanos.get();
    return now - due >= 0 && probeAtNanos.compareAndSet(due, now + PROBE_EVERY.toNanos());
  }

  /** One range and its requests. Its steps follow each other. */
  private final class Read {
    private final String key;
    private final long offset;
    private final int length;

    /** Only the first request's failure counts. */
    private final CompletableFuture<byte[]> reply;

    private long latest;
    private int revivals;

    Read(String key, long offset, int length) {
      this.key = key;
      this.offset = offset;
      this.length = length;
      reply = send();
    }

    private CompletableFuture<byte[]> send() {
      long number = sent.incrementAndGet();
      latest = number;
      return reader
          .fetch(key, offset, length)
          .thenApply(bytes -> {
            answered.accumulateAndGet(number, Math::max);
            return bytes;
          });
    }

    void sendAgain() {
      var _ = send().thenAccept(reply::complete);
    }

    void watch() {
      after(
          PROBE_EVERY.toNanos(),
          overdue -> {
            if (overdue) {
              if (answered.get() > latest ? revivals++ < MAX_REVIVALS : takeProbe()) {
                sendAgain();
              }
              watch();
            }
          });
    }

    /** Tells whether the read has outlasted some time, as soon as that is known. */
    void after(long nanos, Consumer<Boolean> outlasted) {
      var _ =
          reply
              .handle((_, _) -> false)
              .completeOnTimeout(true, nanos, TimeUnit.NANOSECONDS)
              .thenAccept(outlasted);
    }
  }
}
