package io.varve.query.sql.expr;

import io.varve.query.exec.kernel.Repeater;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.schema.ColumnType;
import java.util.List;

/** The calls with which a stage {@link Repeater repeats} its rows, for UNNEST and for joins. */
public final class Positions {
  private Positions() {}

  public static boolean isOne(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(Repeater.POSITION);
  }

  public static boolean areIn(Expr expr) {
    return Exprs.contains(expr, Positions::isOne);
  }

  public static List<Expr> of(Select stage) {
    return Repeater.positionsIn(stage.filter());
  }

  /** Numbers so many copies of each row from 0, apart from any copies that a stage makes. */
  public static Expr below(Select stage, Expr copies) {
    long taken =
        of(stage).stream()
            .mapToLong(each -> ((Expr.Literal) each.children().getLast()).value().bits())
            .max()
            .orElse(-1);
    return Exprs.call(Repeater.POSITION, ColumnType.LONG, copies, Exprs.of(taken + 1));
  }

  /**
   * The same position without its number of copies, which counts only where the filter first has
   * it. It must follow {@link #repeating}.
   */
  public static Expr again(Expr position) {
    return Exprs.call(
        Repeater.POSITION, ColumnType.LONG, Exprs.of(0), position.children().getLast());
  }

  /**
   * An expression as one over the columns and the positions that it reads, which it adds to a list.
   */
  public static Expr gathered(Expr expr, List<Expr> needed) {
    if (!(expr instanceof Expr.ColumnRef || isOne(expr))) {
      return Exprs.mapChildren(expr, child -> gathered(child, needed));
    }
    if (!needed.contains(expr)) {
      needed.add(expr);
    }
    return new Expr.ColumnRef(needed.indexOf(expr), expr.type());
  }

  /** The term of a filter that makes the copies. */
  public static Expr repeating(Expr position) {
    return new Expr.Not(new Expr.IsNull(position));
  }
}
