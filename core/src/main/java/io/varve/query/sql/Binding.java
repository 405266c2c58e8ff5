package io.varve.query.sql;

import org.jspecify.annotations.Nullable;

/** What all the binders of one statement share. */
record Binding(
    Literals literals,
    Coercion coercion,
    ExprSize size,
    Evaluation evaluation,
    RowFilters rowFilters) {
  /** For checking a statement, and planning it if it has no parts. */
  static Binding of(Lexed lexed) {
    return of(lexed, null);
  }

  static Binding of(Lexed lexed, @Nullable PlanRunner runner) {
    Literals literals = new Literals(lexed);
    return new Binding(
        literals,
        new Coercion(lexed.query.zone(), literals),
        new ExprSize(),
        new Evaluation(lexed, literals, runner),
        new RowFilters(lexed));
  }
}
