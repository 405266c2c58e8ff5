package io.varve.bench;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.varve.bench.load.Crew;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.Arrays;

/**
 * Keeps the generator's heap from growing while queries are timed. The thread that needs a new page
 * waits for the kernel to supply it, and on a query thread that wait would count as latency.
 */
final class HeapReserve implements AutoCloseable {
  /** What a standard query takes until it is checked, with room for the collector. */
  private static final long BYTES_PER_QUERY = 4 << 10;

  /** About ten seconds of the garbage that sending events makes. */
  private static final long BYTES_PER_EVENT_A_SECOND = 6 << 10;

  private static final long MIN_BYTES = 256 << 20;
  private static final int PIECE_BYTES = 64 << 10;
  private static final Duration REVIEW_GAP = Duration.ofSeconds(1);

  private final Crew crew = new Crew();

  /**
   * Touches as much heap as a run needs, up to half the limit, and asks to stay within that, or
   * within {@code -Xms}.
   */
  HeapReserve(long queries, int eventsPerSecond) {
    long wanted =
        MIN_BYTES + queries * BYTES_PER_QUERY + eventsPerSecond * BYTES_PER_EVENT_A_SECOND;
    long bytes = Math.min(wanted, Runtime.getRuntime().maxMemory() / 2);
    touch(bytes);
    System.gc();
    long least = Math.max(bytes, Long.parseLong(options().getVMOption("MinHeapSize").getValue()));
    crew.repeat("heap", REVIEW_GAP, () -> aimFor(Math.max(least, survivors() * 5 / 4)));
  }

  /** Lets the heap grow again, for the checks. */
  @Override
  public void close() {
    crew.finish();
    aimFor(Runtime.getRuntime().maxMemory());
  }

  private static void touch(long bytes) {
    byte[][] pieces = new byte[Math.toIntExact(bytes / PIECE_BYTES)][];
    Arrays.parallelSetAll(pieces, _ -> new byte[PIECE_BYTES]);
  }

  /** If answers outgrow the reserve, it must give way, or the collector would never rest. */
  private static long survivors() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .map(MemoryPoolMXBean::getCollectionUsage)
        .mapToLong(usage -> usage == null ? 0 : usage.getUsed())
        .sum();
  }

  private static void aimFor(long bytes) {
    long allowed = Math.min(bytes, Runtime.getRuntime().maxMemory());
    options().setVMOption("SoftMaxHeapSize", Long.toString(allowed));
  }

  private static HotSpotDiagnosticMXBean options() {
    return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  }
}
