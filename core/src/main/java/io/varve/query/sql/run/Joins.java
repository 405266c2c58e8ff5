package io.varve.query.sql.run;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.rows.Match;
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
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lowers a join. It reads the smaller side, whose rows then decide how the other is joined to it.
 */
record Joins(Executor executor) {
  Stage lowered(Join join, Select stage) {
    if (isUnmet(stage.filter())) {
      return new Stage(
          Stage.projecting(
              Scan.of(RowBatch.of(0, List.of(Vector.of(ColumnType.LONG, new long[0])))),
              null,
              Exprs.map(join.columns(), column -> Exprs.nullOf(column.type()))),
          stage);
    }
    // The guess knows nothing of filters, so the other side may fit where the smaller does not.
    int order = Long.compare(size(join.right()), size(join.left()));
    boolean single = join.match() != Match.ALL;
    boolean left = order > 0 || (order == 0 && single);
    Supplier<Stage> guessed = () -> withSide(left, join, stage).get();
    Supplier<Stage> other = () -> withSide(!left, join, stage).get();
    LargeJoin large = new LargeJoin(executor, join, stage);
    if (!large.runsWhole()) {
      // Counting costs far less than an attempt that fails.
      return Shortcut.ifTooLarge(
          guessed,
          () ->
              large.isFew(left ? join.right() : join.left())
                  ? Shortcut.ifTooLarge(other, large::inShares)
                  : Shortcut.ifTooLarge(large::inShares, other));
    }
    // Only lookups do better than such a runner, which holds whichever side turns out to fit.
    return left && single ? large.whole() : Shortcut.ifTooLarge(guessed, large::whole);
  }

  /** For a left side that must not be read. */
  Stage withSmallRight(Join join, Select stage) {
    return withSide(false, join, stage).get();
  }

  /** As where a branch of a union has a constant for the key by which another join seeks it. */
  private boolean isUnmet(@Nullable Expr filter) {
    Literals literals = executor.coercion().literals();
    return Exprs.termsOf(filter).stream()
        .filter(term -> Exprs.isConstant(term) && !Exprs.mayFail(term))
        .anyMatch(term -> literals.pin(Exprs.passes(term)).bits() == 0);
  }

  /** A guess, which changes no answer. What has been grouped or limited counts as small. */
  private long size(Operator side) {
    Long known = executor.knownCount(side);
    return known != null
        ? known
        : switch (side) {
          case Scan scan -> executor.schemas().approximateRows(scan.source());
          case Stage stage when !stage.fusible() -> -1;
          case Windowed _, Sets _, Shared _ -> 0;
          default -> Operators.inputsOf(side).stream().mapToLong(this::size).max().orElse(0);
        };
  }

  /** Reads a side, and gives the rest of the work. */
  private Supplier<Stage> withSide(boolean left, Join join, Select stage) {
    if (join.match() != Match.ALL) {
      // Whether a side is small enough shows only as it is joined.
      Function<Boolean, Stage> lower =
          eager ->
              left
                  ? new SmallLeftJoin(executor, JoinSides.of(executor, join, stage, eager))
                      .lowered()
                  : withRight(join, stage, eager).get();
      Stage lowered = Shortcut.orElse(() -> lower.apply(true), () -> lower.apply(false));
      return () -> lowered;
    }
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
  private Supplier<Stage> withRight(Join join, Select given, boolean eager) {
    int split = join.split();

    Predicate<Expr> runsEarly =
        term ->
            Exprs.readsOnly(term, split, Integer.MAX_VALUE)
                && (eager || !Exprs.mayFail(term))
                // A lookup would be sent along, and be a part of what these rows are cached by.
                && !Exprs.contains(term, part -> Positions.isOne(part) || Lookup.isCall(part));
    Terms on = Terms.of(join.condition(), term -> !join.keepsRight() && runsEarly.test(term));
    Terms where =
        Terms.of(
            given.filter(),
            term -> join.match() == Match.ALL && !join.keepsLeft() && runsEarly.test(term));
    List<Expr> early = Stream.concat(on.moved().stream(), where.moved().stream()).toList();
    Expr.Compare order = join.match() == Match.NEAREST ? join.inequality() : null;
    Expr condition = order == null ? on.left() : null;
    Select stage = where.leftIn(given);

    List<Expr> largeKeys = new ArrayList<>();
    List<Expr> outputs = new ArrayList<>();
    for (Join.Key key : join.keys()) {
      // The larger side's key keeps its type, so that stores can seek it.
      outputs.add(new Comparisons(executor.coercion()).asKeyFor(key.right(), key.left()));
      largeKeys.add(Comparisons.operand(key.left(), outputs.getLast()));
    }
    if (order != null) {
      outputs.add(order.right());
    }
    BitSet read = Stages.columnsRead(stage);
    Stream.ofNullable(condition).map(Exprs::columnsOf).forEach(read::or);
    read.set(0, split);
    read.stream().skip(split).mapToObj(join.columns()::get).forEach(outputs::add);
    if (outputs.isEmpty()) {
      outputs.add(Exprs.of(0)); // A stage needs an output.
    }
    Expr filter = Exprs.andIfAny(early);
    Select small =
        Stages.renumbered(
            join.match() == Match.ANY
                ? Stages.group(filter, outputs, List.of())
                : Stages.project(filter, outputs),
            column -> column - split);
    IntUnaryOperator place = column -> read.get(0, column).cardinality();
    RowBatch rows = executor.lookup(new Stage(join.right(), small));
    NearestKey nearest = order == null ? null : NearestKey.of(rows, largeKeys, order);
    BroadcastJoin broadcast =
        new BroadcastJoin(
            executor,
            join.left(),
            nearest == null ? largeKeys : nearest.keys(),
            nearest == null ? rows : nearest.rows(),
            Exprs.mapIfAny(condition, all -> Exprs.renumbered(all, place)),
            join.keepsLeft(),
            join.keepsRight(),
            join.match() == Match.ANY ? Match.ANY : Match.ALL);
    return () -> broadcast.lowered(Stages.renumbered(stage, place));
  }
}
