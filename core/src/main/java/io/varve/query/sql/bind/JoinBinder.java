package io.varve.query.sql.bind;

import io.varve.query.plan.Expr;
import io.varve.query.rows.Match;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.parse.Respelled;
import io.varve.query.sql.parse.SqlErrors;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlAsofJoin;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;

/** Binds one JOIN. Which side is the smaller is left to whoever runs it. */
final class JoinBinder {
  private static final Set<JoinType> TYPES =
      EnumSet.of(
          JoinType.INNER,
          JoinType.LEFT,
          JoinType.RIGHT,
          JoinType.FULL,
          JoinType.CROSS,
          JoinType.COMMA);

  private final QueryBinder queries;
  private final Coercion coercion;
  private final SqlJoin join;
  private final JoinSide left;
  private final JoinSide right;
  private final boolean asof;

  JoinBinder(QueryBinder queries, SqlJoin join, Relation left, Relation right) {
    this.queries = queries;
    this.coercion = queries.binding().coercion();
    this.join = join;
    JoinType type = join.getJoinType();
    if (join instanceof SqlAsofJoin) {
      throw SqlErrors.invalid(
          "Write the comparison of an ASOF JOIN in ON, without MATCH_CONDITION");
    }
    asof = Respelled.isAsof(join);
    if (asof ? type != JoinType.INNER && type != JoinType.LEFT : !TYPES.contains(type)) {
      throw SqlErrors.unsupported((asof ? "ASOF " : "") + type.name() + " JOIN");
    }
    this.left = JoinSide.of(left, 0, type.generatesNullsOnLeft(), asof);
    this.right = JoinSide.of(right, this.left.width(), type.generatesNullsOnRight(), asof);
  }

  Relation bind() {
    SqlNode condition = join.getCondition();
    JoinType type = join.getJoinType();
    JoinTerms terms = new JoinTerms(coercion, left.width(), asof);
    if (condition instanceof SqlNodeList) {
      List<String> names = shared();
      for (int i = 0; i < names.size(); i++) {
        terms.add(
            asof && i == names.size() - 1 ? Expr.Compare.Op.GE : Expr.Compare.Op.EQ,
            left.matched().require(names.get(i)),
            right.matched().require(names.get(i)));
      }
    } else if (condition != null) {
      terms.add(
          condition, ExprBinder.ofRows(queries, "ON", scope(left.matched(), right.matched())));
    } else if (type != JoinType.CROSS && type != JoinType.COMMA) {
      throw SqlErrors.invalid("A JOIN needs ON or USING");
    }
    return Relation.of(
        terms.join(
            left.rows(),
            right.rows(),
            type.generatesNullsOnRight(),
            type.generatesNullsOnLeft(),
            asof ? Match.NEAREST : Match.ALL),
        scope(left.joined(), right.joined()));
  }

  private List<String> shared() {
    return join.getCondition() instanceof SqlNodeList names
        ? names.stream().map(name -> ((SqlIdentifier) name).names.getLast()).toList()
        : List.of();
  }

  /**
   * The columns in the order written. Those of USING come once, and first, and are the left side's
   * unless the join keeps rows that lack it.
   */
  private Scope scope(Scope ofLeft, Scope ofRight) {
    List<Expr> merged = new ArrayList<>();
    for (String name : shared()) {
      List<Expr> both = List.of(ofLeft.require(name), ofRight.require(name));
      merged.add(
          switch (join.getJoinType()) {
            case FULL -> FunctionBinder.coalesce(both, coercion);
            case RIGHT -> both.getLast();
            default -> both.getFirst();
          });
    }
    return Scope.joined(ofLeft, ofRight, shared(), merged);
  }
}
