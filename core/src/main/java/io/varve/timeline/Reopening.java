package io.varve.timeline;

import io.varve.base.Interval;
import io.varve.base.Since;

/**
 * A commit that changed a table's closed period, or ended some of it. It is on record for longer
 * than it can be undone.
 *
 * @param job the job that made it, or 0
 * @param interval the closed part of what it changed
 * @param millis the metadata leader's calendar time
 */
@Since(6)
public record Reopening(
    long commit,
    long tableId,
    String table,
    Kind kind,
    long job,
    Interval interval,
    long millis,
    String askedBy) {
  /** For its table under another id or name. */
  public Reopening of(long otherId, String otherName) {
    return new Reopening(commit, otherId, otherName, kind, job, interval, millis, askedBy);
  }

  /** What it did. */
  public enum Kind {
    REPLACE,
    UNDO,
    /** It lowered {@code closedBefore}. */
    OPEN,
    /** It shortened a {@code retention}, or dropped archives. */
    RETENTION,
    /** It dropped a column. */
    COLUMNS
  }
}
