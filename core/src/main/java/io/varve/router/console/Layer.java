package io.varve.router.console;

import io.varve.timeline.Entry;
import io.varve.timeline.StoredSegment;
import java.util.List;
import java.util.Locale;

/**
 * A segment as it is drawn.
 *
 * @param born the version that it first entered; it has been upgraded if its bucket's is later
 * @param commit the latest append among its rows, or 0 while it is pending
 */
record Layer(long partition, long born, String source, long task, long commit, long rows) {
  /** The last entries of a list, up to a limit. */
  static List<Layer> latest(List<Entry> entries, int limit) {
    return entries.subList(Math.max(0, entries.size() - limit), entries.size()).stream()
        .map(Layer::of)
        .toList();
  }

  private static Layer of(Entry entry) {
    StoredSegment data = entry.data();
    return new Layer(
        entry.partition(),
        entry.firstVersion(),
        entry.source().name().toLowerCase(Locale.ROOT),
        entry.owner(),
        entry.lastCommit(),
        data == null ? 0 : data.summary().rows());
  }
}
