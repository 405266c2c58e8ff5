package io.varve.bench.workload;

import java.time.Duration;

/**
 * How old events are when they are sent.
 *
 * @param onTime the age under which the events that no share below takes are spread evenly
 * @param lateShare the share whose age is exponential with {@code lateMean}, up to {@code lateMax}
 * @param oldShare the share that goes to a few older hours, which are drawn again each minute
 * @param scatteredShare the share that is spread evenly over all of history
 * @param unevenLanes whether that share runs from a quarter of it in the first lane to seven
 *     quarters in the last
 */
public record Lateness(
    Duration onTime,
    double lateShare,
    Duration lateMean,
    Duration lateMax,
    double oldShare,
    double scatteredShare,
    boolean unevenLanes) {
  /** With every lane alike. */
  public Lateness(
      Duration onTime,
      double lateShare,
      Duration lateMean,
      Duration lateMax,
      double oldShare,
      double scatteredShare) {
    this(onTime, lateShare, lateMean, lateMax, oldShare, scatteredShare, false);
  }

  /** The same on-time events, with 1% spread over all of history and no other late ones. */
  public Lateness scattered() {
    return new Lateness(onTime, 0, lateMean, lateMax, 0, 0.01);
  }

  /** A third spread over all of history: of 720 hours, a batch of 340 rows touches 30 to 180. */
  public Lateness spread() {
    return new Lateness(onTime, 0, lateMean, lateMax, 0, 0.35, true);
  }
}
