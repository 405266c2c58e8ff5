package io.varve.segment.bytes;

import io.varve.base.EvictionOrder;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Memory for the checked pages of segments on disk. When it is full, the segment that is next in
 * the {@link EvictionOrder} loses all its pages. They come back from the disk when they are read.
 */
public final class PagePool {
  private final long capacityBytes;
  private final AtomicLong residentBytes = new AtomicLong();
  private final AtomicLong readBytes = new AtomicLong();

  /** A file's lock may be held when this one is taken, and never the other way round. */
  private final EvictionOrder<PagedFile> resident;

  /** Each reading thread may go past the capacity by one read. */
  public PagePool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    resident = new EvictionOrder<>(capacityBytes);
  }

  /** Verifies a file, or throws {@code DAMAGED}. No later damage to the source reaches a reader. */
  public SegmentBytes open(PageSource source, long length) throws IOException {
    return open(source, length, PageChecksums.of(source, length));
  }

  /** Opens a file that was verified earlier, and reads none of it yet. */
  public SegmentBytes open(PageSource source, long length, PageChecksums checksums) {
    return new SegmentBytes(new PagedFile(this, source, length, checksums));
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
    files().stream().filter(PagedFile::retired).forEach(PagedFile::evict);
  }

  void makeRoom() {
    while (residentBytes.get() >= capacityBytes) {
      PagedFile victim = takeVictim();
      if (victim == null) {
        return;
      }
      victim.evict();
    }
  }

  synchronized void charge(PagedFile file, long bytes) {
    residentBytes.addAndGet(bytes);
    readBytes.addAndGet(bytes);
    resident.add(file, bytes, false);
  }

  synchronized void discharge(PagedFile file, long bytes) {
    residentBytes.addAndGet(-bytes);
    resident.remove(file);
  }

  private synchronized @Nullable PagedFile takeVictim() {
    return resident.evict(_ -> true);
  }

  private synchronized List<PagedFile> files() {
    return resident.items();
  }
}
