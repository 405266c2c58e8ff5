package io.varve.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.ObjectStore;
import io.varve.segment.Segment;
import io.varve.timeline.FileRef;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies of segments in a folder, mapped into memory.
 *
 * <p>The collector unmaps a file once no scan can reach it, so removing one never disturbs a query.
 * Nothing here is synced: a copy is verified whenever it is opened.
 */
final class DiskCopies implements LocalCopies {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCopies.class);

  /** Smaller segments stay in memory, since a process may map only some 65,000 files. */
  private static final int MIN_MAPPED_BYTES = 32 << 10;

  /** Removed files that may still be mapped get this many mappings, and this share of free disk. */
  private static final int MAX_REMOVED_FILES = 8_192;

  private static final int REMOVED_SHARE = 16;

  private final AtomicLong removedFiles = new AtomicLong();
  private final AtomicLong removedBytes = new AtomicLong();
  private final ObjectStore objects;
  private final Path folder;

  /** Files of an earlier run that this one has not asked for yet. */
  private final Set<Path> leftovers = ConcurrentHashMap.newKeySet();

  DiskCopies(ObjectStore objects, Path folder) {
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
    if (file.length() < MIN_MAPPED_BYTES) {
      byte[] bytes = objects.get(file.key(), file.offset(), (int) file.length());
      return verified(file, offHeap(bytes));
    }
    Path path = pathOf(file);
    try {
      if (leftovers.remove(path)) {
        try {
          return verified(file, map(path));
        } catch (VarveException damage) {
          LOG.warn("The cached copy {} is damaged, and will be fetched again", path);
        }
      }
      // A new inode, since scans may still have the old one mapped.
      Files.deleteIfExists(path);
      objects.download(file.key(), file.offset(), file.length(), path);
      return verified(file, map(path));
    } catch (IOException e) {
      delete(path);
      throw new VarveException(ErrorCode.UNAVAILABLE, "Cannot cache " + path + ": " + e, e);
    } catch (VarveException e) {
      delete(path);
      throw e;
    }
  }

  @Override
  public void remove(FileRef file) {
    if (file.length() >= MIN_MAPPED_BYTES) {
      delete(pathOf(file));
      removedFiles.incrementAndGet();
      removedBytes.addAndGet(file.length());
    }
  }

  /**
   * A deleted file keeps its disk until it is unmapped. ZGC's own cycles leave that for minutes
   * when little is allocated, and a requested one, which pauses nothing, does it at once.
   */
  @Override
  public void reclaim() {
    if (removedFiles.get() > MAX_REMOVED_FILES
        || removedBytes.get() > folder.toFile().getUsableSpace() / REMOVED_SHARE) {
      removedFiles.set(0);
      removedBytes.set(0);
      System.gc();
    }
  }

  /** Deletes what an earlier run left and the timeline no longer names. */
  void removeLeftovers() {
    for (Path path : Set.copyOf(leftovers)) {
      if (leftovers.remove(path)) {
        delete(path);
      }
    }
  }

  /** Opens a segment's bytes, or fails with the name of the object that they came from. */
  static Segment verified(FileRef file, MemorySegment bytes) {
    try {
      Segment segment = Segment.open(bytes);
      segment.verify();
      return segment;
    } catch (VarveException e) {
      String message =
          "The segment at byte %d of object %s is damaged: %s"
              .formatted(file.offset(), file.key(), e.getMessage());
      throw new VarveException(ErrorCode.DAMAGED, message, e);
    }
  }

  /** Kernels compile best when every segment that they meet is native memory. */
  static MemorySegment offHeap(byte[] bytes) {
    return Arena.ofAuto().allocate(bytes.length, Long.BYTES).copyFrom(MemorySegment.ofArray(bytes));
  }

  private static MemorySegment map(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
    }
  }

  private Path pathOf(FileRef file) {
    return folder.resolve(URLEncoder.encode(file.key(), UTF_8) + "@" + file.offset());
  }

  private static void delete(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOG.warn("Cannot delete the cached copy {}: {}", path, e.toString());
    }
  }
}
