package io.varve.query.sql.bind;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Labels;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys and aggregates of one SELECT.
 *
 * <p>Its clauses are first bound over the input, with aggregate i standing as column -1 - i. Once
 * the keys are known, {@link #regroup} turns them into expressions over a group's row.
 */
final class Grouping {
  private final Scope input;
  private final List<Expr> keys = new ArrayList<>();
  private final Map<Expr, Integer> keyIndexes = new HashMap<>();
  private final List<Aggregate> aggregates = new ArrayList<>();

  private boolean asksForSets;

  Grouping(Scope input) {
    this.input = input;
  }

  Expr add(Aggregate aggregate) {
    if (!aggregates.contains(aggregate)) {
      aggregates.add(aggregate);
    }
    return new Expr.ColumnRef(-1 - aggregates.indexOf(aggregate), aggregate.type());
  }

  /** TIMESTAMP_TO_MILLIS is taken off a key, so that a projection can match the floor inside. */
  int addKey(Expr expr) {
    if (aggregates(expr) || Windowing.isIn(expr)) {
      throw SqlErrors.invalid("GROUP BY cannot hold an aggregate or a window function");
    }
    Expr key = Exprs.withoutRelabelling(Labels.bare(expr));
    if (keyIndexes.putIfAbsent(key, keys.size()) == null) {
      keys.add(key);
    }
    return keys.indexOf(key);
  }

  /** A call of GROUPING, which makes the query a grouped one. */
  Expr grouping(List<Expr> arguments) {
    asksForSets = true;
    return new Expr.Call(
        GroupingSets.GROUPING,
        Exprs.map(arguments, key -> Exprs.withoutRelabelling(Labels.bare(key))),
        ColumnType.LONG);
  }

  boolean asksForSets() {
    return asksForSets;
  }

  boolean hasKey(Expr expr) {
    return keyIndexes.containsKey(Exprs.withoutRelabelling(Labels.bare(expr)));
  }

  static boolean aggregates(Expr expr) {
    return Exprs.contains(expr, part -> part instanceof Expr.ColumnRef ref && ref.index() < 0);
  }

  boolean isEmpty() {
    return keys.isEmpty() && aggregates.isEmpty();
  }

  List<Expr> keys() {
    return List.copyOf(keys);
  }

  List<Aggregate> aggregates() {
    return List.copyOf(aggregates);
  }

  /** {@code problem} ends the message about a column that is neither a key nor aggregated. */
  Expr regroup(Expr expr, String problem) {
    if (Exprs.isConstant(expr) || Windowing.isWindow(expr)) {
      return expr;
    }
    Integer key = keyIndexes.get(expr);
    if (key != null) {
      return new Expr.ColumnRef(key, expr.type());
    }
    if (!(expr instanceof Expr.ColumnRef column)) {
      return Exprs.mapChildren(expr, child -> regroup(child, problem));
    }
    if (column.index() < 0) {
      return new Expr.ColumnRef(keys.size() - 1 - column.index(), column.type());
    }
    int named = Exprs.map(input.exprs(), Labels::bare).indexOf(column);
    throw SqlErrors.invalid(
        (named < 0 ? "An expression" : "Column " + input.names().get(named)) + problem);
  }
}
