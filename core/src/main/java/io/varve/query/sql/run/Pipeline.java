package io.varve.query.sql.run;

import io.varve.base.VarveException;
import io.varve.query.exec.QueryMemory;
import io.varve.query.function.Failures;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.query.plan.Value;
import io.varve.query.rows.Window;
import io.varve.query.sql.expr.Computation;
import io.varve.query.sql.expr.Constants;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Formulas;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Windowed;
import io.varve.query.sql.operator.Operators;
import io.varve.query.sql.parse.ExprSize;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Source;
import io.varve.schema.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A chain of stages and windows in the engine's own terms, with a recipe for each of its constants.
 *
 * @param quick whether filling it takes microseconds, whatever the slots hold
 * @param bytes about what its stages take, in which each use of a column or an alias is a copy
 */
record Pipeline(
    Scan scan,
    List<Select> stages,
    Map<Integer, List<Window>> windows,
    List<Constants.Lifted> parameters,
    boolean quick,
    long bytes) {
  /** {@code last} must have been lowered, so that only stages and windows lie above its scan. */
  static Pipeline of(Stage last, Computation computation) {
    List<Select> chain = new ArrayList<>();
    Map<Integer, List<Window>> windows = new HashMap<>();
    Scan scan = unfold(last, chain, windows);
    ExprSize size = ExprSize.ofAllParts(QueryMemory.UNCOUNTED);
    chain.stream().flatMap(Stages::exprsOf).forEach(size::checked);
    long bytes = (long) ExprSize.BYTES_A_TERM * size.terms();
    computation.memory().hold(bytes);
    Constants constants = new Constants(computation);
    List<Select> stages =
        chain.stream()
            .map(stage ->
                Exprs.map(stage, expr -> constants.lift(Formulas.fused(Typed.stripped(expr)))))
            .toList();
    return new Pipeline(
        scan, stages, Map.copyOf(windows), constants.parameters(), constants.quick(), bytes);
  }

  private static Scan unfold(
      Operator operator, List<Select> chain, Map<Integer, List<Window>> windows) {
    if (operator instanceof Scan scan) {
      return scan;
    }
    Scan scan = unfold(Operators.inputsOf(operator).getFirst(), chain, windows);
    if (operator instanceof Windowed windowed) {
      windows.put(chain.size(), windowed.windows());
    } else {
      chain.add(((Stage) operator).select());
    }
    return scan;
  }

  /**
   * {@code failed} gets a call that raises the error for each parameter that cannot be computed.
   */
  static Params fill(List<Constants.Lifted> parameters, Computation run, Map<Expr, Expr> failed) {
    Value[] values = new Value[parameters.size()];
    for (int i = 0; i < values.length; i++) {
      Expr.Param param = parameters.get(i).param();
      try {
        values[i] = parameters.get(i).recipe().apply(run);
      } catch (VarveException failure) {
        failed.put(param, Failures.deferred(failure, param.type()));
        values[i] = Value.nullOf(param.type());
      }
    }
    return new Params(Arrays.asList(values));
  }

  PlannedQuery fill(Computation run, List<Column> columns, boolean explain) {
    Map<Expr, Expr> failed = new HashMap<>();
    Params params = fill(parameters, run, failed);
    List<Select> filled =
        failed.isEmpty()
            ? stages
            : stages.stream()
                .map(stage -> Exprs.map(stage, expr -> replaced(expr, failed)))
                .toList();

    if (scan.source() instanceof Source.Table) {
      run.memory().hold(params.textLength()); // Each scan's request has a copy.
    }
    return new PlannedQuery(
        scan.source(), scan.definition(), filled, windows, params, columns, explain);
  }

  private static Expr replaced(Expr expr, Map<Expr, Expr> params) {
    return expr instanceof Expr.Param
        ? params.getOrDefault(expr, expr)
        : Exprs.mapChildren(expr, child -> replaced(child, params));
  }
}
