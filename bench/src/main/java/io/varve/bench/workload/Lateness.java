package io.varve.bench.workload;

import java.time.Duration;

/**
 * How old events are when they are sent.
 *
 * @param onTime the age under which the events that no share below takes are spread evenly
 * @param lateShare the share whose age is exponential with {@code lateMean}, up to {@code lateMax}
 * @param oldShare the share that goes to a few older hours, which are drawn again each minute
 * @param scatteredShare the share that is spread evenly over all of history
 */
public record Lateness(
    Duration onTime,
    double lateShare,
    Duration lateMean,
    Duration lateMax,
    double oldShare,
    double scatteredShare) {

  /** The same on-time events, with 1% spread over all of history and no other late ones. */
  public Lateness scattered() {
    return new Lateness(onTime, 0, lateMean, lateMax, 0, 0.01);
  }
}
