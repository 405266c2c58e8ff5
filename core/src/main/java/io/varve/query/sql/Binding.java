package io.varve.query.sql;

/** What all the binders of one statement share. */
record Binding(Literals literals, Coercion coercion, ExprSize size) {
  static Binding of(Lexed lexed) {
    return new Binding(new Literals(lexed), new Coercion(lexed.query.zone()), new ExprSize());
  }
}
