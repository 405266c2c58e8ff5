package io.varve.segment;

/** A segment's bytes, ready to upload, and what metadata should record of them. */
@SuppressWarnings("ArrayRecordComponent") // Handed on, never compared.
public record EncodedSegment(byte[] bytes, SegmentSummary summary) {}
