package io.varve.router.scatter;

import io.varve.query.exec.ScanStats;
import io.varve.segment.column.RowBatch;
import java.util.List;

/**
 * A stage's rows, and what they rest on.
 *
 * @param commit the snapshot that it was planned on
 * @param stale whether the router could not confirm that this snapshot is current
 * @param partial whether some live rows may be missing
 * @param lagging whether records that reached Kafka 5 s ago may be missing
 * @param nodes the stores whose replies it is made of
 * @param newest no row that it could have read in the bucket where its window ends is later than
 *     this
 */
public record Answer(
    RowBatch rows,
    long commit,
    boolean stale,
    boolean partial,
    boolean lagging,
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
    this(rows, commit, stale, partial, false, nodes, stats, Long.MAX_VALUE);
  }
}
