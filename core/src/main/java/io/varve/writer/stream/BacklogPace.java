package io.varve.writer.stream;

import io.varve.base.Clock;
import java.time.Duration;

/**
 * Has a backlog take only what queries leave. While scans queue at a store, each further file makes
 * them dearer, and reading takes cores that they and the merges may share.
 *
 * <p>The task then reads half as much again as arrives, so no load of queries can make its lag
 * grow. See journal/backlogs-give-way.md.
 */
final class BacklogPace {
  /** It learns what has arrived only by reading, so it reads a chunk this often in any case. */
  private static final Duration LONGEST_REST = Duration.ofSeconds(1);

  private static final double READ_PER_ARRIVAL = 1.5;

  private final Clock clock;

  /** Longer than a store takes to ask again. */
  private final Duration believed;

  private volatile long crowdedUntilNanos;
  private long readAtNanos;
  private boolean wasBacklog;
  private long unread;

  /** The records that it may read in spite of the queries. */
  private double due;

  BacklogPace(Clock clock, Duration pollHold) {
    this.clock = clock;
    believed = pollHold.plus(pollHold.dividedBy(2));
    crowdedUntilNanos = clock.nanos();
  }

  /** For any thread. */
  void hearCrowded() {
    crowdedUntilNanos = clock.nanos() + believed.toNanos();
  }

  /**
   * Notes a read that passed some offsets and left others. The records that make a backlog in the
   * first place are no arrivals.
   */
  void read(long passed, long left, boolean backlog) {
    long arrived = wasBacklog ? left + passed - unread : 0;
    due =
        isCrowded() ? Math.max(0, due + READ_PER_ARRIVAL * (double) arrived - (double) passed) : 0;
    wasBacklog = backlog;
    unread = left;
    readAtNanos = clock.nanos();
  }

  boolean rests() {
    return wasBacklog
        && isCrowded()
        && due == 0
        && clock.nanos() - readAtNanos < LONGEST_REST.toNanos();
  }

  private boolean isCrowded() {
    return clock.nanos() - crowdedUntilNanos < 0;
  }
}
