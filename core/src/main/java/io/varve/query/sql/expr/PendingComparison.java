package io.varve.query.sql.expr;

import io.varve.query.plan.Expr;
import io.varve.schema.ColumnType;
import java.util.List;

/**
 * A comparison with the value of a subquery. Once that is known it is restated as a constant would
 * be, so that stores can prune by it.
 */
public record PendingComparison(Expr.Compare.Op op, Expr left, Expr right) implements Expr.Planned {
  /** Whether a value is the same for each row, but not yet known. */
  static boolean waitsFor(Expr side) {
    return !Exprs.readsRow(side) && !Exprs.isConstant(side);
  }

  /** A side with nulls for its subqueries, by which its type can be checked. */
  static Expr unanswered(Expr side) {
    // A null literal would compare with any type.
    return Exprs.isSubquery(side)
        ? new Expr.Coalesce(List.of(Exprs.nullOf(side.type())), side.type())
        : Exprs.mapChildren(side, PendingComparison::unanswered);
  }

  @Override
  public ColumnType type() {
    return ColumnType.BOOLEAN;
  }

  @Override
  public List<Expr> operands() {
    return List.of(left, right);
  }

  @Override
  public PendingComparison withOperands(List<Expr> others) {
    return new PendingComparison(op, others.getFirst(), others.getLast());
  }
}
