package io.varve.store.layout;

import io.varve.base.Interval;
import io.varve.segment.DerivedRollup;
import io.varve.segment.IndexedSegment;
import io.varve.segment.TimeIndex;
import java.util.List;

/**
 * What one layout has derived from one file.
 *
 * @param plan what was wanted. A grain that did not pay has no rollup.
 * @param rows the file as queries read it
 */
record FileExtras(Plan plan, List<DerivedRollup> rollups, IndexedSegment rows) {
  /** A grain to try, for some times. */
  record Step(long grain, Interval times) {}

  /** The steps, coarsest first, and whether to index the times. */
  record Plan(List<Step> steps, boolean indexed) {
    static final Plan NOTHING = new Plan(List.of(), false);
  }

  long bytes() {
    TimeIndex index = rows.timeIndex();
    return rollups.stream().mapToLong(DerivedRollup::bytes).sum()
        + (index == null ? 0 : index.bytes());
  }
}
