package io.varve.query.sql.bind;

import io.varve.query.plan.Expr;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Comparisons;
import io.varve.query.sql.expr.Deferred;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.TimePredicates;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;

/** Binds one JOIN. Which side is the smaller is left to whoever runs it. */
final class JoinBinder {
  private final QueryBinder queries;
  private final Coercion coercion;
  private final SqlJoin join;
  private final Side left;
  private final Side right;
  private final List<Join.Key> keys = new ArrayList<>();
  private final List<Expr> conditions = new ArrayList<>();

  /**
   * A side computes nothing that may fail, since the join may drop the row.
   *
   * @param matched its names in a pair that ON sees
   * @param joined its names in the join's rows, which may lack this side
   */
  private record Side(Stage rows, Scope matched, Scope joined) {
    static Side of(Relation from, int first, boolean optional) {
      List<Expr> given = from.scope().reachable();
      Deferred columns = Deferred.of(given);
      Deferred padded = columns.orMissing();
      List<Expr> matched = new ArrayList<>(columns.from(first));
      List<Expr> missing = new ArrayList<>(padded.from(first));
      Expr present =
          new Expr.ColumnRef(first + padded.early().indexOf(Exprs.of(1)), ColumnType.LONG);
      for (int i = 0; i < given.size(); i++) {
        if (!Exprs.readsRow(given.get(i))) {
          matched.set(i, given.get(i));
        }
        // A written number stays in sight, so that it is checked wherever it becomes a time.
        if (given.get(i).type() == ColumnType.LONG && Exprs.isOwnConstant(given.get(i))) {
          missing.set(i, Exprs.unlessNull(present, given.get(i)));
        }
      }
      Scope names =
          from.scope()
              .withTime(from.scope().exprs().stream().map(from::storedAt).toList().indexOf(0));
      return new Side(
          from.giving(padded.early()),
          names.with(matched),
          optional ? names.optional().with(missing) : names.with(matched));
    }

    int width() {
      return rows.select().outputs().size();
    }
  }

  JoinBinder(QueryBinder queries, SqlJoin join, Relation left, Relation right) {
    this.queries = queries;
    this.coercion = queries.binding().coercion();
    this.join = join;
    JoinType type = join.getJoinType();
    if (join.isNatural()
        || !EnumSet.of(
                JoinType.INNER,
                JoinType.LEFT,
                JoinType.RIGHT,
                JoinType.FULL,
                JoinType.CROSS,
                JoinType.COMMA)
            .contains(type)) {
      throw SqlErrors.unsupported((join.isNatural() ? "NATURAL" : type.name()) + " JOIN");
    }
    this.left = Side.of(left, 0, type.generatesNullsOnLeft());
    this.right = Side.of(right, this.left.width(), type.generatesNullsOnRight());
  }

  Relation bind() {
    SqlNode condition = join.getCondition();
    JoinType type = join.getJoinType();
    if (condition instanceof SqlNodeList) {
      shared()
          .forEach(name -> addEquality(left.matched.require(name), right.matched.require(name)));
    } else if (condition != null) {
      addTerm(condition, ExprBinder.ofRows(queries, "ON", scope(left.matched, right.matched)));
    } else if (type != JoinType.CROSS && type != JoinType.COMMA) {
      throw SqlErrors.invalid("A JOIN needs ON or USING");
    }
    return Relation.of(
        new Join(
            left.rows,
            right.rows,
            List.copyOf(keys),
            Exprs.andIfAny(Exprs.map(conditions, TimePredicates::simplify)),
            type.generatesNullsOnRight(),
            type.generatesNullsOnLeft()),
        scope(left.joined, right.joined));
  }

  private List<String> shared() {
    return join.getCondition() instanceof SqlNodeList names
        ? names.stream().map(name -> ((SqlIdentifier) name).names.getLast()).toList()
        : List.of();
  }

  private void addTerm(SqlNode node, ExprBinder exprs) {
    if (node.getKind() == SqlKind.AND) {
      OperatorBinder.terms((SqlCall) node).forEach(term -> addTerm(term, exprs));
    } else if (node.getKind() == SqlKind.EQUALS) {
      List<Expr> sides = new OperatorBinder(exprs).sides((SqlCall) node);
      addEquality(sides.getFirst(), sides.getLast());
    } else {
      conditions.add(exprs.condition(node));
    }
  }

  private void addEquality(Expr one, Expr other) {
    Join.Key key = Join.Key.of(one, other, left.width());
    if (key == null) {
      conditions.add(coercion.compare(Expr.Compare.Op.EQ, one, other));
    } else {
      Expr _ = new Comparisons(coercion).asKeyFor(key.right(), key.left()); // Checks their types.
      keys.add(key);
    }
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
