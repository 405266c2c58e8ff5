package io.varve.query.sql.relation;

import io.varve.query.exec.Limits;
import io.varve.segment.column.RowBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs the parts of one compound query, all on one snapshot. */
public interface PlanRunner {
  /**
   * Runs all of a plan's stages.
   *
   * @param lookup whether the rows are to be matched with others, so that they are worth keeping
   *     for as long as their table stays the same
   */
  CompletableFuture<RowBatch> run(PlannedQuery plan, boolean lookup);

  /** The same, for the input of windows that are all partitioned by some of its columns. */
  default CompletableFuture<RowBatch> runForWindows(PlannedQuery plan, List<Integer> columns) {
    return run(plan, false);
  }

  /** Waits for what {@link #run} gave. */
  default RowBatch await(CompletableFuture<RowBatch> part) {
    return part.join();
  }

  /** For the joins and windows that are computed between the parts. */
  Limits limits();
}
