package io.varve.segment.bytes;

import static io.varve.segment.bytes.Presence.PAGE_BYTES;

import io.varve.base.SparseMemory;
import io.varve.segment.bytes.FrameOrder.Frame;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Memory for the checked pages of segments on disk, as frames of one page each. When it is full,
 * the pages that are next in the {@link FrameOrder} give up theirs. They come back from the disk
 * when they are read. Safe for many threads. See journal/page-frames.md.
 *
 * <p>Readers take no lock and pin nothing. Each notes the pool's <em>stamp</em> before it looks up
 * a page, and reads again if that has changed afterwards. The stamp changes once pages have been
 * made absent, and before their frames are used again.
 */
public final class PagePool {
  /** Its addresses are reserved at once, and a process has only 128 TiB of those. */
  private static final long MAX_BYTES = 1L << 38;

  /** Pages leave so many at a time, since every read that is under way then begins again. */
  private static final int MAX_LEAVING_AT_ONCE = 128;

  private static final int LEAVING_PART = 64;

  private static final long FILLING_NANOS = 10_000;

  /** The stamp is in the middle of its array, so that no other write takes its cache line. */
  private static final int STAMP = 8;

  private final AtomicLongArray stamp = new AtomicLongArray(2 * STAMP);
  private final MemorySegment memory;
  private final int capacity;
  private final FrameOrder order;
  private final List<Frame> frames = new ArrayList<>();

  /** The latest is taken first, so that memory is touched only as far as it is needed. */
  private final List<Frame> free = new ArrayList<>();

  private final Set<PagedFile> files = new HashSet<>();
  private long readBytes;

  public PagePool(long capacityBytes) {
    capacity = (int) (Math.clamp(capacityBytes, PAGE_BYTES, MAX_BYTES) / PAGE_BYTES);
    order = new FrameOrder(capacity);
    // A load may run past the last frame.
    memory = SparseMemory.reserveDense((long) capacity * PAGE_BYTES + Long.BYTES);
  }

  /** Verifies a file, or throws {@code DAMAGED}. No later damage to the source reaches a reader. */
  public SegmentBytes open(PageSource source, long length) throws IOException {
    return open(source, length, PageChecksums.of(source, length));
  }

  /** Opens a file that was verified earlier, and reads none of it yet. */
  public SegmentBytes open(PageSource source, long length, PageChecksums checksums) {
    return new SegmentBytes(new PagedFile(this, source, length, checksums));
  }

  public synchronized long residentBytes() {
    return (long) (frames.size() - free.size()) * PAGE_BYTES;
  }

  /** How much has been brought in since the start. */
  public synchronized long readBytes() {
    return readBytes;
  }

  /**
   * Frees the pages of retired sources, and lets the collector take those. A pool that is then
   * empty gives its memory back to the system.
   */
  public void evictRetired() {
    files().stream().filter(PagedFile::retired).forEach(this::evict);
    synchronized (this) {
      if (!frames.isEmpty() && free.size() == frames.size()) {
        SparseMemory.clear(memory);
        frames.clear();
        free.clear();
      }
    }
  }

  /** The same for all sources, but it keeps its memory. */
  void evictAll() {
    files().forEach(this::evict);
  }

  MemorySegment memory() {
    return memory;
  }

  long stamp() {
    return stamp.getAcquire(STAMP);
  }

  /** Whether what was read since the stamp was taken must be thrown away. */
  boolean changedSince(long taken) {
    VarHandle.acquireFence();
    return stamp.getOpaque(STAMP) != taken;
  }

  /** Keeps a copy of a page that has been checked. One that is present stays as it is. */
  void put(PagedFile file, int page, MemorySegment bytes) {
    Frame frame;
    while ((frame = takeFrame()) == null) {
      LockSupport.parkNanos(FILLING_NANOS); // Other threads are filling every frame.
    }
    MemorySegment.copy(bytes, 0, memory, Presence.placeOf(frame.index, 0), bytes.byteSize());
    publish(frame, file, page);
  }

  /** See {@link SegmentBytes#takePagesRead}. */
  BitSet takePagesRead(PagedFile file) {
    BitSet read;
    synchronized (this) {
      read = file.evicted;
      file.evicted = new BitSet(0);
    }
    int[] presence = file.presence();
    for (int page = 0; page < presence.length; page++) {
      if (Presence.has(presence, page)) {
        read.set(page);
      }
    }
    return read;
  }

  private synchronized @Nullable Frame takeFrame() {
    if (free.isEmpty() && frames.size() < capacity) {
      frames.add(new Frame(frames.size()));
      return frames.getLast();
    }
    if (free.isEmpty()) {
      int wanted = Math.clamp(capacity / LEAVING_PART, 1, MAX_LEAVING_AT_ONCE);
      for (Frame next; free.size() < wanted && (next = order.next()) != null; ) {
        empty(next, order.departure());
      }
      stamp.incrementAndGet(STAMP);
    }
    return free.isEmpty() ? null : free.removeLast();
  }

  private synchronized void publish(Frame frame, PagedFile file, int page) {
    readBytes += PAGE_BYTES;
    int entry = Presence.entry(file.presence(), page);
    if (entry >= Presence.PRESENT) {
      free.add(frame);
      return;
    }
    frame.file = file;
    frame.page = page;
    if (file.residentPages++ == 0) {
      files.add(file);
    }
    Presence.set(file.presence(), page, Presence.PRESENT | frame.index);
    order.add(frame, entry);
  }

  private synchronized void evict(PagedFile file) {
    int[] presence = file.presence();
    for (int page = 0; page < presence.length; page++) {
      if (Presence.has(presence, page)) {
        empty(frames.get(Presence.entry(presence, page) & Presence.NUMBER), 0);
      }
    }
    stamp.incrementAndGet(STAMP);
  }

  /** The stamp must change before the lock is given up. */
  private void empty(Frame frame, int leftAt) {
    PagedFile file = Objects.requireNonNull(frame.file);
    Presence.set(file.presence(), frame.page, leftAt);
    file.evicted.set(frame.page);
    if (--file.residentPages == 0) {
      files.remove(file);
    }
    frame.file = null;
    FrameOrder.remove(frame);
    free.add(frame);
  }

  private synchronized List<PagedFile> files() {
    return List.copyOf(files);
  }
}
