package io.varve.cluster.link;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import io.varve.base.Suspects.Suspect;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Tells under which suspects the heap has grown by more than all queries may hold. What one
 * allocates says too little, since most of that may be garbage. For one thread.
 */
final class HeapGrowth {
  /** A store's queries get a quarter of its heap. */
  private static final int HEAP_PARTS = 3;

  private static final List<GarbageCollectorMXBean> COLLECTORS =
      ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class);

  private final long alarmingBytes;
  private final LongSupplier keptBytes;
  private final SequencedMap<Suspect, Long> leastKept = new LinkedHashMap<>();
  private final Set<Suspect> alarmed = new HashSet<>();
  private long kept;

  HeapGrowth(long heapBytes, LongSupplier keptBytes) {
    this(heapBytes, 0, keptBytes);
  }

  /**
   * @param allowedBytes what sound work may hold, if that is more than queries may
   */
  HeapGrowth(long heapBytes, long allowedBytes, LongSupplier keptBytes) {
    alarmingBytes = Math.max(heapBytes / HEAP_PARTS, allowedBytes + 1);
    this.keptBytes = keptBytes;
    kept = keptBytes.getAsLong();
  }

  /**
   * Those of the running suspects under which it has grown so, since just before they were new, or
   * since they were last given.
   */
  List<Suspect> alarming(Collection<Suspect> running) {
    leastKept.keySet().retainAll(running);
    alarmed.retainAll(running);
    long before = kept;
    kept = keptBytes.getAsLong();
    List<Suspect> alarming = new ArrayList<>();
    for (Suspect work : running) {
      if (kept
              - leastKept.compute(
                  work, (_, least) -> Math.min(kept, least == null ? before : least))
          >= alarmingBytes) {
        alarming.add(work);
        alarmed.add(work);
        leastKept.put(work, kept);
      }
    }
    return alarming;
  }

  /** The youngest that has been alarming. Older ones ran for a time without filling the heap. */
  Optional<Suspect> likeliest() {
    return leastKept.sequencedKeySet().reversed().stream().filter(alarmed::contains).findFirst();
  }

  /** All of the running suspects that have been alarming. */
  Set<Suspect> alarmed() {
    return Set.copyOf(alarmed);
  }

  /** What the latest collection left in this process's heap. */
  static final class AfterCollections implements LongSupplier {
    private long collections;
    private long bytes;

    @Override
    public long getAsLong() {
      long now = COLLECTORS.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum();
      bytes = now == collections ? bytes : afterLatestCollection();
      collections = now;
      return bytes;
    }
  }

  private static long afterLatestCollection() {
    return COLLECTORS.stream()
        .map(GarbageCollectorMXBean::getLastGcInfo)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingLong(GcInfo::getEndTime).reversed())
        .mapToLong(HeapGrowth::leftBy)
        // ZGC reports its pauses too, with no sizes.
        .filter(bytes -> bytes > 0)
        .findFirst()
        .orElse(0);
  }

  private static long leftBy(GcInfo collection) {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .map(MemoryPoolMXBean::getName)
        .mapToLong(
            pool -> Objects.requireNonNull(collection.getMemoryUsageAfterGc().get(pool)).getUsed())
        .sum();
  }
}
