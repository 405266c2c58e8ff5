package io.varve.cluster.link;

import io.varve.base.Clock;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Turns a run of failed attempts into a few lines of log: none for an election or a slow start, a
 * reminder now and then while it lasts, and one when it is over. For one thread.
 */
final class Outage {
  static final Duration PATIENCE = Duration.ofSeconds(20);
  static final Duration REMIND_EVERY = Duration.ofMinutes(5);

  private final Clock clock;
  private boolean failing;
  private boolean told;
  private long sinceNanos;
  private long tellAtNanos;

  Outage(Clock clock) {
    this.clock = clock;
  }

  /** Notes a failure, and gives the outage's length in seconds to {@code warn} if a line is due. */
  void failed(Consumer<Long> warn) {
    if (!failing) {
      failing = true;
      sinceNanos = clock.nanos();
      tellAtNanos = sinceNanos + PATIENCE.toNanos();
    }
    if (clock.nanos() - tellAtNanos >= 0) {
      told = true;
      tellAtNanos = clock.nanos() + REMIND_EVERY.toNanos();
      warn.accept(seconds());
    }
  }

  /** Notes a success, and likewise calls {@code reassure} if it ends an outage that was told of. */
  void ended(Consumer<Long> reassure) {
    if (told) {
      reassure.accept(seconds());
    }
    failing = false;
    told = false;
  }

  private long seconds() {
    return Duration.ofNanos(clock.nanos() - sinceNanos).toSeconds();
  }
}
