package io.varve.bench;

import io.varve.bench.workload.Bursts;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options of the variants whose trouble comes in surges: burst, overload, neighbours, s3,
 * catch-up, cold, month and restarts.
 */
final class SurgeOptions {
  private static final int BURST_EVENT_FACTOR = 3;

  /** What an overload sends too much of. */
  enum Excess {
    QUERIES,
    EVENTS,
    BOTH
  }

  /** Who floods the cluster. */
  enum Neighbour {
    KEY,
    TABLE,
    HEAVY
  }

  @Option(
      names = "--surge",
      description =
          "Seconds of each surge. Default: 30; burst, cold and restarts 10; s3 and month 60; catch-up 120.")
  @Nullable Integer surgeSeconds;

  @Option(
      names = "--calm",
      description = "Seconds of the usual load after each surge, or before catch-up's.")
  int calmSeconds = 20;

  @Option(names = "--query-capacity", description = "Queries a second that surges multiply.")
  int queryCapacity = 15_000;

  @Option(names = "--event-capacity", description = "Events a second that surges multiply.")
  int eventCapacity = 1_000_000;

  @Option(
      names = "--times",
      split = ",",
      description = "Multiples of capacity, for overload. Neighbours take the first.")
  List<Double> times = List.of(2.0, 10.0);

  @Option(names = "--overload", split = ",", description = "Some of ${COMPLETION-CANDIDATES}.")
  List<Excess> excesses = List.of(Excess.values());

  @Option(names = "--neighbours", split = ",", description = "Some of ${COMPLETION-CANDIDATES}.")
  List<Neighbour> neighbours = List.of(Neighbour.values());

  Duration surge(Variant variant) {
    int seconds = Objects.requireNonNullElse(surgeSeconds, variant.surgeSeconds());
    if (seconds <= 0
        || calmSeconds <= 0
        || Math.min(queryCapacity, eventCapacity) <= 0
        || times.stream().anyMatch(multiple -> multiple < 1)) {
      throw new IllegalArgumentException(
          "--surge, --calm and the capacities must be above 0, and --times 1 or more");
    }
    return Duration.ofSeconds(seconds);
  }

  Duration calm() {
    return Duration.ofSeconds(calmSeconds);
  }

  /** The bursts that fit into the timed part, each in the middle of its period. */
  Bursts bursts(Duration warmup, Duration timed) {
    Duration surge = surge(Variant.BURST);
    Duration period = surge.plus(calm());
    int count = (int) timed.dividedBy(period);
    if (count == 0) {
      throw new IllegalArgumentException("--duration must be at least --surge and --calm together");
    }
    long first = warmup.plus(calm().dividedBy(2)).toNanos();
    return new Bursts(first, surge.toNanos(), period.toNanos(), count, BURST_EVENT_FACTOR);
  }

  /** For how long surges go on after the timed part. */
  Duration length(Variant variant) {
    int count =
        switch (variant) {
          case OVERLOAD -> excesses.size() * times.size();
          case NEIGHBOURS -> neighbours.size();
          case S3, MONTH -> 2;
          case RESTARTS -> Surges.RESTARTS * 2; // It waits for each node to be ready.
          case COLD -> Surges.COLD_BURSTS;
          default -> 0;
        };
    return surge(variant).plus(calm()).multipliedBy(count);
  }
}
