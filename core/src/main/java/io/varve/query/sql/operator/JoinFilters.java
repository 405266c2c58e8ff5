package io.varve.query.sql.operator;

import io.varve.query.plan.Expr;
import io.varve.query.rows.Match;
import io.varve.query.rows.Nearest;
import io.varve.query.sql.expr.Comparisons;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator.Join;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the terms of a join's ON, and of the WHERE above it, by where they can be applied first: on
 * one side, as keys, on the pairs, or after the join. What holds of one side's key is carried over
 * to the other's.
 */
final class JoinFilters {
  private final Join given;
  private final int split;
  private final Side left;
  private final Side right;
  private final List<Join.Key> keys;
  private final List<Expr> condition = new ArrayList<>();
  private final List<Expr> above = new ArrayList<>();

  /** One side, whose columns are those in a range of the join's. */
  private static final class Side {
    final int from;
    final int to;

    /** What each of its rows meets already. */
    final List<Expr> facts;

    final Set<Expr> filter = new LinkedHashSet<>();
    boolean kept;

    Side(Operator rows, int from) {
      this.from = from;
      to = from + rows.columns().size();
      facts = Exprs.map(Facts.of(rows), fact -> Exprs.renumbered(fact, column -> from + column));
    }

    boolean decides(Expr term) {
      return Exprs.readsOnly(term, from, to) && !Exprs.mayFail(term);
    }

    /** Whether no row that lacks this side can meet some terms. */
    boolean isNeededBy(List<Expr> terms) {
      return terms.stream()
          .anyMatch(term -> Nulls.rejects(term, column -> from <= column && column < to));
    }

    List<Expr> ownFilter() {
      return filter.stream()
          .filter(term -> !facts.contains(term))
          .map(term -> Exprs.renumbered(term, column -> column - from))
          .toList();
    }
  }

  JoinFilters(Join join, @Nullable Expr filter) {
    given = join;
    split = join.split();
    left = new Side(join.left(), 0);
    right = new Side(join.right(), split);
    keys = new ArrayList<>(join.keys());
    List<Expr> on = Exprs.termsOf(join.condition());
    List<Expr> where = Exprs.termsOf(filter);
    left.kept = join.keepsLeft() && !right.isNeededBy(where);
    right.kept = join.keepsRight() && !left.isNeededBy(where);

    // ON cannot drop the rows of a side that is kept, nor WHERE those of one that may be missing.
    on.forEach(term -> place(term, !left.kept, !right.kept, true, condition));
    boolean inner = !left.kept && !right.kept;
    boolean all = join.match() == Match.ALL;
    for (Expr term : where) {
      place(term, !right.kept, !left.kept && (all || keepsNearest(term)), inner && all, above);
    }
    if (join.match() == Match.NEAREST) {
      carryBounds(join.inequality());
    }
    for (Join.Key key : keys) {
      if (Comparisons.haveOneForm(key.left(), key.right())) {
        carry(on, left, key.left(), right, key.right());
        carry(on, right, key.right(), left, key.left());
      }
    }
  }

  /** Whether a term that drops a left row's nearest match drops its other matches too. */
  private boolean keepsNearest(Expr term) {
    if (given.match() != Match.NEAREST) {
      return false;
    }
    BitSet others = Exprs.columnsOf(term);
    given.keys().stream()
        .filter(key -> Comparisons.haveOneForm(key.left(), key.right()))
        .mapToInt(key -> Exprs.columnOf(key.right()))
        .filter(column -> column >= 0)
        .forEach(others::clear);
    Expr.Compare order = given.inequality();
    return others.isEmpty() || isBound(term, order.right(), Nearest.looksBack(order.op()));
  }

  /** A match that lies before a left row also lies before what that row lies before. */
  private void carryBounds(Expr.Compare order) {
    Stream.concat(left.facts.stream(), left.filter.stream())
        .filter(term -> isBound(term, order.left(), !Nearest.looksBack(order.op())))
        .map(term -> replaced(term, Set.of(order.left()), order.right()))
        .filter(right::decides)
        .forEach(right.filter::add);
  }

  private static boolean isBound(Expr term, Expr value, boolean lower) {
    return term instanceof Expr.Compare(var op, Expr bounded, Expr bound)
        && op != Expr.Compare.Op.EQ
        && op != Expr.Compare.Op.NE
        && Nearest.looksBack(op) == lower
        && Typed.bare(bounded).equals(value)
        && !Exprs.readsRow(bound);
  }

  private void place(
      Expr term, boolean toLeft, boolean toRight, boolean asKey, List<Expr> otherwise) {
    Join.Key key = asKey ? keyOf(term) : null;
    if (toLeft && left.decides(term)) {
      left.filter.add(term);
    } else if (toRight && right.decides(term)) {
      right.filter.add(term);
    } else if (key != null) {
      keys.add(key);
    } else {
      otherwise.add(term);
    }
  }

  private Join.@Nullable Key keyOf(Expr term) {
    return term instanceof Expr.Compare(var op, Expr one, Expr other)
            && op == Expr.Compare.Op.EQ
            && !Exprs.mayFail(term)
        ? Join.Key.of(Typed.bare(one), Typed.bare(other), split)
        : null;
  }

  /** A row can have no match if its key fails what each matching row of the other side meets. */
  private static void carry(List<Expr> on, Side source, Expr key, Side target, Expr other) {
    if (target.kept || Exprs.mayFail(other)) {
      return;
    }
    List<Expr> known =
        Stream.of(on, source.facts, source.filter)
            .flatMap(Collection::stream)
            .filter(source::decides)
            .toList();
    Set<Expr> equal = Facts.equalTo(Typed.bare(key), known);
    known.stream()
        .filter(term -> Exprs.columnsOf(term).cardinality() == 1)
        .map(term -> replaced(term, equal, Typed.bare(other)))
        .filter(target::decides)
        .forEach(target.filter::add);
  }

  private static Expr replaced(Expr expr, Set<Expr> values, Expr other) {
    return values.stream().anyMatch(expr::equals)
        ? other
        : Exprs.mapChildren(expr, child -> replaced(child, values, other));
  }

  /** The join without its sides' filters. It is no outer join where WHERE drops what that adds. */
  Join join() {
    return new Join(
        given.left(),
        given.right(),
        List.copyOf(keys),
        Exprs.andIfAny(condition),
        left.kept,
        right.kept,
        given.match());
  }

  /** Over that side's own columns. */
  List<Expr> ofLeft() {
    return left.ownFilter();
  }

  List<Expr> ofRight() {
    return right.ownFilter();
  }

  @Nullable Expr above() {
    return Exprs.andIfAny(above);
  }
}
