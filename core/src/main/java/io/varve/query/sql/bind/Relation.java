package io.varve.query.sql.bind;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.plan.SortKey;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operators;
import io.varve.query.sql.relation.Source;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a FROM clause gives the SELECT around it.
 *
 * @param filter a condition that it must add to its own
 * @param scope its names, for expressions over the rows
 * @param order what it sorts by, unless it has an order of its own or makes other rows
 */
record Relation(Operator rows, @Nullable Expr filter, Scope scope, List<SortKey> order) {
  static Relation of(Operator rows, Scope scope) {
    return new Relation(rows, null, scope, List.of());
  }

  /** The rows that pass the filter, with some values as their columns. */
  Stage giving(List<Expr> values) {
    return Stage.projecting(rows, filter, values);
  }

  /** A stage over the scope's reachable columns. */
  Stage running(Select stage) {
    return giving(scope.reachable()).fusedWith(stage);
  }

  /** Whether a value is always a stored one of a table's column. */
  boolean isCopy(Expr value, Source.Table table, int id) {
    return Typed.bare(value) instanceof Expr.ColumnRef column
        && storedAt(column) == id
        && Operators.copiedFrom(table.name(), rows, column.index(), -1).allMatch(at -> at == id);
  }

  /** See {@link Operators#storedAt}. */
  int storedAt(Expr value) {
    return value instanceof Expr.ColumnRef column ? Operators.storedAt(rows, column.index()) : -1;
  }
}
