package io.varve.store.env;

import io.varve.cluster.api.SlotLoad;
import io.varve.schema.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts a store's work by table and slot, on any thread. */
public final class SlotMeter {
  /** So many takings, which are a second apart, count as lately. */
  private static final int LATELY = 60;

  private static final class Counters {
    final LongAdder[] freshRows = counters();
    final LongAdder[] scanNanos = counters();
    volatile int sinceScan = LATELY;
    int sinceWork;
  }

  private final Map<Long, Counters> tables = new ConcurrentHashMap<>();

  private final SlotLoad.Room room;
  private final @Nullable LongUnaryOperator cpuNanosOfThread;

  /** For each thread that has scanned, its processor time at the last taking. */
  private final Map<Long, Long> scanners = new ConcurrentHashMap<>();

  /** A meter that believes the time that scans report. */
  public SlotMeter() {
    room = SlotLoad.Room.UNKNOWN;
    cpuNanosOfThread = null;
  }

  /**
   * Scans are timed by the clock, which also runs while they wait for a core. So together they
   * count for no more than their threads have used.
   */
  public SlotMeter(SlotLoad.Room room, LongUnaryOperator cpuNanosOfThread) {
    this.room = room;
    this.cpuNanosOfThread = cpuNanosOfThread;
  }

  public void addFreshRows(long table, int slot, long rows) {
    of(table).freshRows[slot].add(rows);
  }

  /** Shares a scan's time equally among its slots. */
  public void addScan(long table, long slots, long nanos) {
    long thread = Thread.currentThread().threadId();
    if (cpuNanosOfThread != null && !scanners.containsKey(thread)) {
      scanners.put(thread, cpuNanosOfThread.applyAsLong(thread));
    }
    LongAdder[] scanNanos = of(table).scanNanos;
    for (long left = slots; left != 0; left &= left - 1) {
      scanNanos[Long.numberOfTrailingZeros(left)].add(nanos / Long.bitCount(slots));
    }
  }

  public boolean scannedLately(long table) {
    return of(table).sinceScan < LATELY;
  }

  /** Gives the counts, and starts them afresh. */
  public synchronized List<SlotLoad.Work> take() {
    List<SlotLoad.Work> all = new ArrayList<>();
    tables.forEach((table, counters) -> {
      var work = new SlotLoad.Work(table, take(counters.freshRows), take(counters.scanNanos), room);
      boolean scanned = Arrays.stream(work.scanNanos()).sum() > 0;
      boolean worked = scanned || Arrays.stream(work.freshRows()).sum() > 0;
      counters.sinceScan = scanned ? 0 : Math.min(LATELY, counters.sinceScan + 1);
      counters.sinceWork = worked ? 0 : counters.sinceWork + 1;
      if (worked) {
        all.add(work);
      }
    });
    tables.values().removeIf(counters -> counters.sinceWork > LATELY);
    if (cpuNanosOfThread != null) {
      capScans(all, takeCpuNanos(cpuNanosOfThread));
    }
    return all;
  }

  private long takeCpuNanos(LongUnaryOperator ofThread) {
    long used = 0;
    for (Map.Entry<Long, Long> scanner : scanners.entrySet()) {
      long now = ofThread.applyAsLong(scanner.getKey());
      used += Math.max(0, now - scanner.setValue(now));
    }
    scanners.values().removeIf(nanos -> nanos < 0); // The thread has ended.
    return used;
  }

  private static void capScans(List<SlotLoad.Work> all, long used) {
    long timed = all.stream().flatMapToLong(work -> Arrays.stream(work.scanNanos())).sum();
    if (timed > used) {
      double share = (double) used / (double) timed;
      for (SlotLoad.Work work : all) {
        Arrays.setAll(work.scanNanos(), slot -> (long) ((double) work.scanNanos()[slot] * share));
      }
    }
  }

  private Counters of(long table) {
    Counters known = tables.get(table);
    return known != null ? known : tables.computeIfAbsent(table, _ -> new Counters());
  }

  private static long[] take(LongAdder[] counters) {
    return Arrays.stream(counters).mapToLong(LongAdder::sumThenReset).toArray();
  }

  private static LongAdder[] counters() {
    return Stream.generate(LongAdder::new).limit(Slots.COUNT).toArray(LongAdder[]::new);
  }
}
