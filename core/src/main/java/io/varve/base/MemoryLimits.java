package io.varve.base;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The bytes that a process may use.
 *
 * @param machine of the machine, or of the container if that has fewer
 * @param direct of the JVM's direct memory
 */
public record MemoryLimits(long machine, long heap, long direct) {
  /**
   * As {@code -Xmx} set it. Some collectors keep a part of that from use, as the Serial one does.
   */
  public static long wholeHeap() {
    return Long.parseLong(
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("MaxHeapSize")
            .getValue());
  }

  public static MemoryLimits ofThisProcess() {
    return new MemoryLimits(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        Runtime.getRuntime().maxMemory(),
        DirectMemory.limit());
  }
}
