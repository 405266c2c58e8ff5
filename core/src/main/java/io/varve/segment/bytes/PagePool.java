package io.varve.segment.bytes;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Memory for the checked pages of segments on disk. When it is full, the segment that has had pages
 * here longest loses them all. Those in use come back from the system's page cache.
 */
public final class PagePool {
  private final long capacityBytes;
  private final AtomicLong residentBytes = new AtomicLong();
  private final AtomicLong readBytes = new AtomicLong();

  /** A file's lock may be held when this one is taken, and never the other way round. */
  private final Deque<PagedFile> resident = new ArrayDeque<>();

  /** Each reading thread may go past the capacity by one read. */
  public PagePool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Verifies a file, or throws {@code DAMAGED}. No later damage to the source reaches a reader. */
  public SegmentBytes open(PageSource source, long length) throws IOException {
    return new SegmentBytes(new PagedFile(this, source, length));
  }

  public long residentBytes() {
    return residentBytes.get();
  }

  /** How much has been brought in since the start. */
  public long readBytes() {
    return readBytes.get();
  }

  /** Frees the pages of retired sources, and lets the collector take those. */
  public void evictRetired() {
    takeRetired().forEach(this::evict);
  }

  void makeRoom() {
    while (residentBytes.get() >= capacityBytes) {
      PagedFile oldest = takeOldest();
      if (oldest == null) {
        return;
      }
      evict(oldest);
    }
  }

  synchronized void charge(PagedFile file, long bytes, boolean first) {
    residentBytes.addAndGet(bytes);
    readBytes.addAndGet(bytes);
    if (first) {
      resident.add(file);
    }
  }

  private void evict(PagedFile file) {
    residentBytes.addAndGet(-file.evict());
  }

  private synchronized @Nullable PagedFile takeOldest() {
    return resident.poll();
  }

  private synchronized List<PagedFile> takeRetired() {
    List<PagedFile> retired = new ArrayList<>();
    for (int left = resident.size(); left > 0; left--) {
      PagedFile file = resident.remove();
      (file.retired() ? retired : resident).add(file);
    }
    return retired;
  }
}
