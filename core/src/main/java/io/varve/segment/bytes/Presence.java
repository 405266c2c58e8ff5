package io.varve.segment.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Where a file's pages are in a {@link PagePool}, as an array with an entry for each, which readers
 * consult without a lock. A reader marks an entry as used, and otherwise writes nothing. Only the
 * pool makes any other change.
 *
 * <pre>
 * entry = used:1 present:1 frame:29    for a page that is in memory
 *       | 0:2 leftAt:29                for any other, where 0 means never
 * </pre>
 */
public final class Presence {
  /** Larger pages take longer to fetch for one row, and smaller ones more heap for checksums. */
  static final int PAGE_SHIFT = 14;

  public static final int PAGE_BYTES = 1 << PAGE_SHIFT;

  static final int USED = 1 << 30;
  static final int PRESENT = 1 << 29;
  static final int NUMBER = PRESENT - 1;

  private static final VarHandle ENTRIES = MethodHandles.arrayElementVarHandle(int[].class);

  private Presence() {}

  public static int pageOf(long offset) {
    return (int) (offset >>> PAGE_SHIFT);
  }

  static int entry(int[] presence, int page) {
    return (int) ENTRIES.getAcquire(presence, page);
  }

  static boolean has(int[] presence, int page) {
    return entry(presence, page) >= PRESENT;
  }

  /** Where a byte of the file lies in the pool's memory, given its page's entry. */
  static long placeOf(int entry, long offset) {
    return (long) (entry & NUMBER) << PAGE_SHIFT | (offset & (PAGE_BYTES - 1));
  }

  /** A mark may be lost in a race, which does no harm. */
  static void markUsed(int[] presence, int page, int entry) {
    var _ = (boolean) ENTRIES.compareAndSet(presence, page, entry, entry | USED);
  }

  /** Whether a page was used since the last call. */
  static boolean takeUse(int[] presence, int page) {
    int entry = entry(presence, page);
    if (entry >= USED) {
      set(presence, page, entry - USED);
    }
    return entry >= USED;
  }

  static void set(int[] presence, int page, int entry) {
    ENTRIES.setRelease(presence, page, entry);
  }
}
