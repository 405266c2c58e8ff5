package io.varve.base;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;

/** The JVM's direct memory. Running out of it, unlike out of heap, does not end the process. */
public final class DirectMemory {
  /** With less left, the network's buffers cannot grow. */
  private static final long LEAST_FREE_BYTES = 8 << 20;

  private DirectMemory() {}

  public static long limit() {
    long set =
        Long.parseLong(
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxDirectMemorySize")
                .getValue());
    return set == 0 ? Runtime.getRuntime().maxMemory() : set;
  }

  public static boolean exhausted() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .anyMatch(pool ->
            pool.getName().equals("direct") && limit() - pool.getMemoryUsed() < LEAST_FREE_BYTES);
  }
}
