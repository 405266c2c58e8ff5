package io.varve.bench.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * When replaces start, and what they take.
 *
 * @param first when the first starts
 * @param kinds the kinds, which take turns
 */
public record ReplaceSchedule(Duration every, Duration first, List<Turn.Kind> kinds, Reach reach) {
  /** The hours that backfills take. */
  public enum Reach {
    /** A few of those that receive late events. */
    RECENT,
    /** The same, and all hours since. */
    UP_TO_CURRENT,
    CURRENT,
    /** Dozens anywhere in history, as compactions of older hours do too. */
    WIDE,
    /** One anywhere in history. */
    ANY_HOUR
  }

  /** All kinds in their usual order, starting half a gap in. */
  public static ReplaceSchedule every(Duration gap, Reach reach) {
    return new ReplaceSchedule(gap, gap.dividedBy(2), List.of(Turn.Kind.values()), reach);
  }

  public ReplaceSchedule only(Turn.Kind... some) {
    return new ReplaceSchedule(every, first, List.of(some), reach);
  }

  public ReplaceSchedule delayed(Duration by) {
    return new ReplaceSchedule(every, first.plus(by), kinds, reach);
  }

  /** The same turns, rotated so that the first kind has the first turn after this time. */
  public ReplaceSchedule firstKindAfter(Duration time) {
    List<Turn.Kind> rotated = new ArrayList<>(kinds);
    Collections.rotate(rotated, (int) Math.ceilDiv(time.minus(first).toMillis(), every.toMillis()));
    return new ReplaceSchedule(every, first, rotated, reach);
  }
}
