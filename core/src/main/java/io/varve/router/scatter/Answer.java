package io.varve.router.scatter;

import io.varve.query.exec.ScanStats;
import io.varve.router.freshness.Age;
import io.varve.segment.column.RowBatch;
import java.util.List;

/**
 * A stage's rows, and what they rest on.
 *
 * @param commit the snapshot that it was planned on
 * @param stale whether the router could not confirm that this snapshot is current
 * @param partial whether some live rows may be missing
 * @param nodes the stores whose replies it is made of
 * @param newest no row that it could have read in the bucket where its window ends is later than
 *     this
 */
public record Answer(
    RowBatch rows,
    long commit,
    boolean stale,
    boolean partial,
    Age age,
    List<String> nodes,
    ScanStats stats,
    long newest) {
  public Answer(
      RowBatch rows,
      long commit,
      boolean stale,
      boolean partial,
      List<String> nodes,
      ScanStats stats) {
    this(rows, commit, stale, partial, Age.UNKNOWN, nodes, stats, Long.MAX_VALUE);
  }

  public boolean lagging() {
    return age.lagging();
  }
}
