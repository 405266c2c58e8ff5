package io.varve.segment;

import io.varve.segment.column.Block;
import io.varve.segment.rollup.RollupSet;
import org.jspecify.annotations.Nullable;

/** At least one raw row, with the rollups that can answer in their place. */
public sealed interface RowSet extends RollupSet permits Segment, RowsWithRollups, RowsInSlots {
  Block raw();

  default @Nullable TimeIndex timeIndex() {
    return null;
  }
}
