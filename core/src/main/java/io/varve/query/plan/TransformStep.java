package io.varve.query.plan;

/** Gives an incoming row's value for a column or, for {@link #WHERE}, says whether it is kept. */
public record TransformStep(int column, Expr expr, Params params) {
  public static final int WHERE = -1;
}
