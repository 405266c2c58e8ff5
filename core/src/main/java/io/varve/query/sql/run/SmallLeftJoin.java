package io.varve.query.sql.run;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.rows.Batches;
import io.varve.query.rows.Match;
import io.varve.query.rows.Nearest;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Lookup;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds one match for each of a few left rows, in a right side of any size. Stores send only the
 * right rows that have one of the left keys, and for ASOF at most the nearest ones.
 */
record SmallLeftJoin(Executor executor, JoinSides sides) {
  Stage lowered() {
    RowBatch left = executor.lookup(sides.left());
    List<Expr> keys = sides.keysOf(sides.right());
    if (!keys.isEmpty() && left.rows() > executor.limits().maxRows() / 2) {
      // Their matches would seldom fit, and it takes a scan to learn that. Shares will do.
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "Both sides of a join have too many rows: narrow the filter, or run it as a job");
    }
    Expr among = among(left, keys);
    Expr wanted = Objects.requireNonNullElse(among, Exprs.TRUE);
    Supplier<RowBatch> all = () -> rightRows(Stages.project(wanted, outputs()));
    RowBatch right;
    if (among == null) {
      right = all.get(); // Unless they are few, this fails soon, and grouping them would not.
    } else if (sides.shape().match() == Match.ANY) {
      right = rightRows(Stages.group(wanted, outputs(), List.of()));
    } else {
      right =
          Shortcut.ifTooLarge(
              all, () -> rightRows(Stages.project(nearest(left, keys, wanted), outputs())));
    }
    return new Stage(
        Scan.of(executor.joined(sides.shape(), left, right, sides.condition())), sides.stage());
  }

  private List<Expr> outputs() {
    return sides.right().select().outputs();
  }

  private RowBatch rightRows(Select stage) {
    Expr filter =
        Exprs.andIfAny(
            Stream.of(sides.right().select().filter(), stage.filter())
                .filter(Objects::nonNull)
                .toList());
    return executor.rows(new Stage(sides.right().input(), Stages.withFilter(stage, filter)));
  }

  /**
   * Whether some values are the first columns of one of some rows. Null if stores cannot be sent
   * those.
   */
  private @Nullable Expr among(RowBatch rows, List<Expr> values) {
    RowBatch firsts = RowBatch.of(rows.rows(), Batches.columns(rows, 0, values.size()));
    Lookup lookup = executor.matching(firsts, values);
    if (values.isEmpty()) {
      return Exprs.TRUE;
    }
    if (!lookup.keysArePortable()) {
      return null;
    }
    List<Expr> terms = new ArrayList<>();
    // Stores can seek a few values of one key, such as the clustering key.
    for (int key = 0; key < values.size(); key++) {
      Expr column = new Expr.ColumnRef(key, rows.type(key));
      Expr isSet = new Expr.Not(new Expr.IsNull(column));
      RowBatch distinct = executor.rows(firsts, Stages.group(isSet, List.of(column), List.of()));
      if (values.size() == 1 || distinct.rows() <= Lookup.MAX_LISTED) {
        terms.add(executor.matching(distinct, List.of(values.get(key))).matches());
      }
    }
    if (values.size() > 1) {
      terms.add(lookup.matches());
    }
    return Exprs.and(terms);
  }

  /**
   * Takes a scan of its own. A key's left rows divide its right rows into runs, and only the best
   * of each run can be anyone's nearest.
   */
  private Expr nearest(RowBatch left, List<Expr> keys, Expr wanted) {
    Expr.Compare.Op op = sides.shape().order();
    Expr value = outputs().get(keys.size());
    List<Expr> run =
        NearestKey.of(left, keys, new Expr.Compare(op.mirrored(), value, value)).keys();
    Aggregate best =
        Aggregate.of(Nearest.looksBack(op) ? Aggregate.Kind.MAX : Aggregate.Kind.MIN, value);
    Select runs =
        Stages.group(
            Exprs.and(List.of(wanted, new Expr.Not(new Expr.IsNull(run.getLast())))),
            run,
            List.of(best));
    List<Expr> found = new ArrayList<>(runs.outputs());
    found.remove(keys.size());
    RowBatch bests = rightRows(Stages.withOutputs(runs, found));
    return Objects.requireNonNullElse(among(bests, outputs().subList(0, keys.size() + 1)), wanted);
  }
}
