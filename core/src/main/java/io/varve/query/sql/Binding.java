package io.varve.query.sql;

/** What all the binders of one statement share. */
record Binding(Literals literals, Coercion coercion, ExprSize size) {
  static Binding of(Lexed lexed) {
    Literals literals = new Literals(lexed);
    return new Binding(literals, new Coercion(lexed.query.zone(), literals), new ExprSize());
  }
}
