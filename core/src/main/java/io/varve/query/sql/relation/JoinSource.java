package io.varve.query.sql.relation;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.parse.ExprSize;
import io.varve.query.sql.relation.BoundQuery.Relation;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A join that is no lookup by its ON alone, because keys repeat or the smaller side must be kept
 * whole.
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
  public Step resolve(Select stage, Evaluation evaluation) {
    JoinSource join = withKeysOf(stage.filter(), evaluation);
    LayeredJoin layers = LayeredJoin.of(join, 1);
    return layers != null && !keepsSmall
        ? layers.resolve(stage, evaluation)
        : Shortcut.orElse(
            () -> join.run(stage, true, evaluation), () -> join.run(stage, false, evaluation));
  }

  /** On the router, which takes one scan, unless the rows are too many for it. */
  private Step run(Select stage, boolean eager, Evaluation evaluation) {
    try {
      return new RouterJoin(this, eager).resolve(stage, evaluation);
    } catch (VarveException failure) {
      LayeredJoin layers =
          failure.code() == ErrorCode.TOO_LARGE
              ? LayeredJoin.of(this, LayeredJoin.MAX_LAYERS)
              : null;
      if (layers == null) {
        throw failure;
      }
      return layers.resolve(stage, evaluation);
    }
  }

  /** In an inner join, an equality of the two sides in WHERE is a key as one in ON is. */
  private JoinSource withKeysOf(@Nullable Expr filter, Evaluation evaluation) {
    if (filter == null || keepsLarge || keepsSmall) {
      return this;
    }
    List<Expr> columns = new ArrayList<>();
    small.types().forEach(type -> columns.add(new Expr.ColumnRef(columns.size(), type)));
    List<Expr> largeKeys = new ArrayList<>(keys);
    List<Expr> read = new ArrayList<>(columns);
    for (Expr term : Exprs.conjuncts(filter)) {
      List<Expr> sides = sidesOf(term);
      if (!sides.isEmpty()) {
        read.add(
            largeKeys.size(),
            Exprs.substitute(
                sides.getLast(), column -> columns.get(column - largeColumns() + keys.size())));
        largeKeys.add(Exprs.substitute(sides.getFirst(), large.scope().reachable()::get));
      }
    }
    if (largeKeys.size() == keys.size()) {
      return this;
    }
    largeKeys.forEach(new ExprSize()::checked);
    RowBatch rows = evaluation.rows(Step.over(small, Stages.project(null, read)).query());
    return new JoinSource(large, largeKeys, rows, condition, false, false);
  }

  /** The larger side's and the smaller side's part of an equality that can be a key, or none. */
  private List<Expr> sidesOf(Expr term) {
    if (!(term instanceof Expr.Compare equal)
        || equal.op() != Expr.Compare.Op.EQ
        || Exprs.mayFail(term)) {
      return List.of();
    }
    List<Expr> sides = readsOnlyLarge(equal.left()) ? term.children() : term.children().reversed();
    boolean divided =
        !Exprs.isConstant(sides.getFirst())
            && readsOnlyLarge(sides.getFirst())
            && Exprs.columnsOf(sides.getLast()).nextSetBit(0) >= largeColumns();
    return divided ? sides : List.of();
  }

  int largeColumns() {
    return large.scope().reachable().size();
  }

  boolean readsOnlyLarge(Expr expr) {
    return Exprs.columnsOf(expr).length() <= largeColumns();
  }
}
