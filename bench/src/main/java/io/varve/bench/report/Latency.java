package io.varve.bench.report;

import io.varve.bench.check.Receipt;
import io.varve.bench.load.QueryDriver;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Exact percentiles of some waits, in milliseconds. */
public record Latency(int count, double p50, double p99, double p999, double max) {
  public static Latency ofNanos(LongStream nanos) {
    long[] sorted = nanos.toArray();
    Arrays.parallelSort(sorted);
    return new Latency(
        sorted.length, at(sorted, 0.5), at(sorted, 0.99), at(sorted, 0.999), at(sorted, 1));
  }

  /** From each query's scheduled time. A failed query counts as the slowest that one can be. */
  public static Latency of(Stream<Receipt> receipts) {
    long slowest = QueryDriver.TIMEOUT.toNanos();
    return ofNanos(
        receipts.mapToLong(r -> r.failed() ? slowest : Math.min(slowest, r.done() - r.due())));
  }

  private static double at(long[] sorted, double share) {
    return sorted.length == 0 ? 0 : sorted[(int) Math.ceil(share * sorted.length) - 1] / 1e6;
  }
}
