package io.varve.store.cache;

import io.varve.base.ErrorCode;
import io.varve.base.EvictionOrder;
import io.varve.base.VarveException;
import io.varve.segment.Segment;
import io.varve.segment.bytes.PageSets;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the copies within the cache's capacity. Room is made before pages are fetched, and those
 * that make way leave the disk at once. Calls may wait for the disk, apart from those for figures.
 *
 * <p>A store may have a hundred million pages, so it is segments that take turns, and a turn judges
 * each page by its {@link CachedPages credit}. Pages that are past their probation pay for a turn
 * only after a lap that freed little, so a long scan cannot flush the cache.
 */
final class CacheSpace {
  /** Probation lasts about two laps. */
  static final int LAP_PART = 2 * EvictionOrder.PROBATION_PART;

  /** The toll rises with each lap that frees nothing. After so many, no credit is left. */
  private static final int MAX_FRUITLESS_LAPS = 13;

  private static final int LIKELY_TURNS = 3;

  /** Pages leave outside the lock. Up to this part of the cache is reused before they have gone. */
  private static final int LEAVING_PART = 32;

  /** Why pages came. */
  enum Reason {
    /** It may be a long scan, so they are on probation. */
    QUERY,
    /** There was room. Unless they are used, they are the first to go. */
    SPARE_ROOM,
    /** They are new rows, or an earlier run kept them. */
    LIKELY_USE
  }

  /** Pages that make way, and the disk that this frees. */
  private record Eviction(CachedSegment entry, BitSet pages, long bytes) {}

  private final LocalCopies copies;
  private final long capacityBytes;

  /** In the order of their turns. */
  private final SequencedSet<CachedSegment> open = new LinkedHashSet<>();

  private long reservedBytes;
  private long leavingBytes;
  private int turnsLeftInLap;
  private long freedBytes;
  private long freedInLap;
  private long freedInLapBefore;
  private int fruitlessLaps;
  private int toll;
  private volatile long loadedBytes;

  private volatile int loadedSegments;

  CacheSpace(LocalCopies copies, long capacityBytes) {
    this.copies = copies;
    this.capacityBytes = capacityBytes;
    freedInLapBefore = capacityBytes;
  }

  long capacityBytes() {
    return capacityBytes;
  }

  long loadedBytes() {
    return loadedBytes;
  }

  int loadedSegments() {
    return loadedSegments;
  }

  /** How much could be loaded before pages had to make way. */
  long room() {
    return capacityBytes - loadedBytes - copies.claimedBytes();
  }

  synchronized List<CachedSegment> loaded() {
    return List.copyOf(open);
  }

  /** Makes room, which must then be given up. */
  void reserve(long bytes) {
    giveUp(-bytes);
    for (Eviction next; (next = nextEviction()) != null; ) {
      try {
        evict(next);
      } finally {
        ended(next);
      }
    }
    copies.trimLeftovers(spareBytes());
  }

  private synchronized @Nullable Eviction nextEviction() {
    while (leavingBytes > capacityBytes / LEAVING_PART) {
      try {
        wait();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new VarveException(ErrorCode.UNAVAILABLE, "The store is stopping", e);
      }
    }
    while (spareBytes() < -leavingBytes && !open.isEmpty() && (turnsLeftInLap > 0 || beginLap())) {
      turnsLeftInLap--;
      Eviction next = takeTurn(open.getFirst());
      if (next.bytes > 0) {
        leavingBytes += next.bytes;
        freedInLap += next.bytes;
        return next;
      }
    }
    return null;
  }

  private synchronized void ended(Eviction eviction) {
    leavingBytes -= eviction.bytes;
    count(eviction.entry);
    notifyAll();
  }

  synchronized void giveUp(long bytes) {
    reservedBytes -= bytes;
  }

  /** Counts a segment that has been opened, in place of some reserved bytes. */
  synchronized void admit(CachedSegment entry, Segment segment, long reserved, Reason reason) {
    entry.setOpen(segment, copies.pagesOf(entry.file));
    entry.pages().ageTo(age());
    if (reason == Reason.SPARE_ROOM) {
      open.addFirst(entry);
    } else {
      open.addLast(entry);
    }
    admitPages(entry, reserved, reason);
  }

