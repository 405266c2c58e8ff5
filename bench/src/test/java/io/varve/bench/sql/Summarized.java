package io.varve.bench.sql;

import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Scan;
import io.varve.query.exec.read.RollupNeed;
import io.varve.query.exec.read.Span;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.DerivedRollup;
import io.varve.segment.RollupMerger;
import io.varve.segment.Segment;
import io.varve.segment.column.RowRange;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupSet;
import io.varve.segment.rollup.RollupShape;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads segments as a store does whose summary of them was derived for this very query. */
record Summarized(TableSchema schema, List<Segment> segments) {
  private static final long MINUTE = 60_000;
  private static final long ROOMY = 1 << 30;

  private record Levels(long minTime, long maxTime, List<Rollup> projections)
      implements RollupSet {}

  void addTo(Scan scan, CompiledSelect select) {
    RollupNeed need = select.rollupNeed();
    DerivedRollup minutes = need == null ? null : merge(shape(need, MINUTE));
    if (minutes == null) {
      segments.forEach(scan::add);
      return;
    }
    List<Rollup> rollups = new ArrayList<>(List.of(minutes.rollup()));
    for (long grain : new long[] {60 * MINUTE, 16 * 60 * MINUTE}) {
      Rollup finer = rollups.getFirst();
      long[] all = {RowRange.of(0, finer.rows())};
      DerivedRollup coarser =
          DerivedRollup.of(
              shape(need, grain), schema.types(), finer, all, Rollup.Scope.ALL, ROOMY, ROOMY);
      if (coarser != null) {
        rollups.addFirst(coarser.rollup());
      }
    }
    var summary = new Levels(segments.getFirst().minTime(), segments.getLast().maxTime(), rollups);
    List<Runnable> reads = new ArrayList<>();
    scan.cover(
        summary,
        Span.ALL,
        (_, rollup, first, last) -> {
          Span span = new Span(first, last);
          reads.add(
              rollup == null
                  ? () -> segments.forEach(segment -> scan.add(segment, span, 0, 1))
                  : () -> scan.add(summary, rollup, span, 0, 1));
        });
    reads.forEach(Runnable::run);
  }

  private RollupShape shape(RollupNeed need, long grain) {
    return need.shape(grain, schema.keyColumn(), Slots.ALL);
  }

  private @Nullable DerivedRollup merge(RollupShape shape) {
    RollupMerger merger = new RollupMerger(shape, schema, ROOMY, ROOMY);
    segments.forEach(merger::add);
    return merger.finish();
  }
}
