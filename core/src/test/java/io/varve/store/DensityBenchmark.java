package io.varve.store;

import static io.varve.store.DenseClicks.HOUR;
import static io.varve.store.DenseClicks.MINUTE;
import static io.varve.store.DenseClicks.NOW;

import com.sun.management.ThreadMXBean;
import io.varve.query.exec.ScanStats;
import io.varve.schema.Slots;
import io.varve.segment.bytes.PagePool;
import io.varve.segment.column.RowBatch;
import io.varve.store.tail.TailSlice;
import io.varve.timeline.StoredSegment;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Times a store's scans of dashboard queries on one thread, from the request to the reply, through
 * its caches, layouts and checked pages. Each round stands for a second of queries, after which the
 * store derives what it wants.
 *
 * <p>The argument is a folder, which takes 13 bytes for each row. See {@link #main} for properties.
 */
public final class DensityBenchmark {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int QUERIES_PER_PERCENT = 15;
  private static final List<String> ZONES =
      List.of("UTC", "America/New_York", "Europe/Berlin", "Asia/Kolkata");

  /** $ONE is a window on one key, and $ALL on all. */
  private enum Kind {
    BY_MINUTE(30, 1, "TIME_FLOOR(__time, 'PT1M'), SUM(spend), COUNT(*) $ONE GROUP BY 1 ORDER BY 1"),
    BY_HOUR(20, 24, "TIME_FLOOR(__time, 'PT1H'), SUM(spend), COUNT(*) $ONE GROUP BY 1 ORDER BY 1"),
    BY_DAY(
        15,
        720,
        "TIME_FLOOR(__time, 'P1D', NULL, '$ZONE'), SUM(spend), COUNT(*) $ONE GROUP BY 1 ORDER BY 1"),
    CAMPAIGNS(15, 24, "campaign, SUM(spend) $ONE GROUP BY 1 ORDER BY 2 DESC LIMIT 10"),
    PLACES(
        10,
        168,
        "country, device, SUM(spend), COUNT(*) $ONE AND campaign = $CAMPAIGN GROUP BY 1, 2"),
    PAST_DAY(4, 24, "SUM(spend), COUNT(*) $ONE AND fraud = 0"),
    ADVERTISERS(4, 1, "advertiser, SUM(spend) $ALL GROUP BY 1 ORDER BY 2 DESC LIMIT 20"),
    PUBLISHERS(
        2,
        6,
        "publisher, SUM(spend) $ONE AND country = '$COUNTRY' AND device = '$DEVICE' GROUP BY 1 ORDER BY 2 DESC LIMIT 10");

    final int percent;
    final int hours;
    final String template;

    Kind(int percent, int hours, String template) {
      this.percent = percent;
      this.hours = hours;
      this.template = template;
    }

    /** One window in three starts at an arbitrary millisecond. */
    String draw(SplittableRandom random, long now) {
      long end = this == PAST_DAY ? now - random.nextLong(690 * HOUR) : now;
      long start = end - hours * HOUR;
      start -= random.nextInt(3) == 0 ? 0 : start % (hours == 1 ? MINUTE : HOUR);
      int key = DenseClicks.ADVERTISERS.draw(random);
      String window =
          "FROM t WHERE __time >= MILLIS_TO_TIMESTAMP(%d) AND __time < MILLIS_TO_TIMESTAMP(%d)"
              .formatted(start, this == PAST_DAY ? start + 24 * HOUR : end);
      return "SELECT "
          + template
              .replace("$ONE", "$ALL AND advertiser = " + key)
              .replace("$ALL", window)
              .replace("$ZONE", ZONES.get(key % ZONES.size()))
              .replace("$CAMPAIGN", Long.toString(10L * key + DenseClicks.CAMPAIGNS.draw(random)))
              .replace("$COUNTRY", "country" + DenseClicks.COUNTRIES.draw(random))
              .replace("$DEVICE", "device" + DenseClicks.DEVICES.draw(random));
    }
  }

  private record Cost(Kind kind, long nanos, long bytes, ScanStats read) {}

  private DensityBenchmark() {}

  public static void main(String[] args) throws IOException {
    int rate = Integer.getInteger("rate", 100_000);
    int rounds = Integer.getInteger("rounds", 60);
    DenseClicks data =
        new DenseClicks(rate, Integer.getInteger("history", 100_000), !Boolean.getBoolean("bare"));
    Path folder = Path.of(args[0]);
    List<StoredSegment> files = data.write(folder);
    StoreRig store =
        StoreRig.onOneThread(
            data.schema,
            new InPlaceCopies(folder, new PagePool(Long.MAX_VALUE)),
            Long.getLong("resultBytes", 256 << 20),
            Long.getLong("layoutBytes", 4L << 30));
    files.forEach(file -> store.add(file, null));
    store.showFresh(tail(data, rate));
    store.pass(Duration.ofMinutes(3));

    SplittableRandom random = new SplittableRandom(1);
    List<Cost> costs = new ArrayList<>();
    long derivingNanos = 0;
    for (int round = 0; round < rounds; round++) {
      List<Cost> ofRound = round(store, random, NOW + 1_000L * round);
      costs.addAll(round < rounds * 2 / 3 ? List.of() : ofRound);
      long before = THREADS.getCurrentThreadCpuTime();
      store.pass(Duration.ofSeconds(1));
      derivingNanos += THREADS.getCurrentThreadCpuTime() - before;
      if (Integer.bitCount(round + 1) == 1) {
        System.out.printf(
            "round %d: %.0f us a query, %.1f s spent deriving%n",
            round + 1, mean(ofRound, Cost::nanos) / 1e3, derivingNanos / 1e9);
      }
    }
    store.layouts().forEach(System.out::println);
    report(costs);
  }

  private static List<TailSlice> tail(DenseClicks data, int rate) {
    List<TailSlice> slices = new ArrayList<>();
    long from = NOW - DenseClicks.TAIL_MILLIS;
    for (int millis : new int[] {320, 320, 320, 320, 320, 160, 80, 40, 40, 40, 40}) {
      RowBatch rows = data.rows(from, from + millis, rate * (millis / 1e3), Slots.ALL, from);
      slices.add(StoreRig.freshSlice(data.schema, rows));
      from += millis;
    }
    return slices;
  }

  private static List<Cost> round(StoreRig store, SplittableRandom random, long now) {
    List<Kind> kinds = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      boolean wanted = kind.name().matches(System.getProperty("only", ".*"));
      kinds.addAll(Collections.nCopies(wanted ? kind.percent * QUERIES_PER_PERCENT : 0, kind));
    }
    Collections.shuffle(kinds, random);
    List<Cost> costs = new ArrayList<>();
    for (Kind kind : kinds) {
      Supplier<ScanStats> scan =
          store.prepare(kind.draw(random, now + costs.size() * 1_000L / kinds.size()));
      long bytes = THREADS.getCurrentThreadAllocatedBytes();
      long nanos = THREADS.getCurrentThreadCpuTime();
      ScanStats read = scan.get();
      nanos = THREADS.getCurrentThreadCpuTime() - nanos;
      costs.add(new Cost(kind, nanos, THREADS.getCurrentThreadAllocatedBytes() - bytes, read));
    }
    return costs;
  }

  private static void report(List<Cost> all) {
    String[] heads = {"query", "mean us", "p50 us", "p99 us", "files", "raw rows", "rolled", "KiB"};
    System.out.printf("%-12s %9s %9s %9s %7s %9s %9s %7s%n", (Object[]) heads);
    for (Kind kind : Kind.values()) {
      report(kind.name(), all.stream().filter(cost -> cost.kind == kind).toList());
    }
    report("all", all);
  }

  private static void report(String name, List<Cost> costs) {
    if (costs.isEmpty()) {
      return;
    }
    long[] nanos = costs.stream().mapToLong(Cost::nanos).sorted().toArray();
    System.out.printf(
        "%-12s %9.1f %9.1f %9.1f %7.0f %9.0f %9.0f %7.0f%n",
        name,
        mean(costs, Cost::nanos) / 1e3,
        nanos[nanos.length / 2] / 1e3,
        nanos[nanos.length * 99 / 100] / 1e3,
        mean(costs, cost -> cost.read.segments()),
        mean(costs, cost -> cost.read.rawRows()),
        mean(costs, cost -> cost.read.projectionRows()),
        mean(costs, Cost::bytes) / 1024);
  }

  private static double mean(List<Cost> costs, ToLongFunction<Cost> measure) {
    return costs.stream().mapToLong(measure).average().orElseThrow();
  }
}
