package io.varve.query.sql.bind;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.operator.Operator.Sets;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operators;
import io.varve.query.sql.operator.Subquery;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Turns each correlated EXISTS over the rows of a FROM clause into a join with those rows, so that
 * either side may be large. Any other, such as one in HAVING, stays an expression.
 */
final class Correlations {
  private Correlations() {}

  /** {@code last} ends a SELECT that reads {@code from}. */
  static Stage joined(Stage last, Operator from) {
    return (Stage) below(last, from);
  }

  @SuppressWarnings("ReferenceEquality") // Asks which operator it is.
  private static Operator below(Operator operator, Operator from) {
    return switch (operator) {
      case Operator _ when operator == from -> operator;
      case Stage stage when stage.input() == from -> joined(stage);
      case Sets sets when sets.input() == from -> {
        Stage groups = joined(new Stage(from, sets.groups()));
        yield new Sets(groups.input(), groups.select(), sets.sets());
      }
      default -> Operators.mapInputs(operator, input -> below(input, from));
    };
  }

  private static Stage joined(Stage stage) {
    List<Subquery> found = new ArrayList<>();
    Stages.inputExprsOf(stage.select()).forEach(expr -> collect(expr, found));
    if (found.isEmpty()) {
      return stage;
    }
    // The terms that come first may be a view's, and no key may meet the rows that those hide.
    List<Expr> terms = Exprs.termsOf(stage.select().filter());
    List<Expr> first =
        terms.stream().takeWhile(term -> !Exprs.contains(term, Correlations::isOne)).toList();
    Operator left = Stage.projecting(stage.input(), Exprs.andIfAny(first), stage.input().columns());
    Select rest =
        Stages.withFilter(
            stage.select(), Exprs.andIfAny(terms.subList(first.size(), terms.size())));
    Subquery exists = found.getFirst();
    Stage template = (Stage) exists.rows();
    Join join = (Join) template.input();
    int shift = left.columns().size() - join.split();
    UnaryOperator<Expr> restate =
        expr ->
            Exprs.substitute(
                expr,
                column ->
                    column < join.split()
                        ? exists.operands().get(column)
                        : new Expr.ColumnRef(column + shift, join.columns().get(column).type()));
    Expr value = restate.apply(template.select().outputs().getFirst());
    return joined(
        new Stage(
            Operators.mapExprs(join.of(left, join.right()), restate),
            Stages.mapInput(rest, expr -> replaced(expr, exists, value))));
  }

  private static boolean isOne(Expr expr) {
    return expr instanceof Subquery subquery && subquery.kind() == Subquery.Kind.CORRELATED;
  }

  private static void collect(Expr expr, List<Subquery> found) {
    expr.children().forEach(child -> collect(child, found));
    if (isOne(expr)) {
      found.add((Subquery) expr);
    }
  }

  private static Expr replaced(Expr expr, Expr old, Expr value) {
    return expr.equals(old) ? value : Exprs.mapChildren(expr, child -> replaced(child, old, value));
  }
}
