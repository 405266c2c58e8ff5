package io.varve.query.sql.relation;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.rows.HashJoin;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Labels;
import io.varve.query.sql.expr.PartialAggregates;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.relation.BoundQuery.Relation;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A join that is no lookup, because keys repeat or the smaller side must be kept whole. The router
 * does it. If the stage above groups, stores first group the larger side by what the join needs.
 *
 * <p>Its columns are the larger side's, and then the smaller side's.
 *
 * @param keys of the larger side, over its own input
 * @param small the smaller side's keys, and then its columns
 * @param condition what a match must meet besides equal keys, over this source's columns
 */
public record JoinSource(
    Relation large,
    List<Expr> keys,
    RowBatch small,
    @Nullable Expr condition,
    boolean keepsLarge,
    boolean keepsSmall)
    implements DerivedSource {

  @Override
  public Step resolve(Select whole, Evaluation evaluation) {
    Map<Boolean, List<Expr>> terms =
        Stream.ofNullable(whole.filter())
            .flatMap(filter -> Exprs.conjuncts(filter).stream())
            .collect(Collectors.partitioningBy(term -> !keepsSmall && readsOnlyLarge(term)));
    Expr early = Exprs.andIfAny(terms.getOrDefault(true, List.of()));
    Select stage = Stages.withFilter(whole, Exprs.andIfAny(terms.getOrDefault(false, List.of())));
    PartialAggregates split = PartialAggregates.of(stage);
    boolean groupsFirst = split != null && split.partials().stream().allMatch(this::runsBeforeJoin);

    // Never empty, since without a key no rows would still make one group.
    List<Expr> pieces = new ArrayList<>(List.of(Exprs.of(0)));
    Stream.ofNullable(condition).forEach(expr -> collect(expr, pieces));
    Select _ =
        Stages.mapInput(
            groupsFirst ? Stages.group(stage.filter(), stage.groupBy(), List.of()) : stage,
            expr -> collect(expr, pieces));
    List<Aggregate> partials = groupsFirst && split != null ? split.partials() : List.of();
    RowBatch rows = evaluation.rows(largeSide(early, pieces, groupsFirst ? partials : null));

    int largeWidth = rows.width() - keys.size();
    UnaryOperator<Expr> restate = expr -> restated(expr, pieces, largeWidth);
    RowBatch joined =
        new HashJoin(rows, small, keys.size(), keepsLarge, keepsSmall, evaluation.limits())
            .run(
                condition == null
                    ? null
                    : pairs ->
                        evaluation.rows(
                            Step.over(
                                    pairs, Stages.project(null, List.of(restate.apply(condition))))
                                .query()));
    return Step.over(
        joined,
        groupsFirst && split != null
            ? split.merging(
                Exprs.mapIfAny(stage.filter(), restate),
                Exprs.map(stage.groupBy(), restate),
                partial -> orUnmatched(partial, split.after(pieces.size()).apply(partial)))
            : Stages.mapInput(stage, restate));
  }

  /** Its keys, the pieces, and then the aggregates if it is grouped. */
  private BoundQuery largeSide(
      @Nullable Expr filter, List<Expr> pieces, @Nullable List<Aggregate> partials) {
    Select own =
        large.over(
            partials == null
                ? Stages.project(filter, pieces)
                : new Select(
                    filter, pieces, partials, null, List.of(), List.of(), 0, Select.NO_LIMIT));
    List<Expr> columns = new ArrayList<>(keys);
    columns.addAll(own.grouped() ? own.groupBy() : own.outputs());
    return new Step(
            large,
            partials == null
                ? Stages.project(own.filter(), columns)
                : Stages.group(own.filter(), columns, own.aggregates()))
        .query();
  }

  private int largeColumns() {
    return large.scope().reachable().size();
  }

  private boolean readsOnlyLarge(Expr expr) {
    return Exprs.columnsOf(expr).length() <= largeColumns();
  }

  /** A row that has no match in the larger side must add nothing to it, unless it counts rows. */
  private boolean runsBeforeJoin(Aggregate partial) {
    Expr argument = partial.argument();
    Expr filter = partial.filter();
    boolean plain =
        filter == null && (argument == null || Labels.bare(argument) instanceof Expr.ColumnRef);
    return (plain || !keepsSmall)
        && Stream.of(argument, filter).filter(Objects::nonNull).allMatch(this::readsOnlyLarge);
  }

  private Expr orUnmatched(Aggregate partial, Expr column) {
    return partial.argument() == null && keepsSmall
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
        && readsOnlyLarge(expr)
        && (nullForNulls || !keepsSmall)
        && !Labels.isLabelled(expr);
  }

  private Expr collect(Expr expr, List<Expr> pieces) {
    if (!isPiece(expr)) {
      expr.children().forEach(child -> collect(child, pieces));
    } else if (!pieces.contains(expr)) {
      pieces.add(expr);
    }
    return expr;
  }

  /** An expression over this source's columns, as one over the joined rows. */
  private Expr restated(Expr expr, List<Expr> pieces, int largeWidth) {
    if (isPiece(expr)) {
      return new Expr.ColumnRef(pieces.indexOf(expr), expr.type());
    }
    return expr instanceof Expr.ColumnRef(int column, ColumnType type)
        ? new Expr.ColumnRef(column - largeColumns() + largeWidth, type)
        : Exprs.mapChildren(expr, child -> restated(child, pieces, largeWidth));
  }
}
