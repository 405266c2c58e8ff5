package io.varve.store.cache;

import io.varve.base.ErrorCode;
import io.varve.base.FileHoles;
import io.varve.base.VarveException;
import io.varve.cluster.FileCheck;
import io.varve.objects.ObjectStore;
import io.varve.objects.RangeReader;
import io.varve.segment.bytes.PageChecksums;
import io.varve.segment.bytes.PageSets;
import io.varve.segment.bytes.PageSource;
import io.varve.segment.bytes.Presence;
import io.varve.store.scheduler.Checkpoint;
import io.varve.timeline.FileRef;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One segment's file. It is opened for each read, as a store has more files than descriptors. So
 * deleting it frees its disk at once.
 *
 * <pre>
 * copy = segment label {@link PageChecksums checksums} [{@link PageList pageList}]
 * </pre>
 *
 * <p>The label names the segment. The checksums are added once the segment has been verified, so
 * that a later run need not read it all. Without them, or if they are damaged, it is verified anew.
 * A copy that lacks pages has holes in their places.
 */
final class DiskCopy implements PageSource, PagedCopy {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCopy.class);

  /** A reader that meets a missing page fetches at least so much. */
  private static final int FETCHED_BYTES = 256 << 10;

  /** Hears what happens to copies. */
  interface Monitor {
    /** A write to the disk has ended, in some failure or none. */
    void wrote(@Nullable Throwable failure);

    /** A reader must wait for a page that nobody had fetched for it. */
    void stalled();
  }

  private final ObjectStore objects;
  private final RangeReader ranges;
  private final FileRef file;
  private final byte[] label;
  private final Path path;

  private final Monitor monitor;
  private volatile boolean retired;

  /** Replaced whole, under the lock. */
  private volatile BitSet pages;

  /** Set once it has been verified. */
  private volatile @Nullable PageChecksums checksums;

  DiskCopy(
      ObjectStore objects,
      RangeReader ranges,
      FileRef file,
      byte[] label,
      Path path,
      Monitor monitor) {
    this.monitor = monitor;
    pages = PageSets.all(file.length());
    this.label = label;
    this.ranges = ranges;
    this.objects = objects;
    this.file = file;
    this.path = path;
  }

  @Override
  public void read(long position, ByteBuffer into) throws IOException {
    if (retired) {
      throw new NoSuchFileException(path.toString());
    }
    try (FileChannel channel = FileChannel.open(path)) {
      PageSource.readFully(channel, position, into);
    }
  }

  /** A short one comes as pages do, so a slow request is repeated. */
  void download() throws IOException {
    if (file.length() <= DiskCopies.FETCHED_WHOLE_BYTES) {
      write(ranges.get(file.key(), file.offset(), (int) file.length()));
    } else {
      downloadTo(path);
    }
  }

  void write(byte[] segment) throws IOException {
    Files.write(path, segment);
    Files.write(path, label, StandardOpenOption.APPEND);
  }

  /** Makes a copy that has only a segment's last pages. Throws {@code DAMAGED} if they are. */
  void writeTail(PageSets.Run tail, byte[] bytes) throws IOException {
    Range range = new Range(tail.position(), bytes);
    PageChecksums found = FileCheck.checksumsIn(file, range);
    checksums = found;
    pages = tail.pages();
    writeAt(
        range.position(),
        range.bytes(),
        label,
        found.store(name()),
        PageList.encode(pages, file.length()));
  }

  @Override
  public BitSet pages() {
    return pages;
  }

  @Override
  public boolean holds(int page) {
    return !retired && pages.get(page);
  }

  private boolean isWhole() {
    return pages.cardinality() == PageSets.count(file.length());
  }

  @Override
  public CompletableFuture<byte[]> request(PageSets.Run run) {
    return ranges.fetch(file.key(), file.offset() + run.position(), run.bytes(file.length()));
  }

  @Override
  public void add(PageSets.Run run, byte[] bytes) {
    FileCheck.requireMatch(
        file, Objects.requireNonNull(checksums), new Range(run.position(), bytes));
    try {
      write(run, bytes);
      monitor.wrote(null);
    } catch (IOException e) {
      monitor.wrote(e);
      throw cannotCache(e);
    }
  }

  private synchronized void write(PageSets.Run run, byte[] bytes) throws IOException {
    if (!retired) {
      try (RandomAccessFile out = openToWrite()) {
        out.seek(run.position());
        out.write(bytes);
        setPages(PageSets.plus(pages, run.pages()), out);
      }
    }
  }

  @Override
  public synchronized boolean drop(BitSet dropped) {
    try (RandomAccessFile out = openToWrite()) {
      setPages(PageSets.minus(pages, dropped), out);
    } catch (IOException e) {
      return false;
    }
    return FileHoles.punch(
        path,
        PageSets.runs(dropped, 0, Integer.MAX_VALUE).stream()
            .map(run -> new FileHoles.Hole(run.position(), run.bytes(file.length())))
            .toList());
  }

  private void setPages(BitSet held, RandomAccessFile out) throws IOException {
    long listAt = checksumsAt() + PageChecksums.storedBytes(file.length());
    if (held.cardinality() == PageSets.count(file.length())) {
      out.setLength(listAt);
    } else {
      out.seek(listAt);
      out.write(PageList.encode(held, file.length()));
    }
    pages = held;
  }

  private void writeAt(long position, byte[]... parts) throws IOException {
    try (RandomAccessFile out = openToWrite()) {
      out.seek(position);
      for (byte[] part : parts) {
        out.write(part);
      }
    }
  }

  /** A channel would keep a direct buffer of the largest write for each thread. */
  private RandomAccessFile openToWrite() throws IOException {
    return new RandomAccessFile(path.toFile(), "rw");
  }

  private void downloadTo(Path target) throws IOException {
    objects.download(file.key(), file.offset(), file.length(), target);
    Files.write(target, label, StandardOpenOption.APPEND);
  }

  /** Takes over an earlier run's file, or fails unless that was made for this very segment. */
  void takeOver() throws IOException {
    ByteBuffer found = ByteBuffer.allocate(label.length);
    read(file.length(), found);
    if (!Arrays.equals(found.array(), label)) {
      throw new IOException(path + " is a copy of another segment");
    }
    BitSet listed = PageList.read(path);
    if (listed != null) {
      pages = listed.get(0, PageSets.count(file.length()));
    }
  }

  /** Its pages' checksums. Throws {@code DAMAGED} if it has to take them, and finds damage. */
  PageChecksums checksums() throws IOException {
    PageChecksums found = storedChecksums();
    if (found == null) {
      found = PageChecksums.of(this, file.length());
      store(found, path);
    }
    checksums = found;
    return found;
  }

  private @Nullable PageChecksums storedChecksums() throws IOException {
    ByteBuffer stored = ByteBuffer.allocate(PageChecksums.storedBytes(file.length()));
    if (Files.size(path) < checksumsAt() + stored.capacity()) {
      return null;
    }
    read(checksumsAt(), stored);
    return PageChecksums.restore(stored.array(), name());
  }

  private void store(PageChecksums taken, Path target) throws IOException {
    try (FileChannel channel = FileChannel.open(target, StandardOpenOption.WRITE)) {
      channel.truncate(checksumsAt());
    }
    Files.write(target, taken.store(name()), StandardOpenOption.APPEND);
  }

  private long checksumsAt() {
    return file.length() + label.length;
  }

  /** The label, and the checksum that was committed. */
  private byte[] name() {
    return ByteBuffer.allocate(label.length + Integer.BYTES)
        .put(label)
        .putInt(file.checksum())
        .array();
  }

  @Override
  public void beforeReplacing() {
    Checkpoint.beforeBlocking();
  }

  @Override
  public @Nullable Range fetchIfGone(long position, long length) {
    if (IntStream.range(Presence.pageOf(position), Presence.pageOf(position + length))
        .allMatch(this::holds)) {
      return null;
    }
    monitor.stalled();
    long wanted = Math.min(Math.max(length, FETCHED_BYTES), file.length() - position);
    for (int reads = 1; ; reads++) {
      try {
        return new Range(
            position, ranges.get(file.key(), file.offset() + position, Math.toIntExact(wanted)));
      } catch (VarveException failure) {
        if (reads == Loads.READS_TO_CONFIRM || !UnreadableFiles.blamesTheFile(failure)) {
          throw failure;
        }
      }
    }
  }

  @Override
  public void replace() {
    if (retired) {
      return;
    }
    LOG.warn("The cached copy {} is damaged, and will be fetched again", path);
    try {
      if (!isWhole() || !replaceWhole()) {
        replaceDamagedPages();
      }
    } catch (IOException e) {
      throw cannotCache(e);
    }
  }

  /** Tells whether the copy was still meant to be whole. */
  private boolean replaceWhole() throws IOException {
    Path fresh = Files.createTempFile(path.getParent(), "fresh", null);
    try {
      downloadTo(fresh);
      // They are the segment's, whatever has been fetched.
      store(Objects.requireNonNull(checksums), fresh);
      return adopt(fresh);
    } finally {
      Files.deleteIfExists(fresh);
    }
  }

  private void replaceDamagedPages() throws IOException {
    PageChecksums known = Objects.requireNonNull(checksums);
    for (PageSets.Run run :
        PageSets.runs(known.damagedIn(this, file.length()), 0, Loads.LONGEST_RUN)) {
      add(run, ranges.get(file.key(), file.offset() + run.position(), run.bytes(file.length())));
    }
    synchronized (this) {
      if (!retired) {
        writeAt(file.length(), label, known.store(name()));
      }
    }
  }

  VarveException cannotCache(IOException cause) {
    return new VarveException(ErrorCode.UNAVAILABLE, "Cannot cache " + path + ": " + cause, cause);
  }

  /** Once this is retired, its path may be that of a later copy. */
  private synchronized boolean adopt(Path fresh) throws IOException {
    if (!retired && isWhole()) {
      Files.move(fresh, path, StandardCopyOption.ATOMIC_MOVE);
    }
    return isWhole();
  }

  /** Deletes the file. The segment stays readable, from object storage. */
  synchronized void retire() {
    retired = true;
    delete(path);
  }

  @Override
  public boolean retired() {
    return retired;
  }

  static void delete(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOG.warn("Cannot delete the cached copy {}: {}", path, e.toString());
    }
  }

  @Override
  public String toString() {
    return "byte %d of object %s".formatted(file.offset(), file.key());
  }
}
