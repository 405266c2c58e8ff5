package io.varve.query.sql;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Compare;
import io.varve.query.plan.Expr.Compare.Op;
import java.util.List;

/**
 * Rewrites a filter's comparisons with constants so that the bare column stands on the left, which
 * is the form that prunes hours and rows. {@code FLOOR(t TO DAY) = c} becomes a range of {@code t}.
 */
final class TimePredicates {
  private TimePredicates() {}

  static Expr simplify(Expr filter) {
    return switch (filter) {
      case Expr.And _, Expr.Or _, Expr.Not _ -> Exprs.mapChildren(filter, TimePredicates::simplify);
      case Compare(Op op, Expr left, Expr right)
          when Exprs.isConstant(left) != Exprs.isConstant(right) ->
          Exprs.isConstant(right) ? bare(op, left, right) : bare(op.mirrored(), right, left);
      default -> filter;
    };
  }

  private static Expr bare(Op op, Expr side, Expr constant) {
    Expr value = Exprs.withoutRelabelling(side);
    Expr bound = value.type() == constant.type() ? constant : new Expr.Cast(constant, value.type());
    if (!(value instanceof Expr.TimeFloor floor)) {
      return new Compare(op, value, bound);
    }
    Expr from = TimeBinder.firstBoundaryFrom(bound, floor);
    Expr after = TimeBinder.firstBoundaryAfter(bound, floor);
    return switch (op) {
      case GE -> bare(Op.GE, floor.time(), from);
      case LT -> bare(Op.LT, floor.time(), from);
      case GT -> bare(Op.GE, floor.time(), after);
      case LE -> bare(Op.LT, floor.time(), after);
      case EQ ->
          Exprs.and(List.of(bare(Op.GE, floor.time(), from), bare(Op.LT, floor.time(), after)));
      case NE -> new Compare(op, value, bound);
    };
  }
}
