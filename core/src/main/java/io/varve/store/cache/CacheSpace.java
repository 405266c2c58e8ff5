package io.varve.store.cache;

import io.varve.segment.Segment;
import io.varve.segment.bytes.PageSets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the copies within the cache's capacity. Room is reserved before pages are fetched, and one
 * background task makes it while they are on their way. Only that task and {@link #unload} wait for
 * the disk, and neither holds the lock meanwhile.
 */
final class CacheSpace {
  private static final int LIKELY_TURNS = 3;

  /**
   * Up to this part of the cache is promised to long scans before it is free, and beyond that they
   * wait. Queries pass them up to twice as much, and commits up to three times.
   */
  private static final int OWED_PART = 48;

  /** A disk may take milliseconds to free each run of pages, but can free many at a time. */
  private static final int LEAVING_AT_ONCE = 16;

  /** Why pages came. */
  enum Reason {
    /** They are on probation. */
    QUERY,
    /** The same, and their request yields to those of queries. */
    LONG_SCAN,
    /** There was room. Unless they are used, they are the first to go. */
    SPARE_ROOM,
    /** They are new rows, or an earlier run kept them. */
    LIKELY_USE
  }

  private record Waiter(long bytes, CompletableFuture<Boolean> room) {}

  private final LocalCopies copies;
  private final long capacityBytes;
  private final Executor threads;
  private final Evictor evictor;

  /** In the order of their turns. */
  private final SequencedSet<CachedSegment> open = new LinkedHashSet<>();

  private final Deque<Waiter> waiting = new ArrayDeque<>();

  /** It includes {@link #waitingBytes}. */
  private long reservedBytes;

  private long waitingBytes;
  private boolean evicting;
  private volatile long loadedBytes;
  private volatile int loadedSegments;

  /** {@code threads} starts each task at once. */
  CacheSpace(LocalCopies copies, long capacityBytes, Executor threads) {
    this.copies = copies;
    this.capacityBytes = capacityBytes;
    this.threads = threads;
    evictor = new Evictor(copies, capacityBytes);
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

  /** Ends when the room may be used. It must then be given up. What follows must not block. */
  CompletableFuture<?> reserve(long bytes, Reason reason) {
    CompletableFuture<Boolean> room = new CompletableFuture<>();
    boolean begins;
    synchronized (this) {
      reservedBytes += bytes;
      long promised = owedBytes() - waitingBytes;
      // A commit's rows are not visible until they are loaded, so queries must not hold them up.
      // Nor does it wait for its own room.
      boolean passes =
          switch (reason) {
            case LIKELY_USE -> promised - bytes <= 3 * mayOweBytes();
            case QUERY -> promised <= 2 * mayOweBytes();
            case LONG_SCAN, SPARE_ROOM -> promised <= mayOweBytes() && waiting.isEmpty();
          };
      if (passes) {
        room.complete(true);
      } else {
        waiting.add(new Waiter(bytes, room));
        waitingBytes += bytes;
      }
      begins = !evicting && owedBytes() > 0;
      evicting |= begins;
    }
    if (begins) {
      threads.execute(this::makeRoom);
    }
    return room;
  }

  /** If nothing more can leave, or that fails, those that wait go past the capacity. */
  private void makeRoom() {
    boolean stuck = true;
    try {
      stuck = !evictWhatIsOwed();
    } finally {
      endEvicting(stuck);
    }
  }

  private boolean evictWhatIsOwed() {
    copies.trimLeftovers(spareBytes());
    while (spareBytes() < 0) {
      Map<CachedSegment, BitSet> leaving = chooseLeaving(-spareBytes());
      if (leaving.isEmpty()) {
        return false;
      }
      copies.onDiskAtOnce(
          List.copyOf(leaving.keySet()),
          entry -> {
            evictor.evict(entry, Objects.requireNonNull(leaving.get(entry)));
            count(entry);
            release(false);
          });
    }
    return true;
  }

  /** Pages that make up some bytes, of so many segments at most, from the rest of one lap. */
  private Map<CachedSegment, BitSet> chooseLeaving(long bytes) {
    Map<CachedSegment, BitSet> leaving = new LinkedHashMap<>();
    for (long found = 0; found < bytes && leaving.size() < LEAVING_AT_ONCE; ) {
      boolean goesOn = leaving.isEmpty() ? evictor.hasTurn(loadedSegments) : evictor.isInLap();
      CachedSegment next = goesOn ? nextInTurn() : null;
      if (next == null) {
        break;
      }
      BitSet pages = evictor.takeTurn(next);
      if (!pages.isEmpty()) {
        leaving.put(next, pages);
        found += PageSets.bytes(pages, next.file.length());
      }
    }
    return leaving;
  }

  private void endEvicting(boolean stuck) {
    boolean again;
    synchronized (this) {
      again = !stuck && owedBytes() > 0;
      evicting = again;
    }
    release(stuck);
    if (again) {
      threads.execute(this::makeRoom);
    }
  }

  private void release(boolean regardless) {
    List<Waiter> released = new ArrayList<>(0);
    synchronized (this) {
      while (!waiting.isEmpty()
          && (regardless
              || owedBytes() - waitingBytes + waiting.getFirst().bytes <= mayOweBytes())) {
        released.add(waiting.remove());
        waitingBytes -= released.getLast().bytes;
      }
    }
    released.forEach(waiter -> waiter.room.complete(true));
  }

  private synchronized @Nullable CachedSegment nextInTurn() {
    if (open.isEmpty()) {
      return null;
    }
    open.addLast(open.getFirst());
    return open.getLast();
  }

  synchronized void giveUp(long bytes) {
    reservedBytes -= bytes;
  }

  /** Counts a segment that has been opened, in place of some reserved bytes. */
  synchronized void admit(CachedSegment entry, Segment segment, long reserved, Reason reason) {
    entry.setOpen(segment, copies.pagesOf(entry.file));
    entry.pages().ageTo(evictor.age());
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
        evictor.close(entry);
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

  private long owedBytes() {
    return copies.unclaimedBytes() - spareBytes();
  }

  private long mayOweBytes() {
    return capacityBytes / OWED_PART;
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
