package io.varve.segment.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Which pages of a file are in memory, as an array that readers consult without a lock or a write.
 * Its first word is a <em>stamp</em> that counts evictions, and the rest has a bit for each page.
 * One thread at a time may change it.
 */
public final class Presence {
  /** Larger pages take longer to fetch for one row, and smaller ones more heap for checksums. */
  static final int PAGE_SHIFT = 14;

  public static final int PAGE_BYTES = 1 << PAGE_SHIFT;
  static final long ABSENT = -1;

  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  private Presence() {}

  static long[] ofNone(int pages) {
    return new long[1 + Math.ceilDiv(pages, Long.SIZE)];
  }

  public static int pageOf(long offset) {
    return (int) (offset >>> PAGE_SHIFT);
  }

  static boolean has(long[] presence, int page) {
    return ((long) WORDS.getAcquire(presence, 1 + (page >>> 6)) >>> page & 1) != 0;
  }

  static BitSet pages(long[] presence) {
    return BitSet.valueOf(Arrays.copyOfRange(presence, 1, presence.length));
  }

  /** The stamp if all bytes from {@code first} to {@code last} are there, or {@link #ABSENT}. */
  static long stampIfPresent(long[] presence, long first, long last) {
    long stamp = (long) WORDS.getAcquire(presence, 0);
    int page = pageOf(first);
    boolean all = has(presence, page) && (page == pageOf(last) || hasAll(presence, page, last));
    return all ? stamp : ABSENT;
  }

  private static boolean hasAll(long[] presence, int firstPage, long last) {
    for (int page = firstPage; page <= pageOf(last); page++) {
      if (!has(presence, page)) {
        return false;
      }
    }
    return true;
  }

  /** Whether what was read since the stamp was taken must be thrown away. */
  static boolean evictedSince(long[] presence, long stamp) {
    VarHandle.acquireFence();
    return (long) WORDS.getOpaque(presence, 0) != stamp;
  }

  /** Call once the page's bytes are in place and checked. */
  static void add(long[] presence, int page) {
    WORDS.setRelease(presence, 1 + (page >>> 6), presence[1 + (page >>> 6)] | 1L << page);
  }

  /** Call before the memory goes. A reader that sees the new stamp sees no bit. */
  static void clear(long[] presence) {
    Arrays.fill(presence, 1, presence.length, 0);
    WORDS.setVolatile(presence, 0, presence[0] + 1);
  }
}
