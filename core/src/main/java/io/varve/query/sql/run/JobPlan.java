package io.varve.query.sql.run;

import io.varve.query.sql.expr.Computation;
import io.varve.query.sql.expr.Constants;
import io.varve.query.sql.expr.Literals;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operators;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Schemas;
import java.util.HashMap;

/**
 * A plan with the values of the statement that a job runs.
 *
 * @param query as its {@link Template} gives it
 */
public record JobPlan(Plan plan, Lexed statement, PlannedQuery query) {
  /** Fails if a constant is mistyped, even in a part that would run only much later. */
  public static JobPlan of(Plan plan, Lexed statement, Literals literals) {
    Computation run = literals.computation();
    if (plan.compound()) {
      Constants constants = new Constants(run);
      plan.operators().stream()
          .flatMap(Operators::exprsOf)
          .forEach(expr -> constants.lift(Typed.stripped(expr)));
      Pipeline.fill(constants.parameters(), run, new HashMap<>());
    }
    return new JobPlan(plan, statement, new Template(plan, literals).fill(run));
  }

  /** The last stages of the plan. If it is compound, this runs its parts, and waits for them. */
  public PlannedQuery resolve(Schemas schemas, PlanRunner runner) {
    return plan.compound() ? executor(schemas, runner).lastOf(plan) : query;
  }

  Executor executor(Schemas schemas, PlanRunner runner) {
    return new Executor(statement.within(runner.limits()), plan.use(), schemas, runner);
  }
}
