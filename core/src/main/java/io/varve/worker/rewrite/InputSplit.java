package io.varve.worker.rewrite;

import io.varve.timeline.Entry;
import io.varve.worker.env.Run;
import java.util.List;

/**
 * The rows that some entries have in some slots.
 *
 * @param buckets the entries, one list for each bucket
 */
public record InputSplit(List<List<Entry>> buckets, long slots) {
  public List<Entry> entries() {
    return buckets.stream().flatMap(List::stream).toList();
  }

  /** With those in other slots, which must be fetched too. */
  public long rowsRead() {
    return Run.rowsOf(entries());
  }
}
