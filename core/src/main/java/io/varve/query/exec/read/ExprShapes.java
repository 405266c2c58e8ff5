package io.varve.query.exec.read;

import io.varve.query.plan.Expr;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Questions about the shape of expressions. */
public final class ExprShapes {
  /** The index of a table's time column. */
  static final int TIME = 0;

  private ExprShapes() {}

  /** The type of each column that the expressions read, by index. */
  public static SortedMap<Integer, ColumnType> columns(Collection<Expr> exprs) {
    SortedMap<Integer, ColumnType> found = new TreeMap<>();
    for (Expr expr : exprs) {
      collect(expr, found);
    }
    return found;
  }

  private static void collect(Expr expr, Map<Integer, ColumnType> found) {
    if (expr instanceof Expr.ColumnRef column) {
      found.put(column.index(), column.type());
    }
    for (Expr child : expr.children()) {
      collect(child, found);
    }
  }

  /** The indexes of the parameters in an expression, with repeats. */
  public static IntStream params(Expr expr) {
    return expr instanceof Expr.Param param
        ? IntStream.of(param.index())
        : expr.children().stream().flatMapToInt(ExprShapes::params);
  }

  /** Whether its value can be had without a row. A call that the planner has left may fail. */
  static boolean isConstant(Expr expr) {
    return !(expr instanceof Expr.ColumnRef || expr instanceof Expr.Call)
        && expr.children().stream().allMatch(ExprShapes::isConstant);
  }

  /** The column that an expression is, looking through casts between longs and timestamps. */
  public static Expr.@Nullable ColumnRef asColumn(Expr expr) {
    if (expr instanceof Expr.Cast cast && isLong(cast.type()) && isLong(cast.operand().type())) {
      return asColumn(cast.operand());
    }
    return expr instanceof Expr.ColumnRef column ? column : null;
  }

  /** Whether an expression is column 0, holding timestamps. */
  public static boolean isTime(Expr expr) {
    Expr.ColumnRef column = asColumn(expr);
    return column != null && column.index() == TIME && column.type() == ColumnType.TIMESTAMP;
  }

  private static boolean isLong(ColumnType type) {
    return type == ColumnType.LONG || type == ColumnType.TIMESTAMP;
  }

  /** A comparison with a constant on its right, if the expression can be written as one. */
  static Expr.@Nullable Compare againstConstant(Expr expr) {
    if (!(expr instanceof Expr.Compare compare)) {
      return null;
    }
    if (isConstant(compare.right())) {
      return compare;
    }
    return isConstant(compare.left())
        ? new Expr.Compare(
            compare.op().mirrored(), /* left= */ compare.right(), /* right= */ compare.left())
        : null;
  }

  /** The terms that must all be true for a filter to pass. */
  static List<Expr> conjuncts(@Nullable Expr filter) {
    List<Expr> terms = new ArrayList<>();
    if (filter instanceof Expr.And and) {
      and.terms().forEach(term -> terms.addAll(conjuncts(term)));
    } else if (filter != null) {
      terms.add(filter);
    }
    return terms;
  }
}
