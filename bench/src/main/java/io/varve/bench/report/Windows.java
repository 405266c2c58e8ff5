package io.varve.bench.report;

import io.varve.bench.check.Answer;
import io.varve.bench.check.Receipt;
import io.varve.bench.load.Load;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A run's latency by the time of day, to lay beside faults that were made from outside. */
public final class Windows {
  private Windows() {}

  /** Prints a line for the queries that were due in each window. */
  public static void print(Load load, Duration window, PrintWriter out) {
    Instant start = Instant.now().minusNanos(load.clock().now());
    load.ledger().answers().stream()
        .map(Answer::receipt)
        .collect(
            Collectors.groupingBy(
                receipt -> receipt.due() / window.toNanos(), TreeMap::new, Collectors.toList()))
        .forEach((index, receipts) -> print(start.plus(window.multipliedBy(index)), receipts, out));
  }

  private static void print(Instant from, List<Receipt> receipts, PrintWriter out) {
    Latency latency = Latency.of(receipts.stream());
    out.printf(
        "from %s: %d queries, p50 %.1f ms, p99 %.1f ms, failed %d, stale %d, partial %d%n",
        from.truncatedTo(ChronoUnit.SECONDS),
        receipts.size(),
        latency.p50(),
        latency.p99(),
        receipts.stream().filter(Receipt::failed).count(),
        receipts.stream().filter(Receipt::stale).count(),
        receipts.stream().filter(Receipt::partial).count());
  }
}
