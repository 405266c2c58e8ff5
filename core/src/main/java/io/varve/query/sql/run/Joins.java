package io.varve.query.sql.run;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Comparisons;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Literals;
import io.varve.query.sql.expr.Lookup;
import io.varve.query.sql.expr.Positions;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.Terms;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Sets;
import io.varve.query.sql.operator.Operator.Shared;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Windowed;
import io.varve.query.sql.operator.Operators;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lowers a join. It reads the smaller side, whose rows then decide how the other is joined to it.
 */
record Joins(Executor executor) {
  /**
   * A join whose smaller side has been read, and the stage above it in the new order of columns.
   */
  private record Begun(BroadcastJoin join, Select stage) {}

  Stage lowered(Join join, Select stage) {
    if (isUnmet(stage.filter())) {
      return new Stage(
          Stage.projecting(
              Scan.of(RowBatch.of(0, List.of(Vector.of(ColumnType.LONG, new long[0])))),
              null,
              Exprs.map(join.columns(), column -> Exprs.nullOf(column.type()))),
          stage);
    }
    Begun begun = withSmallerSide(join, stage);
    return begun.join.lowered(begun.stage);
  }

  /** As where a branch of a union has a constant for the key by which another join seeks it. */
  private boolean isUnmet(@Nullable Expr filter) {
    Literals literals = executor.coercion().literals();
    return Exprs.termsOf(filter).stream()
        .filter(term -> Exprs.isConstant(term) && !Exprs.mayFail(term))
        .anyMatch(term -> literals.pin(Exprs.passes(term)).bits() == 0);
  }

  /** The guess knows nothing of filters, so the other side may fit where the smaller does not. */
  private Begun withSmallerSide(Join join, Select stage) {
    boolean left = size(join.right()) > size(join.left());
    try {
      return withSide(left, join, stage);
    } catch (VarveException first) {
      if (first.code() != ErrorCode.TOO_LARGE) {
        throw first;
      }
      try {
        return withSide(!left, join, stage);
      } catch (VarveException second) {
        throw second.code() == ErrorCode.TOO_LARGE ? first : second;
      }
    }
  }

  /** A guess, which changes no answer. What has been grouped or limited counts as small. */
  private long size(Operator side) {
    return switch (side) {
      case Scan scan -> executor.schemas().approximateRows(scan.source());
      case Stage stage when !stage.fusible() -> -1;
      case Windowed _, Sets _, Shared _ -> 0;
      default -> Operators.inputsOf(side).stream().mapToLong(this::size).max().orElse(0);
    };
  }

  private Begun withSide(boolean left, Join join, Select stage) {
    if (!left) {
      return Shortcut.orElse(
          () -> withRight(join, stage, true), () -> withRight(join, stage, false));
    }
    int split = join.split();
    int others = join.right().columns().size();
    IntUnaryOperator place = column -> column < split ? column + others : column - split;
    Join mirrored =
        new Join(
            /* left= */ join.right(),
            /* right= */ join.left(),
            join.keys().stream()
                .map(key -> new Join.Key(/* left= */ key.right(), /* right= */ key.left()))
                .toList(),
            join.condition(),
            /* keepsLeft= */ join.keepsRight(),
            /* keepsRight= */ join.keepsLeft());
    return withSide(
        false,
        (Join) Operators.mapExprs(mirrored, expr -> Exprs.renumbered(expr, place)),
        Stages.renumbered(stage, place));
  }

  /** If {@code eager}, the right side also applies the terms on it that may fail. */
  private Begun withRight(Join join, Select given, boolean eager) {
    int split = join.split();

    Predicate<Expr> runsEarly =
        term ->
            Exprs.readsOnly(term, split, Integer.MAX_VALUE)
                && (eager || !Exprs.mayFail(term))
                // A lookup would be sent along, and be a part of what these rows are cached by.
                && !Exprs.contains(term, part -> Positions.isOne(part) || Lookup.isCall(part));
    Terms on = Terms.of(join.condition(), term -> !join.keepsRight() && runsEarly.test(term));
    Terms where = Terms.of(given.filter(), term -> !join.keepsLeft() && runsEarly.test(term));
    List<Expr> early = Stream.concat(on.moved().stream(), where.moved().stream()).toList();
    Expr condition = on.left();
    Select stage = where.leftIn(given);

    List<Expr> largeKeys = new ArrayList<>();
    List<Expr> outputs = new ArrayList<>();
    for (Join.Key key : join.keys()) {
      // The larger side's key keeps its type, so that stores can seek it.
      outputs.add(new Comparisons(executor.coercion()).asKeyFor(key.right(), key.left()));
      largeKeys.add(Comparisons.operand(key.left(), outputs.getLast()));
    }
    BitSet read = Stages.columnsRead(stage);
    Stream.ofNullable(condition).map(Exprs::columnsOf).forEach(read::or);
    read.set(0, split);
    read.stream().skip(split).mapToObj(join.columns()::get).forEach(outputs::add);
    if (outputs.isEmpty()) {
      outputs.add(Exprs.of(0)); // A stage needs an output.
    }
    Select small =
        Stages.renumbered(Stages.project(Exprs.andIfAny(early), outputs), column -> column - split);
    IntUnaryOperator place = column -> read.get(0, column).cardinality();
    return new Begun(
        new BroadcastJoin(
            executor,
            join.left(),
            largeKeys,
            executor.lookup(new Stage(join.right(), small)),
            Exprs.mapIfAny(condition, all -> Exprs.renumbered(all, place)),
            join.keepsLeft(),
            join.keepsRight()),
        Stages.renumbered(stage, place));
  }
}
