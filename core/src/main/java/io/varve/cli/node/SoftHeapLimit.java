package io.varve.cli.node;

import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * Keeps ZGC's soft limit above what is live. With a fixed one, a node whose timeline outgrows it
 * collects without a break.
 */
final class SoftHeapLimit {
  private static final String OPTION = "SoftMaxHeapSize";
  private static final String WHOLE_HEAP_COLLECTOR = "ZGC Major Cycles";
  private static final int LIMIT_TO_LIVE_RATIO = 2;

  private final HotSpotDiagnosticMXBean jvm =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final long least = Long.parseLong(jvm.getVMOption(OPTION).getValue());
  private final long most = Long.parseLong(jvm.getVMOption("MaxHeapSize").getValue());

  private SoftHeapLimit() {}

  /** Does nothing under another collector. */
  static void followLiveData() {
    for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      if (collector.getName().equals(WHOLE_HEAP_COLLECTOR)) {
        SoftHeapLimit limit = new SoftHeapLimit();
        ((NotificationEmitter) collector)
            .addNotificationListener((collected, _) -> limit.adjust(collected), null, null);
      }
    }
  }

  private void adjust(Notification collected) {
    long live =
        GarbageCollectionNotificationInfo.from((CompositeData) collected.getUserData())
            .getGcInfo()
            .getMemoryUsageAfterGc()
            .values()
            .stream()
            .mapToLong(MemoryUsage::getUsed)
            .sum();
    jvm.setVMOption(OPTION, Long.toString(Math.clamp(LIMIT_TO_LIVE_RATIO * live, least, most)));
  }
}
