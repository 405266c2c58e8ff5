package io.varve.segment.bytes;

import static io.varve.segment.bytes.Presence.PAGE_BYTES;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * A segment on a disk that is not trusted. Each page is copied to the process's own memory when it
 * is first needed, and checked there against its checksum. A page that the disk lacks is fetched.
 */
final class PagedFile {
  /** A reader that is moving forward gets this many pages more than it asked for. */
  private static final int READ_AHEAD_PAGES = 3;

  /** It holds a pass's dictionaries, and the pages that it has reached in each column. */
  private static final long PRIVATE_BYTES = 32 << 20;

  private static final ThreadLocal<PagePool> PRIVATE_POOLS =
      ThreadLocal.withInitial(() -> new PagePool(PRIVATE_BYTES));

  private final PagePool pool;
  private final PageSource source;
  private final long length;
  private final int[] presence;
  private final PageChecksums checksums;

  /** Held while the source is replaced, which must not stop those that only read it. */
  private final Object repair = new Object();

  // The pool's lock guards these two.
  int residentPages;
  BitSet evicted = new BitSet(0);

  PagedFile(PagePool pool, PageSource source, long length, PageChecksums checksums) {
    this.pool = pool;
    this.source = source;
    this.length = length;
    this.checksums = checksums;
    presence = new int[checksums.pages()];
  }

  /** Another reader of the same source, whose pages are in a pool of this thread's own. */
  PagedFile apart() {
    PagePool own = PRIVATE_POOLS.get();
    own.evictAll();
    return new PagedFile(own, source, length, checksums);
  }

  PagePool pool() {
    return pool;
  }

  long length() {
    return length;
  }

  int[] presence() {
    return presence;
  }

  boolean retired() {
    return source.retired();
  }

  boolean sourceIsWhole() {
    return checksums.damagedIn(source, length).isEmpty();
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

  /** Notes that a page is used, and gives its entry. An absent one is brought in first. */
  int use(int page) {
    int entry;
    while ((entry = Presence.entry(presence, page)) < Presence.PRESENT) {
      if (!fill(page)) {
        repairAndFill(page);
      }
    }
    Presence.markUsed(presence, page, entry);
    return entry;
  }

  private void repairAndFill(int page) {
    source.beforeReplacing();
    synchronized (repair) {
      if (Presence.has(presence, page) || fillFromAnywhere(page)) {
        return;
      }
      source.replace();
      if (!fillFromAnywhere(page)) {
        throw SegmentBytes.damaged("even a fresh copy from " + source + " fails its checksum");
      }
    }
  }

  private boolean fillFromAnywhere(int page) {
    if (fill(page)) {
      return true;
    }
    PageSource.Range fetched = source.fetchIfGone((long) page * PAGE_BYTES, PAGE_BYTES);
    // The source may have got the page since the first try.
    return fetched == null ? fill(page) : keep(page, ByteBuffer.wrap(fetched.bytes()));
  }

  /** False if the source lacks the page, or has damaged it. */
  private boolean fill(int page) {
    if (!source.holds(page)) {
      return false;
    }
    boolean forward =
        page > 1 && Presence.has(presence, page - 1) && Presence.has(presence, page - 2);
    int limit = Math.min(presence.length, page + 1 + (forward ? READ_AHEAD_PAGES : 0));
    int end = page + 1;
    while (end < limit && !Presence.has(presence, end) && source.holds(end)) {
      end++;
    }
    PageSets.Run run = new PageSets.Run(page, end);
    ByteBuffer pages = PageChecksums.buffer().limit(run.bytes(length));
    try {
      source.read(run.position(), pages);
    } catch (IOException unreadable) {
      return false;
    }
    return keep(page, pages.position(0));
  }

  /** Keeps those of some pages that pass their checksums, and tells whether the first does. */
  private boolean keep(int first, ByteBuffer pages) {
    boolean good = false;
    // The first is the one that is wanted, so it comes last, where no other can push it out.
    for (int i = PageSets.count(pages.limit()) - 1; i >= 0; i--) {
      int at = i * PAGE_BYTES;
      good = checksums.match(first + i, pages, at);
      if (good && !Presence.has(presence, first + i)) {
        int size = Math.min(PAGE_BYTES, pages.limit() - at);
        pool.put(this, first + i, MemorySegment.ofBuffer(pages).asSlice(at, size));
      }
    }
    return good;
  }
}
