package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.base.Since;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An interval of a copy, and between which commits its rows were read from the original. Those are
 * one commit, unless several pieces are remembered as one.
 */
@Since(7)
record CopiedPiece(Interval times, long firstRead, long lastRead) {
  private static final int MAX_KEPT = 128;

  /** Lays it over others, which are apart and in order. The oldest neighbours become one. */
  List<CopiedPiece> over(List<CopiedPiece> earlier) {
    List<CopiedPiece> all = new ArrayList<>(List.of(this));
    for (CopiedPiece each : earlier) {
      each.addPart(all, each.times.start(), Math.min(each.times.end(), times.start()));
      each.addPart(all, Math.max(each.times.start(), times.end()), each.times.end());
    }
    all.sort(Comparator.comparingLong(each -> each.times.start()));
    while (all.size() > MAX_KEPT) {
      int oldest =
          IntStream.range(0, all.size() - 1)
              .boxed()
              .min(Comparator.comparingLong(i -> all.get(i).and(all.get(i + 1)).lastRead))
              .orElseThrow();
      all.set(oldest, all.get(oldest).and(all.remove(oldest + 1)));
    }
    return all;
  }

  private void addPart(List<CopiedPiece> all, long start, long end) {
    if (start < end) {
      all.add(new CopiedPiece(new Interval(start, end), firstRead, lastRead));
    }
  }

  private CopiedPiece and(CopiedPiece next) {
    return new CopiedPiece(
        spanOf(times, next.times),
        Math.min(firstRead, next.firstRead),
        Math.max(lastRead, next.lastRead));
  }

  /** Either may be {@link Interval#NONE}. */
  static Interval spanOf(Interval one, Interval other) {
    if (one.equals(Interval.NONE) || other.equals(Interval.NONE)) {
      return one.equals(Interval.NONE) ? other : one;
    }
    return new Interval(Math.min(one.start(), other.start()), Math.max(one.end(), other.end()));
  }
}
