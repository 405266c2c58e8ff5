package io.varve.store.layout;

import io.varve.base.Interval;
import io.varve.query.exec.read.Span;
import io.varve.schema.TableSchema;
import io.varve.segment.DerivedRollup;
import io.varve.segment.RollupMerger;
import io.varve.segment.RowSet;
import io.varve.segment.Segment;
import io.varve.segment.column.RowRange;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupShape;
import io.varve.store.image.HeldFile;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the rollups of one layout's summaries. {@code maxBytes} bounds the heap for that. */
record SummaryWriter(Layout layout, TableSchema schema, long maxBytes) {
  /** The heap that making a summary takes, for each of its values. */
  private static final int WORK_BYTES_PER_CELL = 32;

  static long maxRows(Layout layout, long maxBytes) {
    return maxBytes / WORK_BYTES_PER_CELL / layout.shape(1).columns().size();
  }

  RollupQuery query(long grain) {
    return new RollupQuery(
        schema, layout.shape(grain), List.of(), maxRows(layout, maxBytes), maxBytes);
  }

  /**
   * The summary of some files' rows within a span, at one grain. Null if it has no rows or too
   * many, or a file is no longer loaded.
   */
  @Nullable Summary write(Interval span, long finestGrain, List<HeldFile> files) {
    List<RowSet> inputs = new ArrayList<>();
    for (HeldFile file : files) {
      Segment segment = layout.toSummarize(file.copy());
      if (segment == null) {
        return null;
      }
      inputs.add(file.inItsSlots(layout.rowsOf(file.copy(), segment)));
    }
    DerivedRollup finest = rollUp(inputs, span, finestGrain);
    return finest == null ? null : new Summary(layout.nextId(), span, files, List.of(finest));
  }

  /** The same summary with the coarser grains that pay. Those take as long to make as the first. */
  Summary coarsened(Summary summary) {
    Interval span = summary.span();
    List<DerivedRollup> rollups = new ArrayList<>(summary.rollups());
    long bucket = schema.segmentGranularity().millis();
    long length = span.end() - span.start();
    // The summary above one of less than a bucket has the grain of its whole span.
    long coarsest = length < bucket ? length - 1 : length;
    for (long grain = above(summary.finestGrain()); grain <= coarsest; grain = above(grain)) {
      Rollup source = rollups.getFirst().rollup();
      long[] all = {RowRange.of(0, source.rows())};
      // The large keys, which are asked for most, shrink far more than all do together.
      long most = source.rows() / 4 * 3L;
      DerivedRollup coarser =
          DerivedRollup.of(
              layout.shape(grain), schema.types(), source, all, Rollup.Scope.ALL, most, maxBytes);
      if (coarser != null) {
        rollups.addFirst(coarser);
      }
    }
    return new Summary(summary.id, span, summary.members(), rollups);
  }

  private @Nullable DerivedRollup rollUp(List<RowSet> files, Interval span, long grain) {
    RollupShape shape = layout.shape(grain);
    if (files.stream()
        .allMatch(file ->
            span.contains(file.minTime())
                && span.contains(file.maxTime())
                && RollupMerger.canRollUp(shape, schema.keyColumn(), file.raw()))) {
      RollupMerger merger = new RollupMerger(shape, schema, maxRows(layout, maxBytes), maxBytes);
      files.forEach(merger::add);
      return merger.finish();
    }
    // Only a query can leave out some times, or slots that the shape does not tell.
    Span times = new Span(span.start(), span.end() - 1);
    return query(grain)
        .run(scan -> files.forEach(file -> scan.add(file, times, 0, 1)), Rollup.Scope.ALL, 0);
  }

  /** A query that seeks reads so few rows of a bucket that grains within it would spare little. */
  private long above(long grain) {
    long bucket = schema.segmentGranularity().millis();
    return layout.seeks() && grain < bucket ? bucket : Grains.above(grain, bucket);
  }
}
