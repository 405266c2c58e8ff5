package io.varve.query.sql.bind;

import io.varve.query.sql.expr.Blanks;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Literals;
import io.varve.query.sql.expr.Slips;
import io.varve.query.sql.operator.HiddenSlips;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operators;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.parse.ExprSize;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.relation.ViewsRead;
import io.varve.query.sql.run.JobPlan;

/** What all the binders of one statement share. */
public record Binding(
    Lexed statement,
    Literals literals,
    Coercion coercion,
    ExprSize size,
    Views views,
    HiddenSlips slips) {
  public static Binding of(Lexed statement, Coercion.Use use) {
    return of(statement, use, Blanks.none());
  }

  public static Binding of(Lexed statement, Coercion.Use use, Blanks blanks) {
    Literals literals = new Literals(statement, blanks);
    Coercion coercion =
        new Coercion(statement.query.zone(), literals, use, statement.query.postgres());
    return new Binding(
        statement,
        literals,
        coercion,
        new ExprSize(statement.limits().memory()),
        new Views(),
        new HiddenSlips(new Slips(coercion)));
  }

  /** For a view's text, which means what it did for its maker. */
  Binding withPostgres(boolean meant) {
    var own = new Coercion(coercion.zone(), literals, coercion.use(), meant);
    return new Binding(statement, literals, own, size, views, slips);
  }

  /** Fails if the query is cancelled or out of time. */
  void checkIn() {
    statement.limits().checkWanted();
  }

  /** Every plan is made here, so each of its tables gets the tenant's filter. */
  public Plan plan(BoundQuery query, boolean explain) {
    ViewsRead read = views.read();
    read.requireUnmoved(statement);
    Plan plan =
        Plan.of(
            read.isEmpty()
                ? query.last()
                : (Operator.Stage) Operators.mapAllExprs(query.last(), literals::inlined),
            query.names(),
            new RowFilters(this)::of,
            coercion.use(),
            explain,
            statement.limits().memory());
    slips.check(query.last());
    return plan.through(read);
  }

  public JobPlan jobPlan(BoundQuery query) {
    return JobPlan.of(plan(query, false), statement, literals);
  }
}
