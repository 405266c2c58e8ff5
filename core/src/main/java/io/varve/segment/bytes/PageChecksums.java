package io.varve.segment.bytes;

import static io.varve.segment.bytes.Presence.PAGE_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A checksum for each page of a segment, taken from its trailer or while the whole of it was
 * verified.
 *
 * <pre>
 * stored = pageChecksum:i32 * pages  checksum:i32
 * </pre>
 *
 * <p>All are CRC-32C. The last covers a name that the caller gives, and then the others.
 */
public final class PageChecksums {
  private static final ThreadLocal<ByteBuffer> BUFFERS =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(8 * PAGE_BYTES));

  private final int[] checksums;

  private PageChecksums(int[] checksums) {
    this.checksums = checksums;
  }

  /** Reads the whole source once. Throws {@code DAMAGED} if it fails the segment's checksum. */
  public static PageChecksums of(PageSource source, long length) throws IOException {
    int[] checksums = new int[PageSets.count(length)];
    CRC32C whole = new CRC32C();
    ByteBuffer stored = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    ByteBuffer buffer = buffer();
    for (long at = 0; at < length; at += buffer.capacity()) {
      int size = (int) Math.min(buffer.capacity(), length - at);
      source.read(at, buffer.clear().limit(size));
      for (int from = 0; from < size; from += PAGE_BYTES) {
        checksums[Presence.pageOf(at + from)] = checksumOfPage(buffer, from);
      }
      int covered = Math.clamp(length - Integer.BYTES - at, 0, size);
      whole.update(buffer.slice(0, covered));
      stored.put(buffer.slice(covered, size - covered));
    }
    if (stored.hasRemaining() || stored.getInt(0) != (int) whole.getValue()) {
      throw SegmentBytes.damaged("its data fails its checksum");
    }
    return new PageChecksums(checksums);
  }

  /** Those of a segment's first pages, and then those of its verified rest. */
  public static PageChecksums of(int[] first, byte[] rest) {
    int[] checksums = Arrays.copyOf(first, first.length + PageSets.count(rest.length));
    for (int page = first.length; page < checksums.length; page++) {
      checksums[page] = checksumOfPage(ByteBuffer.wrap(rest), (page - first.length) * PAGE_BYTES);
    }
    return new PageChecksums(checksums);
  }

  /** The size of what {@link #store} gives for a segment of some length. */
  public static int storedBytes(long length) {
    return Integer.BYTES * (PageSets.count(length) + 1);
  }

  /** What was stored, or null if that is damaged or had another name. */
  public static @Nullable PageChecksums restore(byte[] stored, byte[] name) {
    int[] checksums = new int[stored.length / Integer.BYTES - 1];
    ByteBuffer.wrap(stored).asIntBuffer().get(checksums);
    PageChecksums found = new PageChecksums(checksums);
    return Arrays.equals(found.store(name), stored) ? found : null;
  }

  public byte[] store(byte[] name) {
    ByteBuffer stored = ByteBuffer.allocate(Integer.BYTES * (checksums.length + 1));
    stored.asIntBuffer().put(checksums);
    int end = stored.capacity() - Integer.BYTES;
    CRC32C crc = new CRC32C();
    crc.update(name);
    crc.update(stored.array(), 0, end);
    return stored.putInt(end, (int) crc.getValue()).array();
  }

  /** This thread's room for a few pages while they are checked. */
  static ByteBuffer buffer() {
    return BUFFERS.get().clear();
  }

  int pages() {
    return checksums.length;
  }

  /** Whether a page is what lies in a buffer from some place on. */
  boolean match(int page, ByteBuffer pages, int from) {
    return checksumOfPage(pages, from) == checksums[page];
  }

  /** Whether some whole pages are what they should be. */
  public boolean match(PageSource.Range range) {
    ByteBuffer pages = ByteBuffer.wrap(range.bytes());
    return IntStream.range(0, PageSets.count(pages.limit()))
        .allMatch(
            page -> match(Presence.pageOf(range.position()) + page, pages, page * PAGE_BYTES));
  }

  /** Those of the pages that a source holds which cannot be read, or fail their checksums. */
  public BitSet damagedIn(PageSource source, long length) {
    BitSet damaged = new BitSet();
    IntStream.range(0, pages()).filter(source::holds).forEach(damaged::set);
    ByteBuffer buffer = buffer();
    for (PageSets.Run run : PageSets.runs(damaged, 0, buffer.capacity() / PAGE_BYTES)) {
      boolean read = tryRead(source, run.position(), buffer.clear().limit(run.bytes(length)));
      for (int page = run.first(); page < run.end(); page++) {
        boolean good = read && match(page, buffer, (page - run.first()) * PAGE_BYTES);
        damaged.set(page, !good && source.holds(page)); // It may have made way meanwhile.
      }
    }
    return damaged;
  }

  private static boolean tryRead(PageSource source, long position, ByteBuffer into) {
    try {
      source.read(position, into);
      return true;
    } catch (IOException unreadable) {
      return false;
    }
  }

  public boolean sameAs(PageChecksums other) {
    return Arrays.equals(checksums, other.checksums);
  }

  private static int checksumOfPage(ByteBuffer pages, int from) {
    CRC32C crc = new CRC32C();
    crc.update(pages.slice(from, Math.min(PAGE_BYTES, pages.limit() - from)));
    return (int) crc.getValue();
  }
}
