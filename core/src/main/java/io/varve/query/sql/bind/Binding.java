package io.varve.query.sql.bind;

import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Literals;
import io.varve.query.sql.parse.ExprSize;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.relation.BoundQuery;
import io.varve.query.sql.relation.Evaluation;
import io.varve.query.sql.relation.PlanRunner;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Template;
import org.jspecify.annotations.Nullable;

/** What all the binders of one statement share. */
public record Binding(
    Literals literals,
    Coercion coercion,
    ExprSize size,
    Evaluation evaluation,
    RowFilters rowFilters) {
  /** For checking a statement, and planning it if it has no parts. */
  public static Binding of(Lexed lexed) {
    return of(lexed, null);
  }

  public static Binding of(Lexed lexed, @Nullable PlanRunner runner) {
    return of(lexed, runner, Coercion.Use.QUERY);
  }

  /** For a REPLACE, a DELETE or an UPDATE. */
  public static Binding ofWrite(Lexed lexed, @Nullable PlanRunner runner) {
    return of(lexed, runner, Coercion.Use.WRITE);
  }

  static Binding of(Lexed lexed, @Nullable PlanRunner runner, Coercion.Use use) {
    Literals literals = new Literals(lexed);
    return new Binding(
        literals,
        new Coercion(lexed.query.zone(), literals, use),
        new ExprSize(lexed.limits().memory()),
        new Evaluation(literals, runner),
        new RowFilters(lexed));
  }

  /** Fails if the query is cancelled or out of time. */
  void checkIn() {
    rowFilters.lexed().limits().checkWanted();
  }

  public Template template(BoundQuery query, boolean explain) {
    return Template.of(evaluation.resolved(query), literals, explain);
  }

  public PlannedQuery filled(Template template) {
    return template.fill(literals.computation());
  }
}
