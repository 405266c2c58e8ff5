package io.varve.segment;

import java.lang.foreign.MemorySegment;
import java.util.List;

/** An open segment. */
@SuppressWarnings("DoNotCallSuggester") // The bodies follow.
public final class Segment {
  private Segment() {}

  /** Reads the header. The memory must stay valid while the segment is in use. */
  public static Segment open(MemorySegment file) {
    throw new UnsupportedOperationException();
  }

  /** Checks every byte against the checksum, or throws {@code DAMAGED}. */
  public void verify() {
    throw new UnsupportedOperationException();
  }

  public int rows() {
    throw new UnsupportedOperationException();
  }

  public long minTime() {
    throw new UnsupportedOperationException();
  }

  /** Inclusive. */
  public long maxTime() {
    throw new UnsupportedOperationException();
  }

  public long sizeBytes() {
    throw new UnsupportedOperationException();
  }

  public Block raw() {
    throw new UnsupportedOperationException();
  }

  /** The rollups, fewest rows first. */
  public List<Rollup> projections() {
    throw new UnsupportedOperationException();
  }

  public RowBatch toBatch() {
    throw new UnsupportedOperationException();
  }
}
