package io.varve.segment;

import io.varve.segment.column.Block;
import io.varve.segment.rollup.Rollup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows whose slots the timeline tells. A scan that wants all of those need not test any row's key,
 * so it can read rollups without the key too.
 */
public record RowsInSlots(RowSet rows, long slots) implements RowSet {
  @Override
  public Block raw() {
    return rows.raw();
  }

  @Override
  public @Nullable TimeIndex timeIndex() {
    return rows.timeIndex();
  }

  @Override
  public long minTime() {
    return rows.minTime();
  }

  @Override
  public long maxTime() {
    return rows.maxTime();
  }

  @Override
  public List<Rollup> projections() {
    return rows.projections();
  }
}
