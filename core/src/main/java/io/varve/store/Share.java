package io.varve.store;

import io.varve.cluster.HourSlots;
import io.varve.schema.Slots;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.Entry;

/** The hours of a table that a store follows. It holds every row of those. */
record Share(int keyColumn, long slots) {
  long slotsOf(Entry entry) {
    return Slots.only(HourSlots.of(entry.stored().summary().minTime()));
  }

  boolean mayOverlap(SegmentSummary summary) {
    return Slots.contains(slots, HourSlots.of(summary.minTime()));
  }

  boolean overlaps(Entry entry) {
    return mayOverlap(entry.stored().summary());
  }
}
