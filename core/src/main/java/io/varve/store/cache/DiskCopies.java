package io.varve.store.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.ObjectStore;
import io.varve.segment.PagePool;
import io.varve.segment.Segment;
import io.varve.timeline.FileRef;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies of segments in a folder, read through a pool of checked pages.
 *
 * <p>Nothing here is trusted: a copy is verified when it is opened, and each page again whenever it
 * is read from the disk.
 */
public final class DiskCopies implements LocalCopies {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCopies.class);

  /** Smaller segments stay in memory, where they take little more than one page would. */
  private static final int MIN_FILE_BYTES = 32 << 10;

  /**
   * Removed files that may still be open get this many descriptors, and this share of free disk.
   */
  private static final int MAX_REMOVED_FILES = 2_048;

  private static final int REMOVED_SHARE = 16;

  private final AtomicLong removedFiles = new AtomicLong();
  private final AtomicLong removedBytes = new AtomicLong();
  private final WriteBehind writeBehind = new WriteBehind();
  private final ObjectStore objects;
  private final Path folder;
  private final PagePool pages;
  private final Map<FileRef, DiskCopy> opened = new ConcurrentHashMap<>();

  /** Files of an earlier run that this one has not asked for yet. */
  private final Set<Path> leftovers = ConcurrentHashMap.newKeySet();

  public DiskCopies(ObjectStore objects, Path folder, PagePool pages) {
    this.pages = pages;
    this.objects = objects;
    this.folder = folder;
    try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
      files.forEach(leftovers::add);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot use " + folder + " for cached segments", e);
    }
  }

  @Override
  public Segment open(FileRef file) {
    if (file.length() < MIN_FILE_BYTES) {
      byte[] bytes = objects.get(file.key(), file.offset(), (int) file.length());
      return verified(file, offHeap(bytes));
    }
    Path path = pathOf(file);
    DiskCopy copy = new DiskCopy(objects, file, path);
    try {
      Segment segment = leftovers.remove(path) ? openLeftover(file, copy) : null;
      if (segment == null) {
        copy.download();
        writeBehind.add(path, file.length());
        segment = paged(file, copy);
      }
      opened.put(file, copy);
      return segment;
    } catch (IOException e) {
      DiskCopy.delete(path);
      throw copy.cannotCache(e);
    } catch (VarveException e) {
      DiskCopy.delete(path);
      throw e;
    }
  }

  private @Nullable Segment openLeftover(FileRef file, DiskCopy copy) {
    try {
      return paged(file, copy);
    } catch (IOException | VarveException damage) {
      LOG.warn("The cached copy {} is damaged, and will be fetched again", pathOf(file));
      DiskCopy.delete(pathOf(file));
      return null;
    }
  }

  private Segment paged(FileRef file, DiskCopy copy) throws IOException {
    try {
      return pages.open(copy, file.length());
    } catch (VarveException e) {
      throw e.code() == ErrorCode.DAMAGED ? damaged(file, e) : e;
    }
  }

  @Override
  public void remove(FileRef file) {
    DiskCopy copy = opened.remove(file);
    if (copy != null) {
      copy.retire();
      removedFiles.incrementAndGet();
      removedBytes.addAndGet(file.length());
    }
  }

  /**
   * A deleted file keeps its disk until it is closed. ZGC's own cycles leave that for minutes when
   * little is allocated, and a requested one, which pauses nothing, does it at once.
   */
  @Override
  public void reclaim() {
    pages.evictRetired();
    if (removedFiles.get() > MAX_REMOVED_FILES
        || removedBytes.get() > folder.toFile().getUsableSpace() / REMOVED_SHARE) {
      removedFiles.set(0);
      removedBytes.set(0);
      System.gc();
    }
  }

  /** Deletes what an earlier run left and the timeline no longer names. */
  public void removeLeftovers() {
    for (Path path : Set.copyOf(leftovers)) {
      if (leftovers.remove(path)) {
        DiskCopy.delete(path);
      }
    }
  }

  /** Opens a segment's bytes, or fails with the name of the object that they came from. */
  public static Segment verified(FileRef file, MemorySegment bytes) {
    try {
      Segment segment = Segment.open(bytes);
      segment.verify();
      return segment;
    } catch (VarveException e) {
      throw damaged(file, e);
    }
  }

  private static VarveException damaged(FileRef file, VarveException cause) {
    String message =
        "The segment at byte %d of object %s is damaged: %s"
            .formatted(file.offset(), file.key(), cause.getMessage());
    return new VarveException(ErrorCode.DAMAGED, message, cause);
  }

  /** Kernels compile best when every segment that they meet is native memory. */
  public static MemorySegment offHeap(byte[] bytes) {
    return Arena.ofAuto().allocate(bytes.length, Long.BYTES).copyFrom(MemorySegment.ofArray(bytes));
  }

  private Path pathOf(FileRef file) {
    return folder.resolve(URLEncoder.encode(file.key(), UTF_8) + "@" + file.offset());
  }
}
