package io.varve.segment;

import io.varve.segment.column.Block;
import io.varve.segment.rollup.Rollup;
import java.util.List;

/** Rows with rollups that lie outside them. It keeps their times, so that a read need not ask. */
abstract sealed class RowsWithRollups implements RowSet permits IndexedSegment, RolledBatch {
  private final Block raw;
  private final List<Rollup> projections;
  private final long minTime;
  private final long maxTime;

  RowsWithRollups(Block raw, List<? extends Rollup> projections) {
    this.raw = raw;
    this.projections = List.copyOf(projections);
    minTime = raw.min(0);
    maxTime = raw.max(0);
  }

  @Override
  public final long minTime() {
    return minTime;
  }

  @Override
  public final long maxTime() {
    return maxTime;
  }

  @Override
  public final Block raw() {
    return raw;
  }

  @Override
  public final List<Rollup> projections() {
    return projections;
  }
}
