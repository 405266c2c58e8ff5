package io.varve.segment.bytes;

import static io.varve.segment.bytes.Presence.PAGE_BYTES;
import static io.varve.segment.column.Block.ZONE_ROWS;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The only way to a segment's bytes, which are either all in memory or a {@link PagedFile}.
 *
 * <p>Paged bytes are read a page at a time. Each such read first has its page loaded, and runs
 * again if the pool has changed meanwhile. So what it returns always came from checked bytes. A
 * load may run past a field's end, into some other page, but those bits are masked off.
 */
public final class SegmentBytes {
  private static final int CHECKSUM_CHUNK_BYTES = 1 << 16;
  private static final int PAGE_BITS = PAGE_BYTES * Byte.SIZE;

  /** For the fields of one {@link #match} that lie in two pages. */
  private static final ThreadLocal<MemorySegment> JOINED =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate((ZONE_ROWS + 2L) * Long.BYTES));

  /** The bytes themselves, or the frames of their pool. */
  private final MemorySegment memory;

  private final long length;
  private final @Nullable PagedFile paged;

  // The paged file's own, held here to spare each read a cache miss.
  private final int @Nullable [] presence;
  private final @Nullable PagePool pool;

  public SegmentBytes(MemorySegment memory) {
    this.memory = memory;
    length = memory.byteSize();
    paged = null;
    presence = null;
    pool = null;
  }

  SegmentBytes(PagedFile paged) {
    this.paged = paged;
    pool = paged.pool();
    memory = pool.memory();
    length = paged.length();
    presence = paged.presence();
  }

  /** The same bytes through pages of this thread's own, or null if they are all in memory. */
  public @Nullable SegmentBytes apart() {
    return paged == null ? null : new SegmentBytes(paged.apart());
  }

  /** The pages that readers may have used since the last call. */
  public BitSet takePagesRead() {
    return paged == null ? PageSets.all(byteSize()) : paged.pool().takePagesRead(paged);
  }

  /** Whether a read may have to wait for a disk, or for object storage. */
  public boolean isPaged() {
    return paged != null;
  }

  public long byteSize() {
    return length;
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
    if (leftInPage(at) < Integer.BYTES) {
      return (int) getAcross(at, Integer.BYTES);
    }
    int value;
    long stamp;
    do {
      stamp = stamp();
      value = memory.get(Bits.INT, placeOf(at, Integer.BYTES));
    } while (changedSince(stamp));
    return value;
  }

  public long getLong(long at) {
    if (leftInPage(at) < Long.BYTES) {
      return getAcross(at, Long.BYTES);
    }
    long value;
    long stamp;
    do {
      stamp = stamp();
      value = memory.get(Bits.LONG, placeOf(at, Long.BYTES));
    } while (changedSince(stamp));
    return value;
  }

  private long getAcross(long at, int count) {
    byte[] bytes = new byte[Long.BYTES];
    copy(at, bytes, 0, count);
    return (long) Bits.LONGS.get(bytes, 0);
  }

  /**
   * Starts a byte on its way to the processor's cache, if its page is in memory. The result is only
   * likely to be the long that lies there, so it must not reach an answer.
   */
  public long peek(long at) {
    if (Long.compareUnsigned(at, length - Long.BYTES) > 0) {
      return 0;
    }
    if (presence == null) {
      return memory.get(Bits.LONG, at);
    }
    int entry = presence[Presence.pageOf(at)];
    return entry < Presence.PRESENT ? 0 : memory.get(Bits.LONG, Presence.placeOf(entry, at));
  }

  public long getBits(long bit, int width) {
    return width == 0 ? 0 : (getLong(bit >>> 3) >>> (bit & 7)) & Bits.mask(width);
  }

  public void copy(long from, byte[] out, int at, int count) {
    for (int done = 0, step; done < count; done += step) {
      step = Math.min(count - done, leftInPage(from + done));
      long stamp;
      do {
        stamp = stamp();
        MemorySegment.copy(
            memory, ValueLayout.JAVA_BYTE, placeOf(from + done, step), out, at + done, step);
      } while (changedSince(stamp));
    }
  }

  public void copy(long from, int[] out, int at, int count) {
    copyValues(from, Bits.INT, out, at, count);
  }

  public void copy(long from, long[] out, int words) {
    copyValues(from, Bits.LONG, out, 0, words);
  }

  /** {@code out} is an array of ints or longs, as the layout says. */
  private void copyValues(long from, ValueLayout layout, Object out, int at, int count) {
    int size = (int) layout.byteSize();
    for (int done = 0, step; done < count; done += step) {
      long next = from + (long) done * size;
      step = Math.min(count - done, leftInPage(next) / size);
      if (step > 0) {
        long stamp;
        do {
          stamp = stamp();
          MemorySegment.copy(memory, layout, placeOf(next, step * size), out, at + done, step);
        } while (changedSince(stamp));
      } else if (out instanceof int[] ints) {
        ints[at + done] = getInt(next);
      } else {
        ((long[]) out)[at + done] = getLong(next);
      }
      step = Math.max(1, step);
    }
  }

  /** Copies bytes a word at a time, which is quicker for a few bytes, but may write 7 more. */
  public void copyWords(long from, byte[] out, int at, int count) {
    if (count == 0 || count > leftInPage(from)) {
      copy(from, out, at, count);
      return;
    }
    long stamp;
    do {
      stamp = stamp();
      long place = placeOf(from, count);
      for (int done = 0; done < count; done += Long.BYTES) {
        Bits.LONGS.set(out, at + done, memory.get(Bits.LONG, place + done));
      }
    } while (changedSince(stamp));
  }

  /** Decodes fields that lie {@code stride} bits apart, adding {@code base} to each. */
  public void unpack(long bit, int stride, int width, long base, long[] out, int from, int to) {
    if (width == 0) {
      Arrays.fill(out, from, to, base);
      return;
    }
    long next = bit;
    for (int done = from, step; done < to; done += step, next += (long) step * stride) {
      step = fieldsInPage(next, stride, width, to - done);
      if (step == 0) {
        out[done] = base + getBits(next, width);
        step = 1;
      } else {
        unpackInPage(next, stride, width, base, out, done, done + step);
      }
    }
  }

  private void unpackInPage(
      long bit, int stride, int width, long base, long[] out, int from, int to) {
    long mask = Bits.mask(width);
    long stamp;
    do {
      stamp = stamp();
      long at = placeOfBit(bit);
      for (int i = from; i < to; i++) {
        out[i] = base + (Bits.from(at, memory.get(Bits.LONG, at >>> 3)) & mask);
        at += stride;
      }
    } while (changedSince(stamp));
  }

  /**
   * Decodes selected rows from {@code first} on, at least one, while they share a page and a zone,
   * whose first field is at {@code bit}. Returns where it ended.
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
    int rows = ZONE_ROWS;
    long startBit = bit;
    if (fieldsInPage(bit, stride, width, ZONE_ROWS) < ZONE_ROWS) {
      int row = selected[first] - start;
      long rowBit = bit + (long) row * stride;
      int ahead = fieldsInPage(rowBit, stride, width, ZONE_ROWS - row);
      if (ahead == 0) {
        out[first] = base + getBits(rowBit, width);
        return first + 1;
      }
      int behind = Math.min(row, (int) (rowBit & (PAGE_BITS - 1)) / stride);
      start += row - behind;
      rows = behind + ahead;
      startBit = rowBit - (long) behind * stride;
    }
    long mask = Bits.mask(width);
    long stamp;
    int i;
    do {
      stamp = stamp();
      long place = placeOfBit(startBit);
      for (i = first; i < count && Integer.compareUnsigned(selected[i] - start, rows) < 0; i++) {
        long at = place + (long) (selected[i] - start) * stride;
        out[i] = base + (Bits.from(at, memory.get(Bits.LONG, at >>> 3)) & mask);
      }
    } while (changedSince(stamp));
    return i;
  }

  /** See {@link Matches#ofFields}. */
  public void match(long bit, int width, int count, long low, long high, long[] bits) {
    if (fieldsInPage(bit, width, width, count) < count) {
      int bytes = (int) Math.ceilDiv((bit & 7) + (long) width * count, Byte.SIZE);
      Matches.ofFields(joined(bit >>> 3, bytes), bit & 7, width, count, low, high, bits);
      return;
    }
    long stamp;
    do {
      stamp = stamp();
      Matches.ofFields(memory, placeOfBit(bit), width, count, low, high, bits);
    } while (changedSince(stamp));
  }

  /** A copy of some bytes, which is good until this thread's next call. */
  private MemorySegment joined(long from, int count) {
    MemorySegment joined = JOINED.get();
    for (int done = 0, step; done < count; done += step) {
      step = Math.min(count - done, leftInPage(from + done));
      long stamp;
      do {
        stamp = stamp();
        MemorySegment.copy(memory, placeOf(from + done, step), joined, done, step);
      } while (changedSince(stamp));
    }
    return joined;
  }

  /** How many bytes from one on lie side by side in memory. */
  private int leftInPage(long at) {
    return presence == null ? Integer.MAX_VALUE : PAGE_BYTES - (int) (at & (PAGE_BYTES - 1));
  }

  /** How many of some fields lie wholly in the page where the first begins. */
  private int fieldsInPage(long bit, int stride, int width, int count) {
    int spare = PAGE_BITS - (int) (bit & (PAGE_BITS - 1)) - width;
    if (presence == null || (count - 1L) * stride <= spare) {
      return count;
    }
    return spare < 0 ? 0 : spare / stride + 1;
  }

  private long placeOfBit(long bit) {
    return placeOf(bit >>> 3, 1) << 3 | (bit & 7);
  }

  /** Where some bytes of one page are in {@link #memory}. */
  @SuppressWarnings("NullAway") // The fields for pages are all set, or none.
  private long placeOf(long at, int count) {
    if (presence == null) {
      return at;
    }
    Objects.checkIndex(at, length - count + 1);
    int page = Presence.pageOf(at);
    int entry = Presence.entry(presence, page);
    return Presence.placeOf(entry >= Presence.USED ? entry : paged.use(page), at);
  }

  private long stamp() {
    return pool == null ? 0 : pool.stamp();
  }

  private boolean changedSince(long stamp) {
    return pool != null && pool.changedSince(stamp);
  }

  public static VarveException damaged(String why) {
    return new VarveException(ErrorCode.DAMAGED, "A segment cannot be read: " + why);
  }
}
