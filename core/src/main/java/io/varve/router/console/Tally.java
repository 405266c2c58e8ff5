package io.varve.router.console;

import io.varve.timeline.Entry;
import java.util.List;

/** The size of some committed entries. */
record Tally(int segments, long rows, long bytes) {
  static Tally of(List<Entry> committed) {
    long rows = 0;
    long bytes = 0;
    for (Entry entry : committed) {
      rows += entry.stored().summary().rows();
      bytes += entry.stored().file().length();
    }
    return new Tally(committed.size(), rows, bytes);
  }
}
