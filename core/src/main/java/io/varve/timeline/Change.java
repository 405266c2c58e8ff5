package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Interval;
import io.varve.base.Since;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A commit that hid rows of a table, and can be undone.
 *
 * @param job the job that made it, or 0
 * @param interval from its first bucket to its last
 * @param millis the metadata leader's calendar time
 */
public record Change(long commit, Kind kind, long job, Interval interval, long millis) {
  /** What hid the rows. */
  public enum Kind {
    REPLACE,
    RETENTION,
    DROP
  }

  /**
   * Those of every table that has had one name, newest first.
   *
   * @param blockers by commit, a later one that must be undone first
   * @param obstacles by commit, what else would refuse its undo
   * @param reopenings newest first, or null if there are none
   */
  public record History(
      List<Change> changes,
      Map<Long, Long> blockers,
      Map<Long, String> obstacles,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Reopening> reopenings,
      @Since(7) @JsonInclude(JsonInclude.Include.NON_DEFAULT) long renamedIn) {}
}
