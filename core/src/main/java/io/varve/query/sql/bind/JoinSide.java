package io.varve.query.sql.bind;

import io.varve.query.plan.Expr;
import io.varve.query.sql.expr.Deferred;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;

/**
 * One side of a join. It computes nothing that may fail, since the join may drop the row.
 *
 * @param matched its names in a pair that ON sees
 * @param joined its names in the join's rows, which may lack this side
 */
record JoinSide(Stage rows, Scope matched, Scope joined) {
  /** {@code opaque} has even its constants read as columns. */
  static JoinSide of(Relation from, int first, boolean optional, boolean opaque) {
    List<Expr> given = from.scope().reachable();
    Deferred columns = Deferred.of(given);
    Deferred padded = columns.orMissing();
    List<Expr> matched = new ArrayList<>(columns.from(first));
    List<Expr> missing = new ArrayList<>(padded.from(first));
    Expr present = new Expr.ColumnRef(first + padded.early().indexOf(Exprs.of(1)), ColumnType.LONG);
    for (int i = 0; i < given.size(); i++) {
      if (!opaque && !Exprs.readsRow(given.get(i))) {
        matched.set(i, given.get(i));
      }
      // A written number stays in sight, so that it is checked wherever it becomes a time.
      if (given.get(i).type() == ColumnType.LONG && Exprs.isOwnConstant(given.get(i))) {
        missing.set(i, Exprs.unlessNull(present, given.get(i)));
      }
    }
    Scope names =
        from.scope()
            .withTime(from.scope().exprs().stream().map(from::storedAt).toList().indexOf(0));
    return new JoinSide(
        from.giving(padded.early()),
        names.with(matched),
        optional ? names.optional().with(missing) : names.with(matched));
  }

  /** The place among its columns of one that is never null. */
  int present() {
    return rows.select().outputs().indexOf(Exprs.of(1));
  }

  int width() {
    return rows.select().outputs().size();
  }
}
