package io.varve.writer.stream;

import io.varve.timeline.StreamSpec;
import org.jspecify.annotations.Nullable;

/**
 * Tells a task that keeps up with its source from one that reads a backlog. A backlog lasts until
 * it is nearly gone, since the ends of all tasks' backlogs would reach the stores' tails together.
 *
 * <p>A new task begins behind, by as long as the hand-over took. Files would keep those rows back
 * for seconds more, so they stay live while that can still show them in time.
 */
final class Lag {
  private static final int LEFT_AT_ITS_END = 8;
  private static final long LATE_MILLIS = StreamSpec.USUALLY_LATE_AFTER.toMillis();

  private final long backlogRecords;
  private boolean backlog;

  /** Whether the task has yet to catch up for the first time, and has never been late. */
  private boolean takingOver = true;

  private @Nullable Long stampMillis;

  /** See {@link TaskLimits#backlogRecords}. */
  Lag(long backlogRecords, boolean backlog) {
    this.backlogRecords = backlogRecords;
    this.backlog = backlog;
  }

  void note(long unread) {
    backlog = unread > (backlog ? backlogRecords / LEFT_AT_ITS_END : backlogRecords);
    takingOver &= unread > backlogRecords / LEFT_AT_ITS_END;
  }

  /** Producers choose Kafka's timestamps, so nothing but speed may rest on this. */
  void noteLatestRecord(long stamp) {
    stampMillis = stamp;
  }

  void checkAge(long nowMillis) {
    takingOver &=
        stampMillis == null
            || (stampMillis > nowMillis - LATE_MILLIS && stampMillis < nowMillis + LATE_MILLIS);
  }

  boolean isBacklog() {
    return backlog;
  }

  boolean callsForFiles() {
    return backlog && !takingOver;
  }
}
