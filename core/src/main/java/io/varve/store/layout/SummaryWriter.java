package io.varve.store.layout;

import io.varve.base.Interval;
import io.varve.query.exec.Scan;
import io.varve.query.exec.read.Span;
import io.varve.schema.TableSchema;
import io.varve.segment.DerivedRollup;
import io.varve.segment.IndexedSegment;
import io.varve.segment.Rollup;
import io.varve.segment.RollupSet;
import io.varve.segment.Segment;
import io.varve.store.image.HeldFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Computes the rollups of one layout's summaries. {@code maxBytes} bounds the heap for that. */
record SummaryWriter(Layout layout, TableSchema schema, long maxBytes) {
  /** The heap that making a summary takes, for each of its rows. */
  private static final int WORK_BYTES_PER_ROW = 200;

  static long maxRows(long maxBytes) {
    return maxBytes / WORK_BYTES_PER_ROW;
  }

  RollupQuery query(long grain) {
    return new RollupQuery(schema, layout.shape(grain), List.of(), maxRows(maxBytes), maxBytes);
  }

  /**
   * The summary of some files' rows within a span, from one grain up. Null if it has no rows or too
   * many, or a file is no longer loaded.
   */
  @Nullable Summary write(Interval span, long finestGrain, List<HeldFile> files) {
    List<Consumer<Scan>> inputs = new ArrayList<>();
    for (HeldFile file : files) {
      Segment segment = file.copy().segment;
      if (segment == null) {
        return null;
      }
      inputs.add(scan -> read(file, segment, span, scan));
    }
    DerivedRollup finest =
        query(finestGrain).run(scan -> inputs.forEach(input -> input.accept(scan)), 0, 0);
    if (finest == null) {
      return null;
    }
    List<DerivedRollup> rollups = new ArrayList<>(List.of(finest));
    long bucket = schema.segmentGranularity().millis();
    long length = span.end() - span.start();
    // The summary above one of less than a bucket has the grain of its whole span.
    long coarsest = length < bucket ? length - 1 : length;
    for (long grain = above(finestGrain); grain <= coarsest; grain = above(grain)) {
      RollupSet finer = new Summary(span, files, rollups.subList(0, 1)).fitting(0);
      Rollup source = finer.projections().getFirst();
      Span all = new Span(finer.minTime(), finer.maxTime());
      DerivedRollup coarser = query(grain).run(scan -> scan.add(finer, source, all, 0, 1), 0, 0);
      // The large keys, which are asked for most, shrink far more than all do together.
      if (coarser != null && coarser.rollup().rows() <= source.rows() / 4 * 3L) {
        rollups.addFirst(coarser);
      }
    }
    return new Summary(span, files, rollups);
  }

  private void read(HeldFile file, Segment segment, Interval span, Scan scan) {
    if (span.start() <= file.minTime() && file.maxTime() < span.end()) {
      List<DerivedRollup> derived = layout.rollupsOf(file.copy());
      segment.readOnce(own -> scan.add(new IndexedSegment(own, derived, null)));
    } else {
      // The next span will want the same pages.
      scan.add(layout.rowsOf(file.copy(), segment), new Span(span.start(), span.end() - 1), 0, 1);
    }
  }

  /** A query that seeks reads so few rows of a bucket that grains within it would spare little. */
  private long above(long grain) {
    long bucket = schema.segmentGranularity().millis();
    return layout.seeks() && grain < bucket ? bucket : Grains.above(grain, bucket);
  }
}
