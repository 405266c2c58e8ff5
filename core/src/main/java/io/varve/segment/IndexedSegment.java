package io.varve.segment;

import io.varve.segment.column.Block;
import io.varve.segment.rollup.Rollup;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A segment together with rollups and an index that were derived from it, and lie outside it. */
public final class IndexedSegment implements RowSet {
  private final Segment segment;
  private final List<Rollup> projections;
  private final @Nullable TimeIndex timeIndex;

  // Copies, so that reading a rollup touches one object fewer.
  private final Block raw;
  private final long minTime;
  private final long maxTime;

  public IndexedSegment(
      Segment segment, List<DerivedRollup> derived, @Nullable TimeIndex timeIndex) {
    this.segment = segment;
    this.timeIndex = timeIndex;
    raw = segment.raw();
    minTime = segment.minTime();
    maxTime = segment.maxTime();
    record Ranked(Rollup rollup, long rows) {}
    // A rollup that leaves out small keys is ranked as if it had their raw rows.
    Stream<Ranked> outside =
        derived.stream()
            .map(each -> new Ranked(each.rollup(), each.rollup().rows() + each.rowsLeftOut()));
    Stream<Ranked> inside =
        segment.projections().stream().map(each -> new Ranked(each, each.rows()));
    projections =
        Stream.concat(outside, inside)
            .sorted(Comparator.comparingLong(Ranked::rows))
            .map(Ranked::rollup)
            .toList();
  }

  public Segment segment() {
    return segment;
  }

  @Override
  public long minTime() {
    return minTime;
  }

  @Override
  public long maxTime() {
    return maxTime;
  }

  @Override
  public Block raw() {
    return raw;
  }

  @Override
  public List<Rollup> projections() {
    return projections;
  }

  @Override
  public @Nullable TimeIndex timeIndex() {
    return timeIndex;
  }
}
