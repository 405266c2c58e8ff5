package io.varve.timeline;

import io.varve.segment.SegmentSummary;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/** An uploaded segment: where it is, and what it holds. Its rows all lie in one bucket. */
@JsonSerialize(using = Packing.SegmentSerializer.class)
@JsonDeserialize(using = Packing.SegmentDeserializer.class)
public record StoredSegment(FileRef file, SegmentSummary summary) {}
