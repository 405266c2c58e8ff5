package io.varve.bench.rig;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** How long each request to object storage takes: a log-normal time with this median and p99. */
public record StorageLatency(Duration median, Duration p99) {
  public static final StorageLatency NONE = fixed(Duration.ZERO);

  /** What small requests to Amazon S3 take. */
  public static final StorageLatency AMAZON =
      new StorageLatency(Duration.ofMillis(25), Duration.ofMillis(200));

  private static final double SIGMAS_AT_P99 = 2.3263;

  public static StorageLatency fixed(Duration delay) {
    return new StorageLatency(delay, delay);
  }

  /** Reads {@code amazon}, or a fixed number of milliseconds. */
  public static StorageLatency parse(String text) {
    if (text.equalsIgnoreCase("amazon")) {
      return AMAZON;
    } else if (text.matches("[0-9]{1,6}")) {
      return fixed(Duration.ofMillis(Long.parseLong(text)));
    }
    throw new IllegalArgumentException(
        "a storage latency is 'amazon' or whole milliseconds, not '" + text + "'");
  }

  Duration draw(RandomGenerator random) {
    if (median.equals(p99)) {
      return median;
    }
    double ratio = (double) p99.toNanos() / median.toNanos();
    return Duration.ofNanos(
        (long) (median.toNanos() * Math.pow(ratio, random.nextGaussian() / SIGMAS_AT_P99)));
  }
}
