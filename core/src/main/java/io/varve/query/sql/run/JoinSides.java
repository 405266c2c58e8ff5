package io.varve.query.sql.run;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.rows.HashJoin;
import io.varve.query.rows.Match;
import io.varve.query.sql.expr.Comparisons;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Positions;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.Terms;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.operator.Operator.Stage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A join in the form that a {@link HashJoin} takes. Each side gives its keys, any value that ASOF
 * compares, and the columns that are read of it.
 *
 * @param condition over the joined rows, as the {@code stage} is
 */
record JoinSides(
    HashJoin.Shape shape, Stage left, Stage right, @Nullable Expr condition, Select stage) {
  /** If {@code eager}, each side also applies those terms on it that may fail. */
  static JoinSides of(Executor executor, Join join, Select given, boolean eager) {
    int split = join.split();
    boolean nearest = join.match() == Match.NEAREST;
    Predicate<Expr> moves = term -> eager && !join.keepsRight() && !Positions.areIn(term);
    Terms where = Terms.of(given.filter(), moves.and(term -> Exprs.readsOnly(term, 0, split)));
    Terms on =
        Terms.of(
            nearest ? null : join.condition(),
            moves.and(term -> Exprs.readsOnly(term, split, Integer.MAX_VALUE)));
    List<Expr> lefts = new ArrayList<>();
    List<Expr> rights = new ArrayList<>();
    for (Join.Key key : join.keys()) {
      rights.add(new Comparisons(executor.coercion()).asKeyFor(key.right(), key.left()));
      lefts.add(Comparisons.operand(key.left(), rights.getLast()));
    }
    if (nearest) {
      lefts.add(join.inequality().left());
      rights.add(join.inequality().right());
    }
    BitSet read = Stages.columnsRead(where.leftIn(given));
    Stream.ofNullable(on.left()).map(Exprs::columnsOf).forEach(read::or);
    List<Expr> columns = join.columns();
    int keys = join.keys().size();
    int[] places = new int[columns.size()];
    read.stream()
        .filter(column -> column < split)
        .forEach(column -> places[column] = added(columns.get(column), lefts, keys));
    padded(lefts, keys);
    read.stream()
        .filter(column -> column >= split)
        .forEach(column ->
            places[column] = lefts.size() - keys + added(columns.get(column), rights, keys));
    if (rights.isEmpty()) {
      padded(rights, keys);
    }
    IntUnaryOperator place = column -> places[column];
    return new JoinSides(
        new HashJoin.Shape(
            lefts.stream().map(Expr::type).toList(),
            rights.stream().map(Expr::type).toList(),
            keys,
            join.match(),
            nearest ? join.inequality().op() : Expr.Compare.Op.EQ,
            join.keepsLeft(),
            join.keepsRight(),
            true),
        Stage.projecting(join.left(), Exprs.andIfAny(where.moved()), lefts),
        new Stage(
            join.right(),
            Stages.renumbered(
                Stages.project(Exprs.andIfAny(on.moved()), rights), column -> column - split)),
        Exprs.mapIfAny(on.left(), all -> Exprs.renumbered(all, place)),
        Stages.renumbered(where.leftIn(given), place));
  }

  /** The place of a column among those after a side's keys. */
  private static int added(Expr column, List<Expr> outputs, int keys) {
    Expr bare = Typed.bare(column);
    if (outputs.lastIndexOf(bare) < keys) {
      outputs.add(bare);
    }
    return outputs.lastIndexOf(bare) - keys;
  }

  /** Rows need a column. */
  private static void padded(List<Expr> outputs, int keys) {
    if (outputs.size() == keys) {
      outputs.add(Exprs.of(0));
    }
  }

  /** The keys of a side, as it computes them. */
  List<Expr> keysOf(Stage side) {
    return Exprs.map(side.select().outputs().subList(0, shape.keys()), Typed::bare);
  }
}
