package io.varve.query.sql.expr;

import io.varve.query.plan.Expr;
import java.util.ArrayList;
import java.util.List;

/**
 * A subquery's columns in two steps, so that what may fail is computed only for the rows that the
 * query around it keeps.
 *
 * @param early what the subquery gives, none of which can fail
 * @param late its columns, over those
 */
public record Deferred(List<Expr> early, List<Expr> late) {
  public static Deferred of(List<Expr> columns) {
    List<Expr> early = new ArrayList<>();
    List<Expr> late = new ArrayList<>();
    for (Expr column : columns) {
      late.add(
          Exprs.mayFail(column)
              ? Typed.like(column, split(Typed.bare(column), early))
              : added(column, early));
    }
    return new Deferred(early, late);
  }

  /** The same, where the early ones come from a side of a join, which may have no row. */
  public Deferred orMissing() {
    List<Expr> more = new ArrayList<>(early);
    Expr present = added(Exprs.of(1), more);
    return new Deferred(
        more,
        Exprs.map(late, each -> Exprs.mayFail(each) ? Exprs.unlessNull(present, each) : each));
  }

  /** The columns, where the early ones are those from {@code first} on. */
  public List<Expr> from(int first) {
    return Exprs.map(late, column -> Exprs.renumbered(column, index -> first + index));
  }

  private static Expr split(Expr expr, List<Expr> early) {
    if (!Exprs.readsRow(expr)) {
      return expr;
    }
    return Exprs.mayFail(expr)
        ? Exprs.mapChildren(expr, child -> split(child, early))
        : added(expr, early);
  }

  private static Expr added(Expr expr, List<Expr> early) {
    if (!early.contains(expr)) {
      early.add(expr);
    }
    return reference(expr, early.indexOf(expr));
  }

  private static Expr reference(Expr expr, int index) {
    return Typed.like(expr, new Expr.ColumnRef(index, expr.type()));
  }
}
