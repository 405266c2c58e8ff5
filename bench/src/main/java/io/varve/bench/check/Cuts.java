package io.varve.bench.check;

import io.varve.bench.workload.Grain;
import io.varve.bench.workload.Query;
import io.varve.bench.workload.QueryShape;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;

/**
 * The times and indexes that part the rows of one filter, for one round's answers. A <i>stretch</i>
 * runs from one time to the next.
 *
 * <p>Most windows end when they are asked, and few rows are both later than that and sent before
 * the answer. So the other rows are placed among the {@link #coarse} times, which lack those ends.
 */
final class Cuts {
  private static final long HALF_HOUR = Grain.HOUR.millis() / 2;

  final long[] times;
  final long[] coarse;

  /** The stretch that starts at each coarse time. */
  final int[] stretchOfCoarse;

  /** Every mark of the answers, in ascending order. */
  final int[] marks;

  /** For each mark, the earliest end that is not coarse of an answer that reaches it. */
  final long[] earliestEnds;

  /** Whether sums of the bulk by slot are enough for these answers. */
  final boolean allowsCarried;

  /** For history alone. */
  Cuts(long[] times) {
    this.times = times;
    coarse = times;
    stretchOfCoarse = positions(coarse, times);
    marks = new int[] {Integer.MAX_VALUE};
    earliestEnds = new long[] {Long.MAX_VALUE};
    allowsCarried = false;
  }

  /** For the answers of one filter, or for none if it is only carried on. */
  Cuts(QueryShape shape, List<Pending> answers, Round round) {
    Bulk bulk = round.bulk();
    LongOpenHashSet cuts = cutsOfWindows(shape, answers, round.backfills());
    cuts.add(bulk.since);
    long slot = slotMillis(shape);
    long latest = bulk.latestBelow(Math.max(bulk.limit(), round.nextLimit()));
    for (long time = bulk.since; time <= latest; ) {
      time += slot - Math.floorMod(time, slot);
      cuts.add(time);
    }
    answers.stream().mapToLong(answer -> answer.query().to()).max().ifPresent(cuts::add);
    coarse = sorted(cuts);
    answers.forEach(answer -> cuts.add(answer.query().to()));
    times = sorted(cuts);
    stretchOfCoarse = positions(coarse, times);
    marks = marksOf(answers, round);
    earliestEnds = earliestEnds(shape, answers, marks);
    long carriedUntil = bulk.latestBelow(bulk.limit());
    allowsCarried =
        marks[0] >= bulk.limit()
            && Arrays.stream(times)
                .noneMatch(time -> time > bulk.since && time <= carriedUntil && time % slot != 0);
  }

  /** The bulk is carried in slots this long, which no bucket parts. */
  static long slotMillis(QueryShape shape) {
    Grain grain = shape.bucket();
    return grain == null ? Grain.HOUR.millis() : grain == Grain.DAY ? HALF_HOUR : grain.millis();
  }

  /** The position of the last of these times that is not after one, or -1. */
  static int floor(long[] times, long time) {
    int found = Arrays.binarySearch(times, time);
    return found >= 0 ? found : -found - 2;
  }

  private static LongOpenHashSet cutsOfWindows(
      QueryShape shape, List<Pending> answers, List<Backfill> backfills) {
    LongOpenHashSet times = new LongOpenHashSet();
    if (answers.isEmpty()) {
      return times;
    }
    long from = Long.MAX_VALUE;
    long to = Long.MIN_VALUE;
    for (Pending answer : answers) {
      Query query = answer.query();
      from = Math.min(from, query.from());
      to = Math.max(to, query.to());
      times.add(query.from());
      if (shape.window().past()) {
        times.add(query.to());
      }
    }
    for (Backfill backfill : backfills) {
      times.add(Math.clamp(backfill.hours().start(), from, to));
      times.add(Math.clamp(backfill.hours().end(), from, to));
    }
    Grain grain = shape.bucket();
    if (grain != null) {
      for (ZoneId zone : answers.stream().map(it -> it.query().zone()).distinct().toList()) {
        for (long time = grain.next(from, zone); time < to; time = grain.next(time, zone)) {
          times.add(time);
        }
      }
    }
    return times;
  }

  private static int[] marksOf(List<Pending> answers, Round round) {
    IntOpenHashSet all = new IntOpenHashSet();
    if (!round.isLast()) {
      all.add(round.nextLimit());
    }
    for (Pending answer : answers) {
      all.add(answer.firm());
      all.add(answer.fresh());
      all.add(answer.upper());
    }
    int[] marks = all.toIntArray();
    Arrays.sort(marks);
    return marks;
  }

  private static long[] earliestEnds(QueryShape shape, List<Pending> answers, int[] marks) {
    long[] ends = new long[marks.length];
    Arrays.fill(ends, Long.MAX_VALUE);
    if (!shape.window().past()) {
      for (Pending answer : answers) {
        int highest = Arrays.binarySearch(marks, Math.max(answer.fresh(), answer.upper()));
        ends[highest] = Math.min(ends[highest], answer.query().to());
      }
      for (int mark = marks.length - 2; mark >= 0; mark--) {
        ends[mark] = Math.min(ends[mark], ends[mark + 1]);
      }
    }
    return ends;
  }

  private static long[] sorted(LongOpenHashSet set) {
    long[] times = set.toLongArray();
    Arrays.sort(times);
    return times;
  }

  private static int[] positions(long[] some, long[] all) {
    int[] positions = new int[some.length];
    Arrays.setAll(positions, nth -> Arrays.binarySearch(all, some[nth]));
    return positions;
  }
}
