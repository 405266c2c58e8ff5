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
import java.util.Objects;
import java.util.stream.Stream;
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
    // In an inner join, WHERE says what a match must meet as ON does.
    List<Expr> terms =
        Stream.of(condition, keepsLarge || keepsSmall ? null : stage.filter())
            .filter(Objects::nonNull)
            .flatMap(all -> Exprs.conjuncts(all).stream())
            .toList();
    JoinSource join = RangeKey.added(withEqualKeys(terms, evaluation), terms, evaluation);
    LayeredJoin layers = keepsSmall ? null : LayeredJoin.of(join, 1);
    return layers != null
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

  private JoinSource withEqualKeys(List<Expr> terms, Evaluation evaluation) {
    List<Expr.Compare> equalities =
        terms.stream()
            .flatMap(term -> Stream.ofNullable(largeAgainstSmall(term)))
            .filter(compare -> compare.op() == Expr.Compare.Op.EQ)
            .toList();
    if (equalities.isEmpty()) {
      return this;
    }
    List<Expr> largeKeys = new ArrayList<>(keys);
    equalities.forEach(equal -> largeKeys.add(overLargesInput(equal.left())));
    return with(
        largeKeys,
        smallWithKeys(equalities.stream().map(Expr.Compare::right).toList(), evaluation));
  }

  JoinSource with(List<Expr> otherKeys, RowBatch otherSmall) {
    return new JoinSource(large, otherKeys, otherSmall, condition, keepsLarge, keepsSmall);
  }

  /** The smaller side, with expressions over this source's columns after its keys. */
  RowBatch smallWithKeys(List<Expr> more, Evaluation evaluation) {
    List<Expr> columns = new ArrayList<>();
    small.types().forEach(type -> columns.add(new Expr.ColumnRef(columns.size(), type)));
    List<Expr> read = new ArrayList<>(columns);
    read.addAll(
        keys.size(),
        Exprs.map(
            more,
            key ->
                Exprs.substitute(
                    key, column -> columns.get(column - largeColumns() + keys.size()))));
    return evaluation.rows(Step.over(small, Stages.project(null, read)).query());
  }

  Expr overLargesInput(Expr expr) {
    return new ExprSize().checked(Exprs.substitute(expr, large.scope().reachable()::get));
  }

  /** A term as a comparison of the larger side with the smaller, if it is one and cannot fail. */
  Expr.@Nullable Compare largeAgainstSmall(Expr term) {
    if (!(term instanceof Expr.Compare given) || Exprs.mayFail(term)) {
      return null;
    }
    Expr.Compare compare =
        readsOnlyLarge(given.left())
            ? given
            : new Expr.Compare(
                given.op().mirrored(), /* left= */ given.right(), /* right= */ given.left());
    boolean divided =
        !Exprs.isConstant(compare.left())
            && readsOnlyLarge(compare.left())
            && Exprs.columnsOf(compare.right()).nextSetBit(0) >= largeColumns();
    return divided ? compare : null;
  }

  int largeColumns() {
    return large.scope().reachable().size();
  }

  boolean readsOnlyLarge(Expr expr) {
    return Exprs.columnsOf(expr).length() <= largeColumns();
  }
}
