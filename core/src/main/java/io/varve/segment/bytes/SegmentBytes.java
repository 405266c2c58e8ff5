package io.varve.segment.bytes;

import static io.varve.segment.column.Block.ZONE_ROWS;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The only way to a segment's bytes, which are either all in memory or a {@link PagedFile}.
 *
 * <p>Each read first has its pages loaded, and runs again if they were evicted meanwhile. So what
 * it returns always came from checked bytes. A load may run past a field's end, into a page that is
 * absent and reads as zeros, but those bits are masked off.
 */
public final class SegmentBytes {
  private static final int CHECKSUM_CHUNK_BYTES = 1 << 16;

  private final MemorySegment memory;
  private final @Nullable PagedFile paged;

  /** The paged file's own array, held here to spare each read a cache miss. */
  private final long @Nullable [] presence;

  public SegmentBytes(MemorySegment memory) {
    this.memory = memory;
    paged = null;
    presence = null;
  }

  SegmentBytes(PagedFile paged) {
    this.paged = paged;
    memory = paged.memory();
    presence = paged.presence();
  }

  /** The same bytes through pages of this thread's own, or null if they are all in memory. */
  public @Nullable SegmentBytes apart() {
    return paged == null ? null : new SegmentBytes(new PagedFile(paged));
  }

  /** Tells the pool how to learn how often these bytes were used since it last asked. */
  public void rankPagesBy(IntSupplier takeUses) {
    if (paged != null) {
      paged.rankBy(takeUses);
    }
  }

  /** The pages that readers may have used since the last call. */
  public BitSet takePagesRead() {
    return paged == null ? PageSets.all(byteSize()) : paged.takePagesRead();
  }

  /** Whether a read may have to wait for a disk, or for object storage. */
  public boolean isPaged() {
    return paged != null;
  }

  public long byteSize() {
    return memory.byteSize();
  }

  /** Whether all bytes agree with the checksum that ends them. A paged file is read anew. */
  public boolean whole() {
    return paged == null ? matchesChecksum(0, byteSize() - Integer.BYTES) : paged.sourceIsWhole();
  }

  /** The same, once a paged file that is damaged has been replaced. It blocks. */
  public boolean mend() {
    return paged == null ? whole() : paged.mendSource();
  }

  /** Whether the checksum stored at {@code to} is that of the bytes from {@code from} up to it. */
  public boolean matchesChecksum(long from, long to) {
    // Copied in pieces, since CRC32C refuses memory that another thread could unmap.
    byte[] chunk = new byte[(int) Math.min(CHECKSUM_CHUNK_BYTES, to - from)];
    CRC32C crc = new CRC32C();
    for (long at = from; at < to; at += chunk.length) {
      int length = (int) Math.min(chunk.length, to - at);
      copy(at, chunk, 0, length);
      crc.update(chunk, 0, length);
    }
    return (int) crc.getValue() == getInt(to);
  }

  public int getInt(long at) {
    long stamp;
    int value;
    do {
      stamp = enter(at, at + Integer.BYTES - 1);
      value = memory.get(Bits.INT, at);
    } while (evictedSince(stamp));
    return value;
  }

  public long getLong(long at) {
    long stamp;
    long value;
    do {
      stamp = enter(at, at + Long.BYTES - 1);
      value = memory.get(Bits.LONG, at);
    } while (evictedSince(stamp));
    return value;
  }

  /**
   * Starts a byte on its way to the processor's cache, if its page is in memory. The result is the
   * long that lies there only if nothing was evicted meanwhile, so it must not reach an answer.
   */
  public long peek(long at) {
    boolean readable =
        Long.compareUnsigned(at, byteSize() - Long.BYTES) <= 0
            && (presence == null || Presence.has(presence, Presence.pageOf(at)));
    return readable ? memory.get(Bits.LONG, at) : 0;
  }

