package io.varve.store.cache;

import io.varve.segment.bytes.PageSets;
import io.varve.segment.bytes.Presence;
import java.util.BitSet;

/**
 * Takes pages off the disk. One thread at a time gives it turns.
 *
 * <p>A store may have a hundred million pages, so it is segments that take turns, and a turn judges
 * each page by its {@link CachedPages credit}. Pages that are past their probation pay for a turn
 * each time that the cache turns over, and after a lap that freed little. So a long scan cannot
 * flush the cache. Proven pages are spared the second, unless they take most of the cache. So a
 * flood of long scans cannot either, however often those meet each other's pages.
 */
final class Evictor {
  /** Newcomers take this part of the cache before they push out each other. */
  static final int PROBATION_PART = 8;

  /** Probation lasts about two laps. */
  static final int LAP_PART = 2 * PROBATION_PART;

  /** The toll rises with each lap that frees nothing. After so many, no credit is left. */
  private static final int MAX_FRUITLESS_LAPS = 13;

  /** Proven pages leave this part of the cache to the others. */
  private static final int UNPROVEN_PART = 4;

  private final LocalCopies copies;
  private final long mostProvenBytes;
  private final long leastLapBytes;
  private int turnsLeftInLap;
  private long freedBytes;
  private long freedInLap;
  private long freedInLapBefore;
  private int fruitlessLaps;
  private int toll;
  private int provenToll;
  private long provenInLap;
  private volatile long age;

  Evictor(LocalCopies copies, long capacityBytes) {
    this.copies = copies;
    leastLapBytes = capacityBytes / LAP_PART;
    mostProvenBytes = capacityBytes - capacityBytes / UNPROVEN_PART;
    freedInLapBefore = capacityBytes;
  }

  /** In laps of the least length. For any thread. */
  long age() {
    return age;
  }

  /** Tells whether another turn among so many segments is of any use. */
  boolean hasTurn(int segments) {
    return turnsLeftInLap > 0 || (segments > 0 && beginLap(segments));
  }

  private boolean beginLap(int segments) {
    fruitlessLaps = freedInLap == 0 ? fruitlessLaps + 1 : 0;
    if (fruitlessLaps > MAX_FRUITLESS_LAPS) {
      fruitlessLaps = 0;
      return false;
    }
    boolean scant = freedInLap / 2 + freedInLapBefore / 2 < leastLapBytes;
    freedBytes += freedInLap;
    long turnovers = age / LAP_PART;
    age = freedBytes / Math.max(1, leastLapBytes);
    int ageing = age / LAP_PART > turnovers ? 1 : 0;
    toll = scant ? Math.max(1, fruitlessLaps - 1) : ageing;
    boolean pressed = provenInLap > mostProvenBytes || fruitlessLaps > CachedPages.UNPROVEN_TURNS;
    provenToll = pressed ? toll : ageing;
    provenInLap = 0;
    freedInLapBefore = freedInLap;
    turnsLeftInLap = segments;
    freedInLap = 0;
    return true;
  }

  boolean isInLap() {
    return turnsLeftInLap > 0;
  }

  /** Gives the pages of the segment that are to leave. */
  BitSet takeTurn(CachedSegment entry) {
    turnsLeftInLap--;
    BitSet leaving = leavingOf(entry);
    // A nearly whole copy counts as a whole one, so the cache's count alone might show no gain.
    freedInLap += PageSets.bytes(leaving, entry.file.length());
    return leaving;
  }

  /** As a last resort it spares no page that is used or pinned. Readers then fetch their own. */
  private BitSet leavingOf(CachedSegment entry) {
    CachedPages pages = entry.pages();
    pages.ageTo(age);
    entry.creditUses();
    BitSet held = entry.heldPages();
    CachedPages.Turn turn = pages.takeTurn(toll, provenToll);
    provenInLap += Math.min(entry.file.length(), (long) turn.provenPages() * Presence.PAGE_BYTES);
    BitSet leaving = PageSets.minus(turn.spent(), entry.pinnedPages());
    leaving.and(held);
    if (fruitlessLaps == MAX_FRUITLESS_LAPS && freedInLap == 0) {
      leaving = held;
    }
    if (leaving.equals(held) && !entry.isPinned()) {
      return leaving;
    }
    return copies.pagesOf(entry.file) != null ? withoutTail(entry, leaving) : new BitSet();
  }

  private static BitSet withoutTail(CachedSegment entry, BitSet pages) {
    return PageSets.minus(pages, CachedPages.tailOf(entry.stored).pages());
  }

  /** For any thread. It blocks. */
  void evict(CachedSegment entry, BitSet pages) {
    synchronized (entry.shrinking) {
      CachedSegment.Open opened = entry.open;
      if (opened == null || (pages.equals(entry.heldPages()) && close(entry))) {
        return;
      }
      PagedCopy copy = opened.copy();
      if (copy != null) {
        entry.segment = null;
        if (!copy.drop(withoutTail(entry, pages))) {
          close(entry);
        }
      }
    }
  }

  /** Deletes a copy unless it is pinned. For any thread that holds its {@code shrinking}. */
  boolean close(CachedSegment entry) {
    boolean closed = entry.closeUnlessPinned();
    if (closed) {
      copies.remove(entry.file);
    }
    return closed;
  }
}
