package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.varve.segment.SegmentSummary;

/** An uploaded segment: where it is, and what it holds. Its rows all lie in one bucket. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record StoredSegment(FileRef file, SegmentSummary summary) {}
