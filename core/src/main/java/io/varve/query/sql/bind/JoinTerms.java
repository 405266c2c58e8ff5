package io.varve.query.sql.bind;

import io.varve.query.plan.Expr;
import io.varve.query.rows.Match;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Comparisons;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.TimePredicates;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** Sorts the terms that a join's matches must meet into keys and the rest. */
final class JoinTerms {
  private static final Map<SqlKind, Expr.Compare.Op> ORDERS =
      Map.of(
          SqlKind.LESS_THAN, Expr.Compare.Op.LT,
          SqlKind.LESS_THAN_OR_EQUAL, Expr.Compare.Op.LE,
          SqlKind.GREATER_THAN, Expr.Compare.Op.GT,
          SqlKind.GREATER_THAN_OR_EQUAL, Expr.Compare.Op.GE);

  private final Coercion coercion;
  private final int split;
  private final boolean nearest;
  private final List<Join.Key> keys = new ArrayList<>();
  private final List<Expr> conditions = new ArrayList<>();

  /** {@code split} is the number of the left side's columns. */
  JoinTerms(Coercion coercion, int split, boolean nearest) {
    this.nearest = nearest;
    this.coercion = coercion;
    this.split = split;
  }

  void add(SqlNode node, ExprBinder exprs) {
    if (node.getKind() == SqlKind.AND) {
      OperatorBinder.terms((SqlCall) node).forEach(term -> add(term, exprs));
    } else if (node.getKind() == SqlKind.EQUALS) {
      List<Expr> sides = new OperatorBinder(exprs).sides((SqlCall) node);
      add(Expr.Compare.Op.EQ, sides.getFirst(), sides.getLast());
    } else if (nearest && ORDERS.containsKey(node.getKind())) {
      List<Expr> sides = new OperatorBinder(exprs).sides((SqlCall) node);
      add(ORDERS.get(node.getKind()), sides.getFirst(), sides.getLast());
    } else {
      conditions.add(exprs.condition(node));
    }
  }

  void add(Expr.Compare.Op op, Expr left, Expr right) {
    List<Expr> both = coercion.comparable(List.of(left, right));
    Expr one = both.getFirst();
    Expr other = both.getLast();
    Join.Key key = op == Expr.Compare.Op.EQ ? Join.Key.of(one, other, split) : null;
    if (key == null) {
      List<Expr> sides = nearest ? coercion.decimals().inOneScale(one, other) : List.of(one, other);
      conditions.add(coercion.compare(op, sides.getFirst(), sides.getLast()));
    } else {
      Expr _ = new Comparisons(coercion).asKeyFor(key.right(), key.left()); // Checks their types.
      keys.add(key);
    }
  }

  Join join(Operator left, Operator right, boolean keepsLeft, boolean keepsRight, Match match) {
    return new Join(
        left,
        right,
        List.copyOf(keys),
        match == Match.NEAREST
            ? inequality()
            : Exprs.andIfAny(Exprs.map(conditions, TimePredicates::simplify)),
        keepsLeft,
        keepsRight,
        match);
  }

  /** With the left side's value first. */
  private Expr inequality() {
    if (conditions.size() == 1
        && conditions.getFirst() instanceof Expr.Compare(var op, Expr one, Expr other)
        && op != Expr.Compare.Op.EQ
        && op != Expr.Compare.Op.NE
        && one.type() != ColumnType.STRING) {
      Join.Key sides = Join.Key.of(Typed.bare(one), Typed.bare(other), split);
      if (sides != null) {
        return new Expr.Compare(
            sides.left().equals(Typed.bare(one)) ? op : op.mirrored(), sides.left(), sides.right());
      }
    }
    throw SqlErrors.invalid(
        "An ASOF JOIN takes equalities of its two sides, and one comparison with <, <=, > or >= of two times, two exact numbers or two doubles. Put any other term in a subquery, to choose the nearest row that meets it, or in WHERE, to test the nearest row");
  }
}
