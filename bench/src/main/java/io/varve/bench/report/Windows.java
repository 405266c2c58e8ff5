package io.varve.bench.report;

import io.varve.bench.check.Checker;
import io.varve.bench.check.Receipt;
import io.varve.bench.check.Visibility;
import io.varve.bench.load.Load;
import io.varve.bench.load.Span;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A run's latency in windows of time. */
public final class Windows {
  private static final long STEADY = Duration.ofSeconds(5).toNanos();

  private Windows() {}

  /** Prints a line for each window by the time of day, to lay beside faults made from outside. */
  public static void print(
      List<Load> loads, List<Checker> checkers, Duration window, PrintWriter out) {
    Instant start = Instant.now().minusNanos(loads.getFirst().clock().now());
    long nanos = window.toNanos();
    var late =
        byWindow(loads.stream().flatMap(it -> it.ledger().findings().late().stream()), 0, nanos);
    Set<Receipt> lost = Reporter.lostWithRouters(loads);
    byWindow(loads.stream().flatMap(load -> load.ledger().receipts().stream()), 0, nanos)
        .entrySet()
        .parallelStream()
        .map(its -> {
          long from = its.getKey();
          Visibility visibility = new Visibility();
          checkers.forEach(
              it -> it.addVisibility(new Span(from, from + nanos)::contains, visibility));
          return line(
              start.plusNanos(from),
              its.getValue(),
              lost,
              late.getOrDefault(from, List.of()).size(),
              visibility);
        })
        .toList()
        .forEach(out::println);
  }

  static Report.Steadiness steadiness(List<Receipt> receipts, Span timed, List<Span> liveRewrites) {
    TreeMap<Long, Double> p99 = new TreeMap<>();
    byWindow(receipts.stream(), timed.start(), STEADY)
        .forEach((from, its) -> p99.put(from, Latency.of(its.stream()).p99()));
    Map<Long, Double> inTimed =
        p99.subMap(timed.start(), Math.max(timed.start(), timed.end() - STEADY) + 1);
    List<Double> sorted = inTimed.values().stream().sorted().toList();
    double near =
        inTimed.entrySet().stream()
            .filter(window ->
                liveRewrites.stream()
                    .anyMatch(rewrite ->
                        rewrite.start() < window.getKey() + STEADY
                            && window.getKey() < rewrite.end() + STEADY))
            .mapToDouble(Map.Entry::getValue)
            .max()
            .orElse(0);
    return new Report.Steadiness(
        List.copyOf(p99.values()),
        sorted.isEmpty() ? 0 : sorted.get(sorted.size() / 2),
        sorted.isEmpty() ? 0 : sorted.getLast(),
        near);
  }

  /** By the start of the window that they were due in. One window starts at {@code origin}. */
  private static Map<Long, List<Receipt>> byWindow(
      Stream<Receipt> receipts, long origin, long nanos) {
    return receipts.collect(
        Collectors.groupingBy(
            receipt -> receipt.due() - Math.floorMod(receipt.due() - origin, nanos),
            TreeMap::new,
            Collectors.toList()));
  }

  private static String line(
      Instant from, List<Receipt> receipts, Set<Receipt> lost, int late, Visibility visibility) {
    Latency latency = Latency.of(receipts.stream());
    List<Receipt> failed = receipts.stream().filter(Receipt::failed).toList();
    return String.format(
        Locale.ROOT,
        "from %s: %d queries, p50 %.1f ms, p99 %.1f ms, failed %d (refused %d, timed out %d, lost with a router %d),"
            + " stale %d, partial %d, lagging %d, late %d; visible ms p50 %.0f p99 %.0f, oldest missing %.0f;"
            + " send lag p99 %.1f ms; fetched %d, p99 of the others %.1f ms",
        from.truncatedTo(ChronoUnit.SECONDS),
        receipts.size(),
        latency.p50(),
        latency.p99(),
        failed.size(),
        failed.stream().filter(Receipt::refused).count(),
        failed.stream().filter(receipt -> receipt.timedOut() && !lost.contains(receipt)).count(),
        failed.stream().filter(lost::contains).count(),
        receipts.stream().filter(Receipt::stale).count(),
        receipts.stream().filter(Receipt::partial).count(),
        receipts.stream().filter(Receipt::lagging).count(),
        late,
        visibility.percentileMillis(50),
        visibility.percentileMillis(99),
        visibility.maxMillis(),
        Latency.ofNanos(receipts.stream().mapToLong(it -> it.sent() - it.due())).p99(),
        receipts.stream().filter(Receipt::fetched).count(),
        Latency.of(receipts.stream().filter(receipt -> !receipt.fetched())).p99());
  }
}
