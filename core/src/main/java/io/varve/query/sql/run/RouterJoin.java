package io.varve.query.sql.run;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.rows.HashJoin;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Lookup;
import io.varve.query.sql.expr.PartialAggregates;
import io.varve.query.sql.expr.Positions;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.Terms;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins in memory, on the router or on the worker of a job.
 *
 * @param eager whether stores compute all that they can, and group by it if the stage above groups.
 *     That may raise errors in rows that the join then drops.
 */
record RouterJoin(BroadcastJoin join, boolean eager) {
  Stage lowered(Select stage) {
    if (Positions.of(stage).isEmpty()) {
      return joined(stage);
    }
    // The join splits a stage as if each expression had one value in a row, so it comes first.
    BitSet read = Stages.columnsRead(stage);
    List<Expr> columns =
        join.row(column ->
            new Expr.ColumnRef(
                join.largeColumns() + column, join.small().type(join.keys().size() + column)));
    List<Expr> outputs = new ArrayList<>(read.stream().mapToObj(columns::get).toList());
    outputs.add(Exprs.of(0)); // A stage needs an output.
    List<Expr> terms =
        Exprs.termsOf(stage.filter()).stream()
            .filter(term -> !Positions.areIn(term) && !Exprs.mayFail(term))
            .toList();
    return new Stage(
        joined(Stages.project(Exprs.andIfAny(terms), outputs)),
        Stages.renumbered(stage, column -> read.get(0, column).cardinality()));
  }

  private Stage joined(Select whole) {
    Executor executor = join.executor();
    Expr condition = join.condition();
    Terms terms = Terms.of(whole.filter(), term -> !join.keepsSmall() && runsEarly(term));
    Expr early = Exprs.andIfAny(Stream.concat(terms.moved().stream(), matching()).toList());
    Select stage = terms.leftIn(whole);
    PartialAggregates split = PartialAggregates.of(stage);
    boolean groupsFirst =
        eager && split != null && split.partials().stream().allMatch(this::runsBeforeJoin);

    // Never empty, since without a key no rows would still make one group.
    List<Expr> pieces = new ArrayList<>(List.of(Exprs.of(0)));
    Stream.ofNullable(condition).forEach(expr -> collect(expr, pieces));
    Select _ =
        Stages.mapInput(
            groupsFirst ? Stages.group(stage.filter(), stage.groupBy(), List.of()) : stage,
            expr -> collect(expr, pieces));
    List<Aggregate> partials = groupsFirst && split != null ? split.partials() : List.of();
    RowBatch rows = executor.rows(largeSide(early, pieces, groupsFirst ? partials : null));

    int largeWidth = rows.width() - join.keys().size();
    UnaryOperator<Expr> restate = expr -> restated(expr, pieces, largeWidth);
    RowBatch joined =
        executor.joined(
            new HashJoin.Shape(
                rows.types(),
                join.small().types(),
                join.keys().size(),
                join.match(),
                Expr.Compare.Op.EQ,
                join.keepsLarge(),
                join.keepsSmall(),
                true),
            rows,
            join.small(),
            Exprs.mapIfAny(condition, restate));
    return groupsFirst && split != null
        ? executor.merged(
            joined,
            split.merging(
                Exprs.mapIfAny(stage.filter(), restate),
                Exprs.map(stage.groupBy(), restate),
                partial -> orUnmatched(partial, split.after(pieces.size()).apply(partial))))
        : new Stage(Scan.of(joined), Stages.mapInput(stage, restate));
  }

  /** A smaller side with many keys suggests a larger one with far more, most of them unmatched. */
  private Stream<Expr> matching() {
    if (join.keepsLarge() || join.keys().isEmpty() || join.small().rows() <= Lookup.MAX_LISTED) {
      return Stream.empty();
    }
    Lookup lookup = join.executor().matching(join.small(), join.keys());
    return lookup.keysArePortable() ? Stream.of(lookup.matches()) : Stream.empty();
  }

  /** Its keys, the pieces, and then the aggregates if it is grouped. */
  private Stage largeSide(
      @Nullable Expr filter, List<Expr> pieces, @Nullable List<Aggregate> partials) {
    List<Expr> columns = new ArrayList<>(join.keys());
    columns.addAll(pieces);
    return new Stage(
        join.large(),
        partials == null
            ? Stages.project(filter, columns)
            : Stages.group(filter, columns, partials));
  }

  private boolean runsEarly(Expr expr) {
    return Exprs.columnsOf(expr).length() <= join.largeColumns() && (eager || !Exprs.mayFail(expr));
  }

  /** A row that has no match in the larger side must add nothing to it, unless it counts rows. */
  private boolean runsBeforeJoin(Aggregate partial) {
    Expr argument = partial.argument();
    Expr filter = partial.filter();
    boolean plain =
        filter == null && (argument == null || Typed.bare(argument) instanceof Expr.ColumnRef);
    return (plain || !join.keepsSmall())
        && Stream.of(argument, filter).filter(Objects::nonNull).allMatch(this::runsEarly);
  }

  private Expr orUnmatched(Aggregate partial, Expr column) {
    return partial.argument() == null && join.keepsSmall()
        ? new Expr.Coalesce(List.of(column, Exprs.of(1)), ColumnType.LONG)
        : column;
  }

  /**
   * Whether the larger side computes this part. If rows may lack that side, it must be null for
   * them.
   */
  private boolean isPiece(Expr expr) {
    boolean nullForNulls =
        (expr instanceof Expr.TimeFloor floor ? floor.time() : expr) instanceof Expr.ColumnRef;
    return !Exprs.isConstant(expr)
        && runsEarly(expr)
        && (nullForNulls || !join.keepsSmall())
        && !(expr instanceof Typed);
  }

  private Expr collect(Expr expr, List<Expr> pieces) {
    if (!isPiece(expr)) {
      expr.children().forEach(child -> collect(child, pieces));
    } else if (!pieces.contains(expr)) {
      pieces.add(expr);
    }
    return expr;
  }

  /** An expression over the join's columns, as one over the joined rows. */
  private Expr restated(Expr expr, List<Expr> pieces, int largeWidth) {
    if (isPiece(expr)) {
      return new Expr.ColumnRef(pieces.indexOf(expr), expr.type());
    }
    return expr instanceof Expr.ColumnRef(int column, ColumnType type)
        ? new Expr.ColumnRef(column - join.largeColumns() + largeWidth, type)
        : Exprs.mapChildren(expr, child -> restated(child, pieces, largeWidth));
  }
}
