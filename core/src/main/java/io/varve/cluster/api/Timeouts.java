package io.varve.cluster.api;

import java.time.Duration;

/**
 * The waits on a query's path that depend on each other. Each follows from {@link #STALE_AFTER} or
 * from {@link StoreApi#STATUS_WAIT}. Those of live rows follow from the {@link LivePace}.
 */
public final class Timeouts {
  /**
   * A router answers from a snapshot, without a mark, until so long after it was last current. It
   * is under half of the 5 s in which acknowledged rows must show.
   */
  public static final Duration STALE_AFTER = Duration.ofSeconds(2);

  /** Writers slow down for stores that are this far behind, before routers must hold queries. */
  public static final Duration STORES_LAG = STALE_AFTER.multipliedBy(3).dividedBy(5);

  /** A router that goes on without some shards does so after this, and so is not yet stale. */
  public static final Duration SHARD_WAIT = STALE_AFTER.dividedBy(2);

  /** Stores that are this far behind are overloaded, and queries that need them get 429. */
  public static final Duration STORES_OVERLOADED = STALE_AFTER.plus(SHARD_WAIT);

  /** A gap this long between a process's ticks means that it was paused. */
  public static final Duration PAUSE = STALE_AFTER.dividedBy(4);

  /**
   * A task says that it lags once records may have waited for it this long. That leaves time to log
   * it, and {@link #STALE_AFTER} for routers to hear, before those records are 5 s old.
   */
  public static final Duration STREAM_LAGS_AFTER = STALE_AFTER.plus(PAUSE);

  /** A queue of scans is waited out for at least this long. See {@link #waitedOutNanos}. */
  public static final Duration LONG_QUEUE = STALE_AFTER.plus(PAUSE);

  /** A store with time to spare says within this that it has no news. */
  public static final Duration STATUS_PUNCTUAL = StoreApi.STATUS_WAIT.multipliedBy(7).dividedBy(5);

  public static final Duration STATUS_TIMEOUT = StoreApi.STATUS_WAIT.multipliedBy(3);

  /** A starved store is heard from at least this often. One that is not seems to be paused. */
  public static final Duration STORE_WORKING = STATUS_TIMEOUT.plus(StoreApi.STATUS_WAIT);

  /** A store that is only starved must not seem gone, or its queries become ad hoc scans. */
  public static final Duration STORE_GONE = STORE_WORKING.multipliedBy(2);

  /**
   * How long a query waits for a store or a snapshot. It outlasts giving a store up, and then
   * another's taking its place.
   */
  public static final Duration PATIENCE = STORE_GONE.multipliedBy(2);

  /** A stall or a cold start is over by then, even one in which a store was given up. */
  public static final Duration LONGEST_QUEUE = PATIENCE.multipliedBy(2);

  private Timeouts() {}

  /**
   * How long a query may wait before that alone shows an overload. Until then its store may just be
   * slow for a moment, and a late answer is better than none.
   */
  public static long waitedOutNanos(long timeoutNanos) {
    return Math.clamp(timeoutNanos / 4, LONG_QUEUE.toNanos(), LONGEST_QUEUE.toNanos());
  }

  /**
   * Whether a queue would outlast a cold start, even if nothing more joined it. Refusing from one
   * that would not gains little, and costs most of what waits in it.
   *
   * @param nanosEach how long it has lately taken for one to leave it
   */
  public static boolean outlastsAColdStart(long lastedNanos, int waiting, double nanosEach) {
    return (double) lastedNanos + waiting * nanosEach > (double) LONGEST_QUEUE.toNanos();
  }
}
