package io.varve.sim;

import io.varve.base.Interval;
import io.varve.query.sql.SqlQuery;
import io.varve.timeline.JobSpec;
import java.util.List;

/**
 * What a replace does to the rows that it reads.
 *
 * @param raise added to each row's revision, so that an answer shows which replaces it has seen
 * @param dropEvery removes the rows whose ids it divides, or none if it is 0
 */
record Correction(Interval interval, long raise, int dropEvery) {
  static Correction compaction(Interval interval) {
    return new Correction(interval, 0, 0);
  }

  long applyTo(int id, long revision) {
    return dropEvery > 0 && id % dropEvery == 0 ? Row.REMOVED : revision + raise;
  }

  JobSpec job() {
    if (raise == 0 && dropEvery == 0) {
      return new JobSpec(Table.NAME, interval, null, null);
    }
    String sql =
        "REPLACE INTO t OVERWRITE WHERE "
            + Table.within(interval)
            + " SELECT __time, id, rev + "
            + raise
            + " AS rev, src, k, tag FROM t WHERE "
            + Table.within(interval)
            + (dropEvery == 0 ? "" : " AND MOD(id, " + dropEvery + ") <> 0");
    return new JobSpec(
        Table.NAME,
        interval,
        new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0).toJson(),
        null);
  }
}
