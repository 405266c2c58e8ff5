package io.varve.input;

import io.varve.base.VarveException;
import io.varve.query.exec.kernel.Bindings;
import io.varve.query.exec.kernel.RowEvaluator;
import io.varve.query.function.Functions;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.TransformStep;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Typed;
import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.values.BadValue;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Protobuf may give 0 or the empty text for a field that was never set. Taken as a part of a unique
 * table's id, that would make distinct events repeats of each other. It belongs to one thread.
 */
final class UnsentIds {
  /** What the conditions of one CASE may keep of earlier rows' strings. */
  private static final int KEPT_BYTES = 16 << 10;

  private final TableSchema table;
  private final RowBatchBuilder row;
  private final int[] ids;
  private final Map<Integer, TransformStep> derived = new HashMap<>();
  private final IdentityHashMap<Expr.Case, RowEvaluator> choosers = new IdentityHashMap<>();
  private final TransformInputs inputs;
  private final BitSet unsent = new BitSet();
  private final BitSet choices = new BitSet();

  UnsentIds(TableSchema table, RowBatchBuilder row) {
    this.table = table;
    this.row = row;
    inputs = new TransformInputs(table);
    SqlPlanner.planTransform(table).forEach(step -> derived.put(step.column(), step));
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
    TransformStep step = derived.get(column);
    return step == null ? unsent.get(column) : isUnsent(step.expr(), step.params());
  }

  private boolean isUnsent(Expr expr, Params params) {
    return switch (Typed.bare(expr)) {
      case Expr.ColumnRef(int column, _) -> isUnsent(column);
      case Expr.Coalesce(List<Expr> options, _) -> isFirstUnsent(options, params);
      case Expr.Case branches -> isChosenUnsent(branches, params);
      case Expr other -> other.children().stream().anyMatch(part -> isUnsent(part, params));
    };
  }

  /** A constant after a field says that it need not be sent. */
  private boolean isFirstUnsent(List<Expr> options, Params params) {
    if (Exprs.isConstant(options.getLast())) {
      return false;
    }
    for (Expr option : options) {
      int column = Exprs.columnOf(option);
      // An unsent field is not null, so it is taken. An expression of it, such as NULLIF, may be.
      if (column < 0 ? !isUnsent(option, params) : row.isPut(column)) {
        return column >= 0 && isUnsent(column);
      }
    }
    return true;
  }

  /** Each branch may be for the events that lack the others' fields. */
  private boolean isChosenUnsent(Expr.Case branches, Params params) {
    RowEvaluator chooser = choosers.computeIfAbsent(branches, _ -> chooserOf(branches, params));
    int chosen;
    try {
      chosen = chooser.evaluate(row) ? (int) chooser.value() : -1;
    } catch (VarveException _) {
      return false; // The row's own expression did not fail, and so did not reach this one.
    } finally {
      if (chooser.isBloated()) {
        choosers.remove(branches);
      }
    }
    Expr result = chosen < 0 ? branches.otherwise() : branches.results().get(chosen);
    return Exprs.isConstant(result)
        ? branches.conditions().stream().allMatch(condition -> isUnsent(condition, params))
        : isUnsent(result, params);
  }

  /** It gives the index of the first condition that holds, or null. */
  private RowEvaluator chooserOf(Expr.Case branches, Params params) {
    Expr index =
        new Expr.Case(
            branches.conditions(),
            IntStream.range(0, branches.conditions().size()).mapToObj(Exprs::of).toList(),
            Exprs.nullOf(ColumnType.LONG),
            ColumnType.LONG);
    return new RowEvaluator(
        index,
        new Bindings(params, Functions.LIBRARY),
        Exprs.columnsOf(index).stream().toArray(),
        row.types().size(),
        KEPT_BYTES);
  }
}
