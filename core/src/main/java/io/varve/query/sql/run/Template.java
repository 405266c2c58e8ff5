package io.varve.query.sql.run;

import io.varve.query.exec.QueryMemory;
import io.varve.query.plan.Params;
import io.varve.query.sql.expr.Computation;
import io.varve.query.sql.expr.Literals;
import io.varve.query.sql.operator.Operators;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.parse.ExprSize;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.schema.Column;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A plan for every query of one shape and zone whose slots meet its assumptions. Unless the plan is
 * compound, its stages are ready too, and a query only fills in their constants.
 */
public final class Template {
  private final Plan plan;
  private final List<Column> columns;
  private final @Nullable Pipeline pipeline;
  private final Literals.Assumptions assumptions;
  private final boolean quick;

  /** {@code literals} are those with which the plan was bound. */
  public Template(Plan plan, Literals literals) {
    this.plan = plan;
    columns = plan.columns();
    pipeline = plan.compound() ? null : Pipeline.of(Chains.of(plan.root()), literals.computation());
    assumptions = literals.assumptions();
    quick = assumptions.quick() && (pipeline == null || pipeline.quick());
  }

  public Plan plan() {
    return plan;
  }

  /** The slots whose values have shaped the plan. */
  public List<Integer> pinnedSlots() {
    return List.copyOf(assumptions.pinned().keySet());
  }

  /** Whether fitting and filling it take microseconds, whatever the slots hold. */
  public boolean quick() {
    return quick;
  }

  /** About what it takes on the heap. */
  public long bytes() {
    return pipeline == null ? bytesOf(plan) : pipeline.bytes();
  }

  public static long bytesOf(Plan plan) {
    ExprSize size = ExprSize.ofAllParts(QueryMemory.UNCOUNTED);
    plan.operators().stream().flatMap(Operators::exprsOf).forEach(size::checked);
    return (long) ExprSize.BYTES_A_TERM * size.terms();
  }

  public boolean fits(Lexed query, Schemas schemas) {
    return assumptions.holdFor(query) && plan.fits(schemas);
  }

  /**
   * For a compound plan, the result has only columns, and {@link Source.Compound} as its source.
   */
  public PlannedQuery fill(Lexed query) {
    plan.views().requireUnmoved(query);
    return fill(new Computation(query));
  }

  public PlannedQuery fill(Computation run) {
    return pipeline != null
        ? pipeline.fill(run, columns, plan.explain()).through(plan.views())
        : new PlannedQuery(
            new Source.Compound(),
            List.of(),
            List.of(),
            Map.of(),
            Params.NONE,
            columns,
            plan.explain(),
            plan.views());
  }
}
