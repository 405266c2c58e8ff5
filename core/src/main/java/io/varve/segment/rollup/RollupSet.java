package io.varve.segment.rollup;

import java.util.List;

/** Rollups that each stand for the same rows, of which there is at least one. */
public interface RollupSet {
  long minTime();

  /** Inclusive. */
  long maxTime();

  /** The rollups, cheapest to read first. Any of the table's projections may be missing. */
  List<Rollup> projections();
}
