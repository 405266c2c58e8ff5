package io.varve.query.plan;

/** One term of an ORDER BY. */
public record SortKey(Expr expr, boolean descending, boolean nullsFirst) {
  /** The default order, in which null is the lowest value, as it is in Druid. */
  public static SortKey of(Expr expr, boolean descending) {
    return new SortKey(expr, descending, !descending);
  }
}
