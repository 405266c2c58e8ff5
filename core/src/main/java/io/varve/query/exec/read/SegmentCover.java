package io.varve.query.exec.read;

import io.varve.base.Interval;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupSet;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Divides the part of a segment inside a window into spans of time, each answered by the smallest
 * projection that is exact for it, or else by raw rows.
 *
 * <p>A projection's bucket is exact unless an end of the window or a {@link TimeCuts cut} falls
 * among the times that the segment has in it. Such a bucket is handed to a finer projection.
 */
public final class SegmentCover {
  /** Takes the spans in order. Both ends are included; no rollup means raw rows. */
  public interface Spans {
    void accept(RollupSet segment, @Nullable Rollup rollup, long first, long last);
  }

  private final TimeCuts cuts;
  private final BiPredicate<RollupSet, Rollup> usable;

  // Neighbouring spans of one source are joined here before they are handed on.
  private @Nullable Rollup heldRollup;
  private long heldFirst;
  private long heldLast;
  private boolean holding;

  SegmentCover(TimeCuts cuts, BiPredicate<RollupSet, Rollup> usable) {
    this.cuts = cuts;
    this.usable = usable;
  }

  /** {@code first} and {@code last} lie within the segment's own times. */
  void cover(RollupSet segment, long first, long last, Spans spans) {
    holding = false;
    cover(segment, 0, Long.MAX_VALUE, first, last, spans);
    spans.accept(segment, heldRollup, heldFirst, heldLast);
  }

  private void cover(
      RollupSet segment, int fromIndex, long finerThan, long first, long last, Spans spans) {
    List<Rollup> rollups = segment.projections();
    for (int index = fromIndex; index < rollups.size(); index++) {
      Rollup rollup = rollups.get(index);
      if (rollup.shape().grainMillis() < finerThan
          && holds(rollup, first, last)
          && usable.test(segment, rollup)) {
        coverWith(segment, index, first, last, spans);
        return;
      }
    }
    emit(segment, null, first, last, spans);
  }

  private static boolean holds(Rollup rollup, long first, long last) {
    Interval times = rollup.scope().times();
    return times.start() <= first && last < times.end();
  }

  private void coverWith(RollupSet segment, int index, long first, long last, Spans spans) {
    Rollup rollup = segment.projections().get(index);
    long grain = rollup.shape().grainMillis();
    boolean uncut = cuts.lieOnGrid(grain);
    long at = first;
    while (at <= last) {
      long alike = uncut ? last : Math.min(last, cuts.after(at) - 1);
      boolean startsBucket = at == segment.minTime() || at % grain == 0;
      long exact = alike == segment.maxTime() ? alike : alike - Math.floorMod(alike + 1, grain);
      if (startsBucket && exact >= at) {
        emit(segment, rollup, at, exact, spans);
        at = exact + 1;
      } else {
        long endOfBucket = Math.min(last, at - Math.floorMod(at, grain) + grain - 1);
        cover(segment, index + 1, grain, at, endOfBucket, spans);
        at = endOfBucket + 1;
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // A segment has one object for each projection.
  private void emit(
      RollupSet segment, @Nullable Rollup rollup, long first, long last, Spans spans) {
    if (!holding || rollup != heldRollup) {
      if (holding) {
        spans.accept(segment, heldRollup, heldFirst, heldLast);
      }
      holding = true;
      heldRollup = rollup;
      heldFirst = first;
    }
    heldLast = last;
  }
}
