package io.varve.query.sql.bind;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.rows.Window;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Windowed;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;

/**
 * The window functions of one SELECT. Its clauses are bound with window i standing as a column of a
 * number that no input reaches. The stage is then cut in two, around the windows.
 */
final class Windowing {
  private static final int FIRST_COLUMN = 1 << 21;

  private final Map<String, SqlWindow> named = new HashMap<>();
  private final List<Window> windows = new ArrayList<>();
  private final List<ColumnType> results = new ArrayList<>();

  /** What the first stage computes: at first, what the windows read. */
  private final List<Expr> inputs = new ArrayList<>();

  Windowing(List<SqlNode> declared) {
    for (SqlNode node : declared) {
      SqlWindow window = (SqlWindow) node;
      named.put(Objects.requireNonNull(window.getDeclName()).getSimple(), window);
    }
  }

  SqlWindow named(SqlIdentifier name) {
    SqlWindow window = named.get(name.getSimple());
    if (window == null) {
      throw SqlErrors.invalid("The window " + name + " is not declared");
    }
    return window;
  }

  static boolean isIn(Expr expr) {
    return Exprs.contains(expr, Windowing::isWindow);
  }

  static boolean isWindow(Expr expr) {
    return expr instanceof Expr.ColumnRef column && column.index() >= FIRST_COLUMN;
  }

  boolean isEmpty() {
    return windows.isEmpty();
  }

  /** The column in which windows will find an expression. */
  int input(Expr expr) {
    Expr bare = Typed.bare(expr);
    if (!inputs.contains(bare)) {
      inputs.add(bare);
    }
    return inputs.indexOf(bare);
  }

  Expr add(Window window, ColumnType type) {
    if (!windows.contains(window)) {
      windows.add(window);
      results.add(type);
    }
    return new Expr.ColumnRef(FIRST_COLUMN + windows.indexOf(window), type);
  }

  void regroup(UnaryOperator<Expr> regroup) {
    inputs.replaceAll(regroup);
  }

  /**
   * Cuts a stage in two, with the windows between.
   *
   * @param qualify a condition on the rows, with their windows
   * @param filtered whether that, or the query around this one, may exclude rows
   * @param first makes an operator of the first part
   */
  Stage apply(
      Select stage, @Nullable Expr qualify, boolean filtered, Function<Select, Stage> first) {
    UnaryOperator<Expr> restate = expr -> overInputs(expr, filtered);
    Select rest = Stages.ending(stage, Exprs.mapIfAny(qualify, restate), restate);
    if (inputs.isEmpty()) {
      inputs.add(Exprs.of(0)); // A stage needs an output.
    }
    Stage rows = first.apply(Stages.withOutputs(stage, inputs));
    return new Stage(
        new Windowed(rows, List.copyOf(windows), List.copyOf(results)),
        Exprs.map(rest, this::placed));
  }

  /** A {@code guarded} expression counts only for some rows, which only the windows can tell. */
  private Expr overInputs(Expr expr, boolean guarded) {
    if (isWindow(expr) || !Exprs.readsRow(expr)) {
      return expr;
    }
    boolean guards =
        expr instanceof Expr.Case
            || expr instanceof Expr.Coalesce
            || expr instanceof Expr.Condition;
    boolean late = guarded && Exprs.mayFail(expr) && !GroupingSets.isGrouping(expr);
    return isIn(expr) || expr instanceof Typed || late
        ? Exprs.mapChildren(expr, child -> overInputs(child, guarded || guards))
        : new Expr.ColumnRef(input(expr), expr.type());
  }

  private Expr placed(Expr expr) {
    return expr instanceof Expr.ColumnRef(int index, ColumnType type) && index >= FIRST_COLUMN
        ? new Expr.ColumnRef(index - FIRST_COLUMN + inputs.size(), type)
        : Exprs.mapChildren(expr, this::placed);
  }
}
