package io.varve.segment;

import java.util.List;

/** At least one raw row, all of one bucket, with the rollups that can answer in their place. */
public sealed interface RowSet permits Segment, RolledBatch {
  long minTime();

  /** Inclusive. */
  long maxTime();

  Block raw();

  /** The rollups, fewest rows first. Any of the table's projections may be missing. */
  List<Rollup> projections();
}
