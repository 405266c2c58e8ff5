package io.varve.store.cache;

import io.varve.base.Clock;
import io.varve.schema.Granularity;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Gives each file one {@link CachedSegment}, and counts who wants it. Safe for many threads. */
final class Holds {
  private static final long HOUR = Granularity.HOUR.millis();

  private final Clock clock;
  private final AtomicLong ids = new AtomicLong();
  private final Map<FileRef, CachedSegment> entries = new HashMap<>();

  /** Those that nothing holds, in the order that they were let go. */
  private final SequencedSet<CachedSegment> released = new LinkedHashSet<>();

  /** The size of the files that something holds, by the hour of their last rows. */
  private final Long2LongOpenHashMap bytesByHour = new Long2LongOpenHashMap();

  private long heldBytes;

  Holds(Clock clock) {
    this.clock = clock;
  }

  long nextId() {
    return ids.incrementAndGet();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this class writes, under its lock.
  synchronized CachedSegment hold(StoredSegment stored, boolean hopeful) {
    CachedSegment entry =
        entries.computeIfAbsent(stored.file(), _ -> new CachedSegment(stored, nextId()));
    entry.hopeful += hopeful ? 1 : 0;
    if (entry.holders++ == 0) {
      count(entry, entry.length());
    }
    released.remove(entry);
    return entry;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Likewise.
  synchronized void release(CachedSegment entry, boolean hopeful) {
    entry.holders--;
    entry.hopeful -= hopeful ? 1 : 0;
    if (entry.holders == 0) {
      count(entry, -entry.length());
      markReleased(entry);
    }
  }

  private void count(CachedSegment entry, long bytes) {
    heldBytes += bytes;
    if (bytesByHour.addTo(hourOf(entry), bytes) == -bytes) {
      bytesByHour.remove(hourOf(entry));
    }
  }

  static long hourOf(CachedSegment entry) {
    return Math.floorDiv(entry.stored.summary().maxTime(), HOUR);
  }

  synchronized long heldBytes() {
    return heldBytes;
  }

  synchronized long heldBytesOf(long hour) {
    return bytesByHour.get(hour);
  }

  /**
   * What the files from one's bucket until now would take, if all had as many as its own. The last
   * two buckets count for nothing, since they are read however large they are.
   */
  synchronized double bytesSince(CachedSegment entry) {
    SegmentSummary rows = entry.stored.summary();
    double span = Math.max((double) HOUR, (double) rows.maxTime() - (double) rows.minTime());
    double age = (double) clock.wallMillis() - (double) rows.minTime();
    return (double) bytesByHour.get(hourOf(entry)) * Math.max(0, age / span - 2);
  }

  synchronized List<CachedSegment> all() {
    return List.copyOf(entries.values());
  }

  synchronized boolean wasReleasedBy(long nanos, CachedSegment entry) {
    return released.contains(entry) && entry.releasedAtNanos <= nanos;
  }

  /** Takes the next that nothing has held since some time. It is to be unloaded, then forgotten. */
  synchronized @Nullable CachedSegment takeReleasedBy(long nanos) {
    boolean due = !released.isEmpty() && released.getFirst().releasedAtNanos <= nanos;
    return due ? released.removeFirst() : null;
  }

  /** It stays if it was held again meanwhile, or is loaded or being loaded. */
  synchronized void forget(CachedSegment entry) {
    if (entry.holders > 0 || released.contains(entry)) {
      return;
    }
    if (entry.opening() == null) {
      entries.remove(entry.file, entry);
    } else {
      markReleased(entry);
    }
  }

  private void markReleased(CachedSegment entry) {
    entry.releasedAtNanos = clock.nanos();
    released.add(entry);
  }
}
