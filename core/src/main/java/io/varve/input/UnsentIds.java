package io.varve.input;

import io.varve.query.plan.Expr;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Typed;
import io.varve.schema.TableSchema;
import io.varve.values.BadValue;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Protobuf may give 0 or the empty text for a field that was never set. Taken as a part of a unique
 * table's id, that would make distinct events repeats of each other. It belongs to one thread.
 */
final class UnsentIds {
  private final TableSchema table;
  private final IntPredicate hasValue;
  private final int[] ids;
  private final Map<Integer, Expr> derived = new HashMap<>();
  private final TransformInputs inputs;
  private final BitSet unsent = new BitSet();
  private final BitSet choices = new BitSet();

  /** {@code hasValue} says whether a column of the current row is other than null. */
  UnsentIds(TableSchema table, IntPredicate hasValue) {
    this.table = table;
    this.hasValue = hasValue;
    inputs = new TransformInputs(table);
    SqlPlanner.planTransform(table).forEach(step -> derived.put(step.column(), step.expr()));
    ids =
        IntStream.range(1, table.columns().size())
            .filter(column -> table.unique().contains(table.columns().get(column).name()))
            .toArray();
  }

  void startRow() {
    unsent.clear();
    choices.clear();
  }

  void noteUnsent(int column) {
    unsent.set(column);
  }

  /** An enum's or a boolean's zero is as usual as its other values, and none of them is an id. */
  void noteChoice(int column) {
    choices.set(column);
  }

  void check() {
    unsent.andNot(choices);
    for (int id : ids) {
      if (inputs.of(id).intersects(unsent) && isUnsent(id)) {
        throw new BadValue(
                "its Protobuf field is unset, 0 or empty, so it may not tell this event from others. If such ids are meant, make the field optional and set it, or read it into an unstored column and give this one an expr like COALESCE(that, 0)")
            .inColumn(table.columns().get(id).name());
      }
    }
  }

  private boolean isUnsent(int column) {
    Expr expr = derived.get(column);
    return expr == null ? unsent.get(column) : isUnsent(expr);
  }

  private boolean isUnsent(Expr expr) {
    return switch (Typed.bare(expr)) {
      case Expr.ColumnRef(int column, _) -> isUnsent(column);
      case Expr.Coalesce(List<Expr> options, _) -> isUnsent(options);
      case Expr.Case branches -> readsNothingSent(branches);
      case Expr other -> other.children().stream().anyMatch(this::isUnsent);
    };
  }

  /** A constant after a field says that it need not be sent. */
  private boolean isUnsent(List<Expr> options) {
    if (Exprs.isConstant(options.getLast())) {
      return false;
    }
    for (Expr option : options) {
      int column = Exprs.columnOf(option);
      // An unsent field is not null, so it is taken. An expression of it, such as NULLIF, may be.
      if (column < 0 ? !isUnsent(option) : hasValue.test(column)) {
        return column >= 0 && isUnsent(column);
      }
    }
    return true;
  }

  /** Each branch may be for the events that lack the others' fields. */
  private boolean readsNothingSent(Expr.Case branches) {
    BitSet read = new BitSet();
    Exprs.columnsOf(branches).stream().forEach(column -> read.or(inputs.of(column)));
    return read.intersects(unsent)
        && read.stream()
            .allMatch(field -> unsent.get(field) || choices.get(field) || !hasValue.test(field));
  }
}
