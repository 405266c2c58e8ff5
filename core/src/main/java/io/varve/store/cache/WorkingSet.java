package io.varve.store.cache;

import io.varve.base.Clock;
import io.varve.segment.bytes.Presence;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;

/**
 * Measures the pages that queries keep reading, whether or not the cache has room for them. Those
 * are the ones that were read more than once in a period.
 */
final class WorkingSet {
  static final Duration PERIOD = Duration.ofMinutes(10);
  private static final Duration COUNT_EVERY = Duration.ofSeconds(20);

  /** An hour is busy if queries keep reading this part of it, which is about one column. */
  private static final int BUSY_PART = 16;

  private final Holds holds;
  private final Clock clock;
  private long countedAtNanos;
  private long periodFromNanos;
  private long lastPeriodsBytes;
  private volatile long bytes;
  private volatile LongSet busyHours = LongSet.of();

  WorkingSet(Holds holds, Clock clock) {
    this.holds = holds;
    this.clock = clock;
    countedAtNanos = clock.nanos();
    periodFromNanos = countedAtNanos;
  }

  /** Of the last whole period, or of this one if that is already more. */
  long bytes() {
    return bytes;
  }

  /** Whether queries keep reading the files of a segment's hour, as of the last count. */
  boolean isInBusyHour(CachedSegment entry) {
    return busyHours.contains(Holds.hourOf(entry));
  }

  /** Counts, if that is due. For one thread at a time. */
  void tend() {
    long now = clock.nanos();
    if (now - countedAtNanos < COUNT_EVERY.toNanos()) {
      return;
    }
    countedAtNanos = now;
    boolean ends = now - periodFromNanos >= PERIOD.toNanos();
    long counted = 0;
    Long2LongOpenHashMap byHour = new Long2LongOpenHashMap();
    for (CachedSegment entry : holds.all()) {
      long reread =
          Math.min(entry.file.length(), (long) entry.rereadPages(ends) * Presence.PAGE_BYTES);
      counted += reread;
      byHour.addTo(Holds.hourOf(entry), reread);
    }
    LongSet busy = new LongOpenHashSet(byHour.keySet());
    busy.removeIf((long hour) -> byHour.get(hour) * BUSY_PART <= holds.heldBytesOf(hour));
    busyHours = busy;
    if (ends) {
      periodFromNanos = now;
      lastPeriodsBytes = counted;
    }
    bytes = Math.max(lastPeriodsBytes, counted);
  }
}
