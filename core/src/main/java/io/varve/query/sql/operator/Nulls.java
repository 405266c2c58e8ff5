package io.varve.query.sql.operator;

import io.varve.query.function.Functions;
import io.varve.query.plan.Expr;
import io.varve.query.sql.expr.PendingComparison;
import io.varve.query.sql.expr.Typed;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** What expressions make of a row in which some columns are null. In doubt, the answer is no. */
final class Nulls {
  private Nulls() {}

  /** Whether a condition is false or null for each such row. */
  static boolean rejects(Expr condition, IntPredicate nulls) {
    return switch (condition) {
      case Expr.And it -> it.terms().stream().anyMatch(term -> rejects(term, nulls));
      case Expr.Or it -> it.terms().stream().allMatch(term -> rejects(term, nulls));
      case Expr.Not(Expr.IsNull(Expr tested)) -> isNull(tested, nulls);
      case Subquery it when it.kind() == Subquery.Kind.IN -> isNull(it.operands().getLast(), nulls);
      default -> isNull(condition, nulls);
    };
  }

  private static boolean isNull(Expr expr, IntPredicate nulls) {
    Predicate<Expr> isNull = part -> isNull(part, nulls);
    return switch (expr) {
      case Expr.ColumnRef it -> nulls.test(it.index());
      case Expr.Literal it -> it.value().missing();
      case Expr.Arithmetic _,
          Expr.Compare _,
          Expr.Not _,
          Expr.Like _,
          Expr.Cast _,
          Expr.TimeFloor _,
          Typed _,
          PendingComparison _ ->
          expr.children().stream().anyMatch(isNull);
      case Expr.Call it -> Functions.passesNulls(it) && it.arguments().stream().anyMatch(isNull);
      case Expr.And _, Expr.Or _, Expr.Coalesce _ -> expr.children().stream().allMatch(isNull);
      case Expr.In it -> isNull.test(it.operand());
      case Expr.Case it ->
          it.conditions().getFirst() instanceof Expr.IsNull(Expr tested)
              && isNull.test(tested)
              && isNull.test(it.results().getFirst());
      case Expr.Param _, Expr.IsNull _, Expr.Planned _ -> false;
    };
  }
}
