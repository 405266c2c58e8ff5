package io.varve.store.cache;

import io.varve.segment.Segment;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import java.util.List;

/** Where a store keeps its copies of segments. Calls block. */
public interface LocalCopies {
  /** Smaller segments stay in memory if there is room, and take little more than one page would. */
  int SMALL_BYTES = 32 << 10;

  /** Opens a verified copy, fetching it if there is none or the one there is damaged. */
  Segment open(StoredSegment segment);

  /** Likewise for {@link #SMALL_BYTES small} segments of one object, with few requests. */
  List<Segment> openSmall(List<StoredSegment> segments);

  /** Frees a copy. A scan that has the segment open can still read it. */
  void remove(FileRef file);

  /** Frees what removed copies still take up, if that has become much. It blocks. */
  default void reclaim() {}
}
