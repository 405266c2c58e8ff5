package io.varve.query.exec;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an ill-typed plan. Kernels see only longs, so a cast that the planner forgot would
 * otherwise give a wrong answer instead of an error.
 */
final class TypeCheck {
  private TypeCheck() {}

  static void check(Select select, List<ColumnType> input) {
    checkCondition(select.filter(), input);
    List<ColumnType> row = new ArrayList<>();
    for (Expr key : select.groupBy()) {
      check(key, input);
      row.add(key.type());
    }
    for (Aggregate aggregate : select.aggregates()) {
      check(aggregate, input);
      row.add(aggregate.type());
    }
    List<ColumnType> results = select.grouped() ? row : input;
    require(select.grouped() || select.having() == null, select);
    require(select.offset() >= 0 && select.limit() >= 0, select);
    checkCondition(select.having(), results);
    select.outputs().forEach(output -> check(output, results));
    select.order().forEach(key -> check(key.expr(), results));
  }

  private static void check(Aggregate aggregate, List<ColumnType> input) {
    checkCondition(aggregate.filter(), input);
    Expr argument = aggregate.argument();
    if (argument == null) {
      require(aggregate.kind() == Aggregate.Kind.COUNT && !aggregate.distinct(), aggregate);
      return;
    }
    aggregate.exprs().forEach(expr -> check(expr, input));
    switch (aggregate.kind()) {
      case WIDE_SUM, AVG, APPROX_QUANTILE, VAR_POP, VAR_SAMP ->
          require(argument.type() != ColumnType.STRING, aggregate);
      case EARLIEST, LATEST -> require(aggregate.order() != null, aggregate);
      case STRING_AGG, THETA_UNION -> require(argument.type() == ColumnType.STRING, aggregate);
      case COUNT, SUM, MIN, MAX, APPROX_COUNT_DISTINCT, THETA -> {}
    }
  }

  private static void checkCondition(@Nullable Expr condition, List<ColumnType> input) {
    if (condition != null) {
      check(condition, input);
      require(condition.type() == ColumnType.BOOLEAN, condition);
    }
  }

  private static void check(Expr expr, List<ColumnType> input) {
    List<Expr> operands = expr.children();
    operands.forEach(operand -> check(operand, input));
    require(
        switch (expr) {
          case Expr.ColumnRef e ->
              e.index() < input.size() && all(List.of(e), input.get(e.index()));
          case Expr.Arithmetic e -> e.type() != ColumnType.STRING && all(operands, e.type());
          case Expr.Compare _, Expr.In _ -> all(operands, operands.getFirst().type());
          case Expr.And _, Expr.Or _, Expr.Not _ -> all(operands, ColumnType.BOOLEAN);
          case Expr.Like _ -> all(operands, ColumnType.STRING);
          case Expr.Case e ->
              e.conditions().size() == e.results().size()
                  && all(e.conditions(), ColumnType.BOOLEAN)
                  && all(operands.subList(e.conditions().size(), operands.size()), e.type());
          case Expr.Coalesce e -> !operands.isEmpty() && all(operands, e.type());
          case Expr.TimeFloor _ -> all(operands, ColumnType.TIMESTAMP);
          case Expr.Literal _, Expr.Param _, Expr.IsNull _, Expr.Cast _, Expr.Call _ -> true;
          case Expr.Planned _ -> false;
        },
        expr);
  }

  private static boolean all(List<Expr> exprs, ColumnType type) {
    return exprs.stream().allMatch(expr -> stored(expr.type()) == stored(type));
  }

  private static ColumnType stored(ColumnType type) {
    return type == ColumnType.TIMESTAMP ? ColumnType.LONG : type;
  }

  private static void require(boolean condition, Object culprit) {
    if (!condition) {
      throw new IllegalArgumentException("Ill-typed plan: " + culprit);
    }
  }
}
