package io.varve.input;

import io.varve.base.Interval;
import java.util.Locale;

/**
 * All that the command and a router can both tell of a backfill's files. By it, each knows a repeat
 * of the other's backfill.
 */
public record BackfillSize(int files, long bytes) {
  /** How the statement of a job that reads them ends. */
  public String ending() {
    return String.format(Locale.ROOT, " (files: %d, bytes: %d)", files, bytes);
  }

  /** The producer that the command leaves in a table once it has sent them. */
  public String mark(Interval interval) {
    return String.format(
        Locale.ROOT, "backfill-%d-%d-%d-%d", interval.start(), interval.end(), files, bytes);
  }

  /** A second one, since a mark can only be asked for by name. */
  public String mark(Interval interval, long rows) {
    return mark(interval) + "-" + rows;
  }
}
