package io.varve.segment;

import io.varve.segment.rollup.Rollup;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A segment together with rollups and an index that were derived from it, and lie outside it. */
public final class IndexedSegment extends RowsWithRollups {
  private final Segment segment;
  private final @Nullable TimeIndex timeIndex;

  public IndexedSegment(
      Segment segment, List<DerivedRollup> derived, @Nullable TimeIndex timeIndex) {
    super(segment.raw(), smallestFirst(segment, derived));
    this.segment = segment;
    this.timeIndex = timeIndex;
  }

  private static List<Rollup> smallestFirst(Segment segment, List<DerivedRollup> derived) {
    record Ranked(Rollup rollup, long rows) {}
    // A rollup that leaves out some rows is ranked as if it had them raw.
    Stream<Ranked> outside =
        derived.stream()
            .map(each -> new Ranked(each.rollup(), each.rollup().rows() + each.rowsLeftOut()));
    Stream<Ranked> inside =
        segment.projections().stream().map(each -> new Ranked(each, each.rows()));
    return Stream.concat(outside, inside)
        .sorted(Comparator.comparingLong(Ranked::rows))
        .map(Ranked::rollup)
        .toList();
  }

  public Segment segment() {
    return segment;
  }

  @Override
  public @Nullable TimeIndex timeIndex() {
    return timeIndex;
  }
}
