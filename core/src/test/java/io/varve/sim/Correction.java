package io.varve.sim;

import io.varve.base.Interval;
import io.varve.cluster.api.JobRequest;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.timeline.JobSpec;
import java.util.List;

/**
 * What a replace does to the rows that it reads.
 *
 * @param raise added to each row's revision, so that an answer shows which replaces it has seen
 * @param every a REPLACE or a DELETE removes the rows whose ids it divides, or none if it is 0, and
 *     an UPDATE raises only those
 */
record Correction(Interval interval, long raise, int every, JobSpec.Kind kind, JobSpec.Mode mode) {
  Correction(Interval interval, long raise, int every) {
    this(
        interval,
        raise,
        every,
        raise == 0 && every == 0 ? JobSpec.Kind.COMPACT : JobSpec.Kind.REPLACE,
        JobSpec.Mode.COMMIT);
  }

  static Correction compaction(Interval interval) {
    return new Correction(interval, 0, 0);
  }

  /** It names fewer columns than a REPLACE must. */
  Correction asUpdate() {
    return new Correction(interval, raise, Math.max(1, every), JobSpec.Kind.UPDATE, mode);
  }

  long applyTo(int id, long revision) {
    boolean chosen = every > 0 && id % every == 0;
    if (mode == JobSpec.Mode.DRY_RUN) {
      return revision;
    }
    return switch (kind) {
      case UPDATE -> chosen ? revision + raise : revision;
      case DELETE -> chosen ? Row.REMOVED : revision;
      default -> chosen ? Row.REMOVED : revision + raise;
    };
  }

  /**
   * The ledger does not know which of a unique table's repeats a tombstone would drop. It expects
   * an erasure to destroy rejected records.
   */
  JobSpec job(boolean unique, boolean finalized) {
    String request =
        kind == JobSpec.Kind.COMPACT
            ? null
            : new JobRequest(
                    new SqlQuery(sql(), List.of(), SqlQuery.DEFAULT_ZONE, 0),
                    mode == JobSpec.Mode.FINAL,
                    mode == JobSpec.Mode.FINAL ? !unique : finalized)
                .toJson();
    Interval locked = mode == JobSpec.Mode.FINAL ? Interval.ALL : interval;
    return new JobSpec(Table.NAME, locked, request, null, kind, mode, null, null, null, List.of());
  }

  private String sql() {
    String hours = Table.within(interval);
    String chosen = hours + " AND MOD(id, " + every + ") = 0";
    return switch (kind) {
      case UPDATE -> "UPDATE t SET rev = rev + " + raise + " WHERE " + chosen;
      case DELETE -> "DELETE FROM t WHERE " + chosen;
      default ->
          "REPLACE INTO t OVERWRITE WHERE "
              + hours
              + " SELECT __time, id, rev + "
              + raise
              + " AS rev, src, k, tag FROM t WHERE "
              + hours
              + (every == 0 ? "" : " AND MOD(id, " + every + ") <> 0");
    };
  }
}