  public long getBits(long bit, int width) {
    return width == 0 ? 0 : (getLong(bit >>> 3) >>> (bit & 7)) & Bits.mask(width);
  }

  public void copy(long from, byte[] out, int at, int length) {
    long stamp;
    do {
      stamp = enter(from, from + length);
      MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, from, out, at, length);
    } while (evictedSince(stamp));
  }

  public void copy(long from, int[] out, int at, int count) {
    long stamp;
    do {
      stamp = enter(from, from + (long) count * Integer.BYTES);
      MemorySegment.copy(memory, Bits.INT, from, out, at, count);
    } while (evictedSince(stamp));
  }

  public void copy(long from, long[] out, int words) {
    long stamp;
    do {
      stamp = enter(from, from + (long) words * Long.BYTES);
      MemorySegment.copy(memory, Bits.LONG, from, out, 0, words);
    } while (evictedSince(stamp));
  }

  /** Copies bytes a word at a time, which is quicker for a few bytes, but may write 7 more. */
  public void copyWords(long from, byte[] out, int at, int length) {
    long stamp;
    do {
      stamp = enter(from, from + length);
      for (int done = 0; done < length; done += Long.BYTES) {
        Bits.LONGS.set(out, at + done, memory.get(Bits.LONG, from + done));
      }
    } while (evictedSince(stamp));
  }

  /** Decodes fields that lie {@code stride} bits apart, adding {@code base} to each. */
  public void unpack(long bit, int stride, int width, long base, long[] out, int from, int to) {
    if (width == 0) {
      Arrays.fill(out, from, to, base);
      return;
    }
    long mask = Bits.mask(width);
    long stamp;
    do {
      stamp = enterFields(bit, stride, to - from);
      long at = bit;
      for (int i = from; i < to; i++) {
        out[i] = base + (Bits.from(at, memory.get(Bits.LONG, at >>> 3)) & mask);
        at += stride;
      }
    } while (evictedSince(stamp));
  }

  /**
   * Decodes selected rows from {@code first} on while they share a zone, whose first field is at
   * {@code bit}. Returns where it ended.
   */
  public int gatherInZone(
      long bit,
      int stride,
      int width,
      long base,
      int[] selected,
      int first,
      int count,
      long[] out) {
    int start = selected[first] & -ZONE_ROWS;
    long mask = Bits.mask(width);
    long stamp;
    int i;
    do {
      stamp = enterFields(bit, stride, ZONE_ROWS);
      for (i = first; i < count && (selected[i] & -ZONE_ROWS) == start; i++) {
        long at = bit + (long) (selected[i] - start) * stride;
        out[i] = base + (Bits.from(at, memory.get(Bits.LONG, at >>> 3)) & mask);
      }
    } while (evictedSince(stamp));
    return i;
  }

  /** See {@link Matches#ofFields}. */
  public void match(long bit, int width, int count, long low, long high, long[] bits) {
    long stamp;
    do {
      stamp = enterFields(bit, width, count);
      Matches.ofFields(memory, bit, width, count, low, high, bits);
    } while (evictedSince(stamp));
  }

  private long enterFields(long bit, int stride, int count) {
    return enter(bit >>> 3, Math.min(byteSize() - 1, (bit + (long) stride * count) >>> 3));
  }

  /** Makes the bytes from {@code first} to {@code last}, inclusive, readable. */
  @SuppressWarnings("NullAway") // Both fields are set, or neither.
  private long enter(long first, long last) {
    if (presence == null) {
      return 0;
    }
    long stamp = Presence.stampIfPresent(presence, first, last);
    return stamp == Presence.ABSENT ? paged.load(first, last) : stamp;
  }

  private boolean evictedSince(long stamp) {
    return presence != null && Presence.evictedSince(presence, stamp);
  }

  public static VarveException damaged(String why) {
    return new VarveException(ErrorCode.DAMAGED, "A segment cannot be read: " + why);
  }
}
