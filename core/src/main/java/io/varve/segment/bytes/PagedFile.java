package io.varve.segment.bytes;

import static io.varve.segment.bytes.Presence.PAGE_BYTES;

import io.varve.base.EvictionOrder;
import io.varve.base.SparseMemory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A segment on a disk that is not trusted. Each page is copied to the process's own memory when it
 * is first needed, and checked there against its checksum. A page that the disk lacks is fetched.
 */
final class PagedFile extends EvictionOrder.Item {
  /** A reader that is moving forward gets this many pages more than it asked for. */
  private static final int READ_AHEAD_PAGES = 3;

  private static final ThreadLocal<@Nullable MemorySegment> PRIVATE_MEMORY = new ThreadLocal<>();

  private static final BitSet NONE = new BitSet();

  private final PagePool pool;
  private final PageSource source;
  private final MemorySegment memory;
  private final long[] presence;
  private final PageChecksums checksums;

  /** Held while the source is replaced, which must not stop those that only read it. */
  private final Object repair = new Object();

  private long residentBytes;
  private BitSet evicted = NONE;
  private volatile IntSupplier uses = () -> 0;

  PagedFile(PagePool pool, PageSource source, long length, PageChecksums checksums) {
    this.pool = pool;
    this.source = source;
    this.checksums = checksums;
    presence = Presence.ofNone(checksums.pages());
    memory = SparseMemory.reserve(length);
  }

  /**
   * Another reader of the same source, whose pages are in no shared pool. It is for this thread,
   * and only until that makes another.
   */
  PagedFile(PagedFile original) {
    pool = new PagePool(Long.MAX_VALUE);
    source = original.source;
    checksums = original.checksums;
    presence = Presence.ofNone(checksums.pages());
    long length = original.memory.byteSize();
    MemorySegment spare = PRIVATE_MEMORY.get();
    if (spare == null || spare.byteSize() < length) {
      if (spare != null) {
        SparseMemory.clear(spare);
      }
      spare = SparseMemory.reserve(2 * length);
      PRIVATE_MEMORY.set(spare);
    }
    memory = spare.asSlice(0, length);
  }

  MemorySegment memory() {
    return memory;
  }

  long[] presence() {
    return presence;
  }

  void rankBy(IntSupplier takeUses) {
    uses = takeUses;
  }

  @Override
  protected int takeUses() {
    return uses.getAsInt();
  }

  boolean retired() {
    return source.retired();
  }

  /** The pages that are in memory, or have been since the last call. */
  synchronized BitSet takePagesRead() {
    BitSet read = PageSets.plus(evicted, Presence.pages(presence));
    evicted = NONE;
    return read;
  }

  boolean sourceIsWhole() {
    return checksums.damagedIn(source, memory.byteSize()).isEmpty();
  }

  /** Reads the whole source, and replaces it if it is damaged. Tells whether it is then whole. */
  boolean mendSource() {
    if (sourceIsWhole()) {
      return true;
    }
    synchronized (repair) {
      if (!sourceIsWhole()) { // A reader may have met the same damage.
        source.replace();
      }
      return sourceIsWhole();
    }
  }

  /** Brings in the bytes from {@code first} to {@code last}, and returns a stamp for them. */
  long load(long first, long last) {
    Objects.checkFromToIndex(first, last + 1, memory.byteSize());
    pool.makeRoom();
    long stamp = fill(first, last);
    return stamp == Presence.ABSENT ? repairAndFill(first, last) : stamp;
  }

  private long repairAndFill(long first, long last) {
    source.beforeReplacing();
    synchronized (repair) {
      long stamp = fillFromAnywhere(first, last);
      if (stamp == Presence.ABSENT) {
        source.replace();
      }
      stamp = stamp == Presence.ABSENT ? fillFromAnywhere(first, last) : stamp;
      if (stamp == Presence.ABSENT) {
        throw SegmentBytes.damaged("even a fresh copy from " + source + " fails its checksum");
      }
      return stamp;
    }
  }

  private long fillFromAnywhere(long first, long last) {
    long stamp = fill(first, last);
    if (stamp != Presence.ABSENT) {
      return stamp;
    }
    long from = (long) Presence.pageOf(first) * PAGE_BYTES;
    long to = (Presence.pageOf(last) + 1L) * PAGE_BYTES;
    PageSource.Range fetched = source.fetchIfGone(from, to - from);
    // The source may have got the pages since the first try.
    return fetched == null ? fill(first, last) : fillFrom(fetched, first, last);
  }

  /** Pages that are present stay as they are, since readers trust them. */
  private synchronized long fillFrom(PageSource.Range range, long first, long last) {
    ByteBuffer pages = ByteBuffer.wrap(range.bytes());
    long added = 0;
    for (int at = 0; at < pages.limit(); at += PAGE_BYTES) {
      int page = Presence.pageOf(range.position() + at);
      if (!Presence.has(presence, page) && checksums.match(page, pages, at)) {
        int size = Math.min(PAGE_BYTES, pages.limit() - at);
        MemorySegment.copy(MemorySegment.ofBuffer(pages), at, memory, range.position() + at, size);
        Presence.add(presence, page);
        added += size;
      }
    }
    charge(added);
    return Presence.stampIfPresent(presence, first, last);
  }

  /** Returns {@link Presence#ABSENT} if the source lacks a page, or has damaged it. */
  private synchronized long fill(long first, long last) {
    int page = Presence.pageOf(first);
    int end = Presence.pageOf(last) + 1;
    int ahead = page > 0 && Presence.has(presence, page - 1) ? READ_AHEAD_PAGES : 0;
    int limit = Math.min(checksums.pages(), end + ahead);
    while (page < end) {
      int runEnd = page;
      while (runEnd < limit && !Presence.has(presence, runEnd) && source.holds(runEnd)) {
        runEnd++;
      }
      if (runEnd > page) {
        readPages(page, runEnd);
      }
      page = runEnd + 1;
    }
    return Presence.stampIfPresent(presence, first, last);
  }

  /** A page that cannot be read, or fails its checksum, stays absent. */
  private void readPages(int first, int end) {
    long from = (long) first * PAGE_BYTES;
    long size = Math.min((long) end * PAGE_BYTES, memory.byteSize()) - from;
    ByteBuffer pages = memory.asSlice(from, size).asByteBuffer();
    try {
      source.read(from, pages);
    } catch (IOException unreadable) {
      return;
    }
    for (int page = first; page < end; page++) {
      if (checksums.match(page, pages, (page - first) * PAGE_BYTES)) {
        Presence.add(presence, page);
      }
    }
    charge(size);
  }

  private void charge(long bytes) {
    pool.charge(this, bytes);
    residentBytes += bytes;
  }

  /** Frees all pages, whoever is reading them. */
  synchronized void evict() {
    evicted = takePagesRead();
    Presence.clear(presence);
    SparseMemory.clear(memory);
    pool.discharge(this, residentBytes);
    residentBytes = 0;
  }
}
