package io.varve.segment.rollup;

import io.varve.schema.Slots;
import java.util.List;

/** Rollups that each stand for the same rows, of which there is at least one. */
public interface RollupSet {
  long minTime();

  /** Inclusive. */
  long maxTime();

  /** The rollups, cheapest to read first. Any of the table's projections may be missing. */
  List<Rollup> projections();

  /** The slots of the table's key, outside which it is known to have no row. */
  default long slots() {
    return Slots.ALL;
  }

  /** Whether one scan owes all its rows, even those outside the slots that it is restricted to. */
  default boolean hasOneReader() {
    return false;
  }
}