  /** The same for the pages that a pinned one has gained. */
  synchronized void admitPages(CachedSegment entry, long reserved, Reason reason) {
    giveUp(reserved);
    if (reason == Reason.LIKELY_USE) {
      entry.pages().trust(entry.heldPages(), LIKELY_TURNS);
    }
    var _ = entry.takeUses(); // So far they were counted by the page.
    count(entry);
  }

  /** Deletes a file's copy, if it has one that is not pinned. */
  void unload(CachedSegment entry) {
    synchronized (entry.shrinking) {
      if (entry.open != null) {
        close(entry);
      } else if (entry.opening() == null) {
        copies.remove(entry.file); // An earlier run may have left one.
        return;
      }
    }
    count(entry);
  }

  private synchronized long spareBytes() {
    return capacityBytes - loadedBytes - reservedBytes - copies.claimedBytes();
  }

  /** In laps of the least length. */
  private long age() {
    return freedBytes / Math.max(1, capacityBytes / LAP_PART);
  }

  /** Tells whether that is of any use. */
  private boolean beginLap() {
    fruitlessLaps = freedInLap == 0 ? fruitlessLaps + 1 : 0;
    if (fruitlessLaps > MAX_FRUITLESS_LAPS) {
      fruitlessLaps = 0;
      return false;
    }
    boolean scant = freedInLap / 2 + freedInLapBefore / 2 < capacityBytes / LAP_PART;
    toll = scant ? Math.max(1, fruitlessLaps - 1) : 0;
    freedBytes += freedInLap;
    freedInLapBefore = freedInLap;
    turnsLeftInLap = open.size();
    freedInLap = 0;
    return true;
  }

  /** As a last resort it spares no page that is used or pinned. Readers then fetch their own. */
  private Eviction takeTurn(CachedSegment entry) {
    open.addLast(entry);
    CachedPages pages = entry.pages();
    pages.ageTo(age());
    Segment whole = entry.segment;
    if (whole != null) {
      BitSet read = whole.takePagesRead();
      IntStream.range(0, entry.takeUses()).forEach(_ -> pages.noteUse(read));
    }
    BitSet held = entry.heldPages();
    BitSet leaving = PageSets.minus(pages.takeTurn(toll), entry.pinnedPages());
    leaving.and(held);
    if (fruitlessLaps == MAX_FRUITLESS_LAPS && freedInLap == 0) {
      leaving = held;
    }
    if (!leaving.equals(held) || entry.isPinned()) {
      boolean paged = copies.pagesOf(entry.file) != null;
      leaving = paged ? withoutTail(entry, leaving) : new BitSet();
    }
    // A nearly whole copy counts as a whole one, so the count alone might show no gain.
    return new Eviction(entry, leaving, PageSets.bytes(leaving, entry.file.length()));
  }

  private static BitSet withoutTail(CachedSegment entry, BitSet pages) {
    return PageSets.minus(pages, CachedPages.tailOf(entry.stored).pages());
  }

  private void evict(Eviction eviction) {
    CachedSegment entry = eviction.entry;
    synchronized (entry.shrinking) {
      CachedSegment.Open opened = entry.open;
      if (opened == null || (eviction.pages.equals(entry.heldPages()) && close(entry))) {
        return;
      }
      PagedCopy copy = opened.copy();
      if (copy != null) {
        entry.segment = null;
        if (!copy.drop(withoutTail(entry, eviction.pages))) {
          close(entry);
        }
      }
    }
  }

  private boolean close(CachedSegment entry) {
    boolean closed = entry.closeUnlessPinned();
    if (closed) {
      copies.remove(entry.file);
    }
    return closed;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // They are written only under the lock.
  private synchronized void count(CachedSegment entry) {
    if (entry.open == null) {
      open.remove(entry);
    }
    BitSet held = entry.heldPages();
    long length = entry.file.length();
    entry.segment = held.cardinality() == PageSets.count(length) ? entry.opened() : null;
    long change = PageList.diskBytes(held, length) - entry.pages().countedBytes;
    entry.pages().countedBytes += change;
    loadedBytes += change;

    loadedSegments = open.size();
  }
}
