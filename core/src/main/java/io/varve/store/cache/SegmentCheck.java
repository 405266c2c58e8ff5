package io.varve.store.cache;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.segment.Segment;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Checks that a segment is the one that the timeline means. Its own checksum shows only that it is
 * some segment, and whole.
 */
public final class SegmentCheck {
  private SegmentCheck() {}

  /** Opens a segment's bytes, or fails with the name of the object that they came from. */
  public static Segment open(StoredSegment stored, MemorySegment bytes) {
    Segment segment;
    try {
      segment = Segment.open(bytes);
      segment.verify();
    } catch (VarveException e) {
      throw damaged(stored.file(), e);
    }
    return matching(stored, segment);
  }

  /** The segment, if it has the rows and times that were committed. */
  static Segment matching(StoredSegment stored, Segment segment) {
    SegmentSummary summary = stored.summary();
    if (segment.rows() != summary.rows()
        || segment.minTime() != summary.minTime()
        || segment.maxTime() != summary.maxTime()) {
      throw damaged(
          stored.file(),
          new VarveException(ErrorCode.DAMAGED, "it has other rows than were committed there"));
    }
    return segment;
  }

  /** What follows a segment in its cached file, so that no other file can pass for it. */
  static byte[] labelOf(StoredSegment stored) {
    FileRef file = stored.file();
    SegmentSummary summary = stored.summary();
    return List.of(
            file.key(),
            file.offset(),
            file.length(),
            summary.rows(),
            summary.minTime(),
            summary.maxTime(),
            summary.slots(),
            summary.layout())
        .toString()
        .getBytes(StandardCharsets.UTF_8);
  }

  static VarveException damaged(FileRef file, VarveException cause) {
    String message =
        "The segment at byte %d of object %s is damaged: %s"
            .formatted(file.offset(), file.key(), cause.getMessage());
    return new VarveException(ErrorCode.DAMAGED, message, cause);
  }
}
