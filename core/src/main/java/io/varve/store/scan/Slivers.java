package io.varve.store.scan;

import io.varve.base.Loop;
import io.varve.query.exec.read.Sliver;
import io.varve.query.exec.read.Span;
import io.varve.segment.Segment;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link Sliver slivers} of the minutes in which windows start or end. A sliding window stays
 * in one for a minute and never comes back, so only idle slivers make way: when more are in use
 * than fit, the rest are read from their files.
 */
final class Slivers {
  static final Duration IDLE = Duration.ofSeconds(15);

  /** A sliver keeps its file open, so it must go even if no other ever wants its room. */
  static final Duration SWEEP = Duration.ofMinutes(1);

  /** What the objects around a sliver's arrays take. */
  private static final int ENTRY_BYTES = 1_024;

  /** Each thread that makes a sliver needs about twice its size meanwhile. */
  private static final int MIN_SLIVERS = 8;

  record Key(long file, Span minute, List<Integer> columns) {}

  /** It has no sliver while that is being made, or if it was too large. */
  private static final class Entry {
    @Nullable Sliver sliver;
    long usedAtNanos;
  }

  private final Loop loop;
  private final long capacityBytes;

  /** The longest idle comes first. */
  private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  private long bytes;
  private boolean sweeping;

  Slivers(Loop loop, long capacityBytes) {
    this.loop = loop;
    this.capacityBytes = capacityBytes;
  }

  synchronized @Nullable Sliver find(Key key) {
    Entry entry = entries.get(key);
    if (entry == null) {
      return null;
    }
    entry.usedAtNanos = loop.nanos();
    return entry.sliver;
  }

  /** Whether there is room for a sliver, and nobody has set out to make it. */
  synchronized boolean wants(Key key) {
    dropIdle(IDLE);
    return bytes + maxSliverBytes() <= capacityBytes && !entries.containsKey(key);
  }

  /** Makes a sliver and keeps it if it is still wanted, and else gives what there is. */
  @Nullable Sliver make(Key key, Segment segment) {
    Entry entry = claim(key);
    if (entry == null) {
      return find(key);
    }
    try {
      Sliver sliver = Sliver.of(segment.raw(), key.minute, key.columns, maxSliverBytes());
      keep(key, entry, sliver);
      return sliver;
    } catch (RuntimeException failure) {
      unclaim(key, entry);
      throw failure;
    }
  }

  synchronized long bytes() {
    return bytes;
  }

  private void dropIdle(Duration idle) {
    for (Iterator<Entry> oldest = entries.values().iterator(); oldest.hasNext(); ) {
      Entry entry = oldest.next();
      if (loop.nanos() - entry.usedAtNanos < idle.toNanos()) {
        break;
      }
      bytes -= ENTRY_BYTES + (entry.sliver == null ? 0 : entry.sliver.bytes());
      oldest.remove();
    }
  }

  private synchronized void sweep() {
    dropIdle(SWEEP);
    sweeping = !entries.isEmpty();
    if (sweeping) {
      loop.schedule(SWEEP, this::sweep);
    }
  }

  private long maxSliverBytes() {
    return capacityBytes / MIN_SLIVERS;
  }

  private synchronized @Nullable Entry claim(Key key) {
    if (!wants(key)) {
      return null;
    }
    Entry entry = new Entry();
    entry.usedAtNanos = loop.nanos();
    entries.put(key, entry);
    bytes += ENTRY_BYTES;
    if (!sweeping) {
      sweep();
    }
    return entry;
  }

  private synchronized void keep(Key key, Entry entry, @Nullable Sliver sliver) {
    if (sliver != null && entry.equals(entries.get(key))) {
      entry.sliver = sliver;
      entry.usedAtNanos = loop.nanos();
      bytes += sliver.bytes();
    }
  }

  private synchronized void unclaim(Key key, Entry entry) {
    bytes -= entries.remove(key, entry) ? ENTRY_BYTES : 0;
  }
}
