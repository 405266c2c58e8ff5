package io.varve.store.cache;

import io.varve.segment.Segment;
import io.varve.timeline.FileRef;

/** Where a store keeps its copies of segments. Calls block. */
public interface LocalCopies {
  /** Opens a verified copy, fetching it if there is none or the one there is damaged. */
  Segment open(FileRef file);

  /** Frees a copy. A scan that has the segment open can still read it. */
  void remove(FileRef file);

  /** Frees what removed copies still take up, if that has become much. It blocks. */
  default void reclaim() {}
}
