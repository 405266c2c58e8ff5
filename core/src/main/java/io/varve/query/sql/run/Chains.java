package io.varve.query.sql.run;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.rows.Window;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Positions;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Unnest;
import io.varve.query.sql.operator.Operator.Windowed;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Lowers the operators that need no rows for it: stages, windows and UNNEST. The result has only
 * stages and windows above its scan.
 */
final class Chains {
  private Chains() {}

  /** For a plan that has no other operator. */
  static Stage of(Stage stage) {
    return stage.input() instanceof Scan ? stage : lowered(stage, Chains::of);
  }

  /** {@code below} lowers a stage over any operator. */
  static Stage lowered(Stage stage, UnaryOperator<Stage> below) {
    Select select = stage.select();
    return switch (stage.input()) {
      case Stage inner when inner.fusible() -> below.apply(inner.fusedWith(select));
      case Stage inner -> new Stage(below.apply(inner), select);
      case Windowed(Operator input, List<Window> windows, List<ColumnType> results) ->
          new Stage(new Windowed(below.apply(Stage.of(input)), windows, results), select);
      case Unnest unnest -> below.apply(repeating(unnest, select).fusedWith(select));
      default -> throw new IllegalArgumentException("Only an executor can lower " + stage.input());
    };
  }

  private static Stage repeating(Unnest unnest, Select above) {
    Expr array = unnest.array();
    Expr position = Positions.below(above, Exprs.call("$ARRAY_LENGTH", ColumnType.LONG, array));
    List<Expr> columns = new ArrayList<>(unnest.input().columns());
    columns.add(Exprs.call("$ELEMENT", unnest.element(), array, position));
    return Stage.projecting(unnest.input(), Positions.repeating(position), columns);
  }
}
