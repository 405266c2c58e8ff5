package io.varve.store;

import com.sun.management.OperatingSystemMXBean;
import io.varve.base.DirectMemory;
import java.lang.management.ManagementFactory;

/**
 * How a store divides its memory. Every bound is for the whole node, however many tables it has.
 *
 * <p>Three kinds of memory must fit the machine or container together: the heap; direct memory,
 * which holds layouts, small segments and network buffers; and checked pages. The JVM bounds the
 * first two, and pages get what is left.
 */
record StoreMemory(long machine, long heap, long direct) {
  static final int SCANS_HEAP_PERCENT = 25;

  /** The rest is for the JVM's code and stacks, and for the system. */
  private static final int MACHINE_PERCENT = 90;

  /** Older images keep blocks that have left the tail, which matters most in a small heap. */
  private static final long OLD_IMAGES_BYTES = 256 << 20;

  private static final long HEAP_PER_SCAN_THREAD = 64 << 20;
  private static final int MAX_SUSPENDED_SCANS = 256;
  private static final long MAX_RESULT_BYTES = 256 << 20;

  static StoreMemory ofThisProcess() {
    return new StoreMemory(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        Runtime.getRuntime().maxMemory(),
        DirectMemory.limit());
  }

  /** Fresh rows. */
  long tails() {
    return Math.max(heap / 8, heap / 4 - OLD_IMAGES_BYTES);
  }

  /** An array that doubles takes three times its size for a moment. */
  long oneScan(int lanes) {
    return Math.min(heap / 2 / (lanes + 1), heap / 8);
  }

  /** Each may hold a MiB of batch arrays that no pool counts. */
  int suspendedScans() {
    return Math.clamp((heap / 8) >> 20, 1, MAX_SUSPENDED_SCANS);
  }

  /** A running scan takes its next step before it pays for it, so each needs heap to spare. */
  int scanThreads(int cores) {
    return Math.clamp(heap / HEAP_PER_SCAN_THREAD, 1, cores);
  }

  long results() {
    return Math.min(MAX_RESULT_BYTES, heap / 16);
  }

  /** The heap of all threads that derive layouts. */
  long deriving() {
    return heap / 4;
  }

  long layouts() {
    return Math.min(heap, direct) / 2;
  }

  /** Segments that are kept whole in direct memory. */
  long smallSegments() {
    return Math.min(heap, direct) / 4;
  }

  /** No more than the heap, since other nodes may share the machine. */
  long pages() {
    return Math.clamp(machine / 100 * MACHINE_PERCENT - heap - direct, heap / 8, heap);
  }
}
