package io.varve.bench.check;

import io.varve.bench.check.Backfill.Certainty;
import io.varve.bench.workload.Events;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * One side of the range that answers must lie in. Each answer has a <i>mark</i>: its side counts
 * the events below that index. So that one sweep in order of marks serves all answers, each
 * backfill gets a mark too, from which its zeros apply. The lower side takes the earliest mark of
 * any answer of the round that may show it, and the upper side the one after the last that may not.
 * Only the answers in flight around its commit fall between the two, and may show either version.
 */
final class Edge {
  private final Events events;
  private final ToIntFunction<Pending> marks;
  private final Certainty certainty;
  private final List<Backfill> backfills;
  private final int[] backfillMarks;

  private Edge(
      Events events,
      List<Backfill> backfills,
      List<Pending> answers,
      ToIntFunction<Pending> marks,
      Certainty certainty) {
    this.events = events;
    this.marks = marks;
    this.certainty = certainty;
    this.backfills = backfills;
    this.backfillMarks =
        backfills.parallelStream().mapToInt(backfill -> markOf(backfill, answers)).toArray();
  }

  static Edge lower(
      Events events,
      List<Backfill> backfills,
      List<Pending> answers,
      ToIntFunction<Pending> floor) {
    return new Edge(events, backfills, answers, floor, Certainty.PERHAPS);
  }

  static Edge upper(Events events, List<Backfill> backfills, List<Pending> answers) {
    return new Edge(events, backfills, answers, Pending::upper, Certainty.SURELY);
  }

  int mark(Pending answer) {
    return marks.applyAsInt(answer);
  }

  /** The mark from which a flagged event's measure counts as 0, or {@code Integer.MAX_VALUE}. */
  int zeroedAt(int index, long time) {
    int earliest = Integer.MAX_VALUE;
    for (int i = 0; i < backfillMarks.length; i++) {
      Backfill backfill = backfills.get(i);
      if (backfill.hours().contains(time) && index < backfill.cut(events.lane(index), certainty)) {
        earliest = Math.min(earliest, backfillMarks[i]);
      }
    }
    return Math.max(earliest, index + 1);
  }

  private int markOf(Backfill backfill, List<Pending> answers) {
    boolean lower = certainty == Certainty.PERHAPS;
    var deciding =
        answers.stream()
            .filter(answer -> backfill.shownBy(answer.receipt(), certainty) == lower)
            .mapToInt(this::mark);
    return lower ? deciding.min().orElse(Integer.MAX_VALUE) : deciding.max().orElse(-1) + 1;
  }
}
