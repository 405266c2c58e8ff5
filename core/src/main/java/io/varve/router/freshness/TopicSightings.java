package io.varve.router.freshness;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** The sightings of one topic, newest first. To drop any of them only makes ages greater. */
record TopicSightings(List<Sighting> all) {
  static final TopicSightings NONE = new TopicSightings(List.of());

  private static final long ALL_KEPT_NANOS = Duration.ofSeconds(10).toNanos();

  /** Older ones are kept about this factor apart in age, which makes 40 for a day. */
  private static final double SPACING = 1.25;

  private static final Comparator<Sighting> NEWEST_FIRST =
      Comparator.<Sighting>comparingLong(each -> each.atNanos).reversed();

  TopicSightings with(Sighting latest) {
    List<Sighting> more = new ArrayList<>(all.size() + 1);
    for (Sighting each : all) {
      if (!each.repeats(latest)) {
        more.add(each);
      } else if (each.atNanos >= latest.atNanos) {
        return this;
      }
    }
    more.addFirst(latest);
    more.sort(NEWEST_FIRST);
    return new TopicSightings(more);
  }

  /**
   * Keeps each partition's oldest sighting in each band of ages. A later one would be dropped for
   * its successor in turn, and none would live to be reached by a stream that is far behind.
   */
  TopicSightings thinned(long nowNanos) {
    List<Sighting> kept = new ArrayList<>(all.size());
    BitSet sighted = new BitSet();
    int band = -1;
    for (Sighting each : all.reversed()) {
      long age = nowNanos - each.atNanos;
      int own = (int) (Math.log((double) age / ALL_KEPT_NANOS) / Math.log(SPACING));
      if (own != band) {
        band = own;
        sighted.clear();
      }
      if (age <= ALL_KEPT_NANOS || each.addsTo(sighted)) {
        kept.add(each);
      }
    }
    return kept.size() == all.size() ? this : new TopicSightings(kept.reversed());
  }

  /**
   * The latest time by which the topic held nothing beyond some offsets.
   *
   * @param nextTask no task from this id on existed at the commit of those offsets. The log that it
   *     saw may have been cut back since then.
   */
  long watermark(long[] visible, long nextTask) {
    BitSet reached = new BitSet(visible.length + 1);
    for (Sighting each : all) {
      if (each.task < nextTask) {
        each.addReached(visible, reached);
        if (reached.nextClearBit(0) > visible.length) {
          return each.atNanos;
        }
      }
    }
    return Watermark.NEVER;
  }
}
