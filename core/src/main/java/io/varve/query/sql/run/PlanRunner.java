package io.varve.query.sql.run;

import io.varve.query.exec.Limits;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.segment.column.RowBatch;
import java.util.concurrent.CompletableFuture;

/** Gives an {@link Executor} the rows of tables, all from one snapshot. */
public interface PlanRunner {
  /**
   * Runs a whole chain of stages.
   *
   * @param lookup whether the rows are to be matched with others, so that they are worth keeping
   *     for as long as their table stays the same
   */
  CompletableFuture<RowBatch> run(PlannedQuery plan, boolean lookup);

  /** Waits for what {@link #run} gave. */
  default RowBatch await(CompletableFuture<RowBatch> part) {
    return part.join();
  }

  /** Whether it runs plans whose source is a {@link io.varve.query.sql.relation.Source.Joined}. */
  default boolean joinsLargeSides() {
    return false;
  }

  /** For the joins and windows that are computed between the parts. */
  Limits limits();
}
