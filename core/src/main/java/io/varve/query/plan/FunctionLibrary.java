package io.varve.query.plan;

/** Finds the code behind a call. Plans carry only a function's name. */
public interface FunctionLibrary {
  /**
   * Returns the function for a call. One thread at a time uses the result, so it may remember
   * things between rows, such as the last pattern that it compiled.
   */
  ScalarFunction bind(Expr.Call call);
}
