package io.varve.store.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.Futures;
import io.varve.base.Pools;
import io.varve.base.VarveException;
import io.varve.cluster.FileCheck;
import io.varve.objects.LocalDiskException;
import io.varve.objects.ObjectStore;
import io.varve.objects.RangeReader;
import io.varve.segment.Segment;
import io.varve.segment.SegmentSummary;
import io.varve.segment.bytes.PagePool;
import io.varve.segment.bytes.PageSets;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies of segments in a folder, read through a pool of checked pages.
 *
 * <p>Nothing here is trusted: each page is checked when it is fetched, and again whenever it is
 * read from the disk.
 */
public final class DiskCopies implements LocalCopies {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCopies.class);

  /** One request for all of such a segment costs less than two or three for parts. */
  static final int FETCHED_WHOLE_BYTES = 128 << 10;

  private static final Executor DISK_THREADS = Pools.growing("evict");

  private final WriteBehind writeBehind = new WriteBehind();
  private final ObjectStore objects;
  private final RangeReader ranges;
  private final Path folder;
  private final PagePool pages;
  private final Set<FileRef> inMemory = new HashSet<>();
  private long smallRoom;
  private final Map<FileRef, DiskCopy> opened = new ConcurrentHashMap<>();
  private final Leftovers leftovers;

  /** Why the latest copy could not be written. */
  private volatile @Nullable Throwable failure;

  private final LongAdder stalls = new LongAdder();

  private final DiskCopy.Monitor monitor =
      new DiskCopy.Monitor() {
        @Override
        public void wrote(@Nullable Throwable latest) {
          failure = latest;
        }

        @Override
        public void stalled() {
          stalls.increment();
        }
      };

  /** Gives a new copy its first contents. */
  private interface Filler {
    void fill(DiskCopy copy) throws IOException;
  }

  /** Small segments stay in memory up to {@code smallBytes} in all, and the rest go to the disk. */
  public DiskCopies(ObjectStore objects, Path folder, PagePool pages, long smallBytes) {
    this(
        objects,
        (key, at, length) -> objects.fetch(key, at, length, Runnable::run),
        folder,
        pages,
        smallBytes);
  }

  /** The same, but pages are fetched through {@code ranges}. */
  public DiskCopies(
      ObjectStore objects, RangeReader ranges, Path folder, PagePool pages, long smallBytes) {
    this.ranges = ranges;
    smallRoom = smallBytes;
    this.pages = pages;
    this.objects = objects;
    this.folder = folder;
    try {
      leftovers = new Leftovers(Files.createDirectories(folder));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot use " + folder + " for cached segments", e);
    }
  }

  @Override
  public long claimLeftover(FileRef file) {
    return leftovers.isEmpty() ? 0 : leftovers.claim(pathOf(file));
  }

  @Override
  public long claimedBytes() {
    return leftovers.claimedBytes();
  }

  @Override
  public long unclaimedBytes() {
    return leftovers.unclaimedBytes();
  }

  @Override
  public void trimLeftovers(long spareBytes) {
    leftovers.trimTo(spareBytes);
  }

  @Override
  public Segment open(StoredSegment stored) {
    FileRef file = stored.file();
    return file.length() < SMALL_BYTES && claimLeftover(file) == 0
        ? openSmall(List.of(stored)).getFirst()
        : onDisk(stored, DiskCopy::download);
  }

  @Override
  public CompletableFuture<Supplier<Segment>> openPart(StoredSegment stored) {
    FileRef file = stored.file();
    boolean left = claimLeftover(file) > 0;
    if (comesInParts(stored)) {
      PageSets.Run tail = CachedPages.tailOf(stored);
      long at = file.offset() + tail.position();
      int length = tail.bytes(file.length());
      Function<Supplier<byte[]>, Supplier<Segment>> rest =
          bytes -> () -> onDisk(stored, copy -> copy.writeTail(tail, bytes.get()));
      // What an earlier run left needs no request, unless it is damaged.
      return left
          ? CompletableFuture.completedFuture(rest.apply(() -> ranges.get(file.key(), at, length)))
          : ranges.fetch(file.key(), at, length).thenApply(bytes -> rest.apply(() -> bytes));
    }
    if (left || file.length() > FETCHED_WHOLE_BYTES) {
      return LocalCopies.super.openPart(stored);
    }
    return ranges
        .fetch(file.key(), file.offset(), (int) file.length())
        .thenApply(bytes -> () -> openFetched(stored, bytes));
  }

  private Segment openFetched(StoredSegment stored, byte[] bytes) {
    if (bytes.length >= SMALL_BYTES) {
      return onDisk(stored, copy -> copy.write(bytes));
    }
    try {
      return keep(stored, MemorySegment.ofArray(bytes));
    } catch (RuntimeException failed) {
      remove(stored.file());
      throw failed;
    }
  }

  @Override
  public long bytesToOpen(StoredSegment stored) {
    long length = stored.file().length();
    return comesInParts(stored)
        ? PageList.diskBytes(CachedPages.tailOf(stored).pages(), length)
        : length;
  }

  private static boolean comesInParts(StoredSegment stored) {
    return stored.summary().tailBytes() > 0 && stored.file().length() > FETCHED_WHOLE_BYTES;
  }

  @Override
  public @Nullable PagedCopy pagesOf(FileRef file) {
    return opened.get(file);
  }

  /** A size for the cache that leaves slack, also on a disk that others use. Ask at the start. */
  public long usualCapacity() {
    long room = folder.toFile().getUsableSpace() + leftovers.unclaimedBytes();
    return Math.min(folder.toFile().getTotalSpace() / 10 * 8, room / 10 * 9);
  }

  /** How often a reader has had to wait for a page that nobody had fetched for it. */
  public long stalls() {
    return stalls.sum();
  }

  private Segment onDisk(StoredSegment stored, Filler filler) {
    FileRef file = stored.file();
    Path path = pathOf(file);
    DiskCopy copy = new DiskCopy(objects, ranges, file, labelOf(stored), path, monitor);
    try {
      Segment segment = leftovers.take(path) ? openLeftover(stored, copy) : null;
      if (segment == null) {
        filler.fill(copy);
        failure = null;
        writeBehind.add(path, PageSets.bytes(copy.pages(), file.length()));
        segment = paged(stored, copy);
      }
      opened.put(file, copy);
      return segment;
    } catch (IOException e) {
      DiskCopy.delete(path);
      failure = e;
      throw copy.cannotCache(e);
    } catch (VarveException e) {
      DiskCopy.delete(path);
      if (e.getCause() instanceof LocalDiskException) {
        failure = e.getCause();
      }
      throw e;
    }
  }

  @Override
  public List<Segment> openSmall(List<StoredSegment> segments) {
    try {
      return PackReader.map(objects, segments, this::keep);
    } catch (RuntimeException failed) {
      segments.forEach(stored -> remove(stored.file()));
      throw failed;
    }
  }

  /** Each gets memory of its own, since they will not all go at once. */
  private Segment keep(StoredSegment stored, MemorySegment bytes) {
    return claimLeftover(stored.file()) == 0 && takeRoom(stored.file())
        ? FileCheck.open(stored, offHeap(bytes))
        : onDisk(stored, copy -> copy.write(bytes.toArray(ValueLayout.JAVA_BYTE)));
  }

  private synchronized boolean takeRoom(FileRef file) {
    if (file.length() <= smallRoom && inMemory.add(file)) {
      smallRoom -= file.length();
    }
    return inMemory.contains(file);
  }

  private synchronized void giveRoom(FileRef file) {
    if (inMemory.remove(file)) {
      smallRoom += file.length();
    }
  }

  private @Nullable Segment openLeftover(StoredSegment stored, DiskCopy copy) {
    FileRef file = stored.file();
    try {
      copy.takeOver();
      return paged(stored, copy);
    } catch (IOException | VarveException damage) {
      // The label follows the segment, so a copy without one is only unfinished, or from 0.1.0.
      if (!(damage instanceof EOFException)) {
        LOG.warn("The cached copy {} is damaged, and will be fetched again", pathOf(file));
      }
      DiskCopy.delete(pathOf(file));
      return null;
    }
  }

  private Segment paged(StoredSegment stored, DiskCopy copy) throws IOException {
    return FileCheck.open(stored, () -> pages.open(copy, stored.file().length(), copy.checksums()));
  }

  @Override
  public void remove(FileRef file) {
    giveRoom(file);
    DiskCopy copy = opened.remove(file);
    if (copy != null) {
      copy.retire();
    } else if (claimLeftover(file) > 0 && leftovers.take(pathOf(file))) {
      DiskCopy.delete(pathOf(file));
    }
  }

  @Override
  public <T> void onDiskAtOnce(List<T> things, Consumer<T> action) {
    List<CompletableFuture<?>> all = new ArrayList<>();
    for (T thing : things) {
      Executor thread = all.size() == things.size() - 1 ? Runnable::run : DISK_THREADS;
      all.add(CompletableFuture.runAsync(() -> action.accept(thing), thread));
    }
    Futures.allOf(all).join();
  }

  @Override
  public void reclaim() {
    pages.evictRetired();
  }

  /** What keeps it from making copies, or the empty string. */
  public String problem() {
    Throwable latest = failure;
    return latest == null
        ? ""
        : "Its disk is full or failing (%s). Free space in %s, or lower store.cacheBytes."
            .formatted(latest.getMessage(), folder);
  }

  /** Deletes what an earlier run left and the timeline no longer names. */
  public void removeLeftovers() {
    leftovers.trimTo(-1);
  }

  /** What follows a segment in its cached file, so that no other file can pass for it. */
  private static byte[] labelOf(StoredSegment stored) {
    FileRef file = stored.file();
    SegmentSummary summary = stored.summary();
    return List.of(
            file.key(),
            file.offset(),
            file.length(),
            summary.rows(),
            summary.minTime(),
            summary.maxTime(),
            summary.slots(),
            summary.layout())
        .toString()
        .getBytes(UTF_8);
  }

  /** Kernels compile best when every segment that they meet is native memory. */
  private static MemorySegment offHeap(MemorySegment bytes) {
    return Arena.ofAuto().allocate(bytes.byteSize(), Long.BYTES).copyFrom(bytes);
  }

  private Path pathOf(FileRef file) {
    return folder.resolve(URLEncoder.encode(file.key(), UTF_8) + "@" + file.offset());
  }
}
