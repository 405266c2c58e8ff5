package io.varve.router.postgres.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A FROM clause as nested loops. Each condition is tested in the first loop that has its rows. */
interface Scan {
  /** Says that a condition holds only if a column equals a value from other ranges. */
  record Equality(Range range, int column, Term other) {}

  record Condition(Term term, Set<Range> reads, List<Equality> equalities) {}

  List<Range> ranges();

  /** Leaves out the rows that fail it. */
  void require(Condition condition);

  /** Runs {@code next} with the ranges set to each combination of rows. */
  void forEach(Runnable next);

  static boolean allHold(List<Term> conditions) {
    for (Term condition : conditions) {
      if (!condition.holds()) {
        return false;
      }
    }
    return true;
  }

  /** Its own condition is required of its right side, which runs for each row of the left. */
  final class Join implements Scan {
    private final Scan left;
    private final Scan right;
    private final boolean outer;
    private final List<Term> afterwards = new ArrayList<>();

    Join(Scan left, Scan right, boolean outer) {
      this.left = left;
      this.right = right;
      this.outer = outer;
    }

    @Override
    public List<Range> ranges() {
      return Stream.concat(left.ranges().stream(), right.ranges().stream()).toList();
    }

    @Override
    public void require(Condition condition) {
      if (Collections.disjoint(condition.reads(), right.ranges())) {
        left.require(condition);
      } else if (outer) {
        afterwards.add(condition.term());
      } else {
        right.require(condition);
      }
    }

    @Override
    public void forEach(Runnable next) {
      List<Range> optional = outer ? right.ranges() : List.of();
      boolean[] matched = new boolean[1];
      Runnable pair =
          () -> {
            matched[0] = true;
            if (allHold(afterwards)) {
              next.run();
            }
          };
      left.forEach(() -> {
        matched[0] = false;
        right.forEach(pair);
        if (outer && !matched[0]) {
          optional.forEach(Range::clear);
          pair.run();
        }
      });
    }
  }
}
