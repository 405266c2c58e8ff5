package io.varve.segment;

import io.varve.schema.TableSchema;

/** Writes segments. */
@SuppressWarnings("DoNotCallSuggester") // The bodies follow.
public final class SegmentWriter {
  private SegmentWriter() {}

  /** Sorts and encodes at least one row, all of one bucket. */
  public static EncodedSegment write(TableSchema schema, RowBatch rows) {
    throw new UnsupportedOperationException();
  }
}
