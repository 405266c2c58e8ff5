package io.varve.query.sql.operator;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Comparisons;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Sets;
import io.varve.query.sql.operator.Operator.Shared;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Union;
import io.varve.query.sql.operator.Operator.Unnest;
import io.varve.query.sql.operator.Operator.Windowed;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Finds terms that are true of every row of an operator. It need not find them all. */
final class Facts {
  private Facts() {}

  static List<Expr> of(Operator operator) {
    return switch (operator) {
      case Stage stage -> ofStage(stage);
      case Join join -> ofJoin(join);
      case Unnest unnest -> of(unnest.input());
      case Windowed windowed -> of(windowed.input());
      case Shared shared -> of(shared.input());
      case Scan _, Union _, Sets _ -> List.of();
    };
  }

  /** Those of its filter and its input whose columns it hands on. */
  private static List<Expr> ofStage(Stage stage) {
    Select select = stage.select();
    Map<Integer, Integer> places = new HashMap<>();
    for (int place = 0; place < select.outputs().size(); place++) {
      // A group's key may be the other one of a double's two zeros.
      if (!select.grouped() || select.outputs().get(place).type() != ColumnType.DOUBLE) {
        places.putIfAbsent(Stages.inputAt(select, place), place);
      }
    }
    return Stream.concat(of(stage.input()).stream(), Exprs.termsOf(select.filter()).stream())
        .filter(term ->
            Exprs.readsRow(term) && Exprs.columnsOf(term).stream().allMatch(places::containsKey))
        .map(term -> Exprs.renumbered(term, column -> Objects.requireNonNull(places.get(column))))
        .toList();
  }

  private static List<Expr> ofJoin(Join join) {
    int split = join.split();
    List<Expr> facts = new ArrayList<>();
    if (!join.keepsRight()) {
      facts.addAll(of(join.left()));
    }
    if (!join.keepsLeft()) {
      of(join.right()).forEach(fact -> facts.add(Exprs.renumbered(fact, column -> split + column)));
    }
    if (!join.keepsLeft() && !join.keepsRight()) {
      facts.addAll(Exprs.termsOf(join.condition()));
      join.keys().stream()
          .filter(key -> Comparisons.haveOneForm(key.left(), key.right()))
          .forEach(key ->
              facts.add(
                  new Expr.Compare(
                      Expr.Compare.Op.EQ, Typed.bare(key.left()), Typed.bare(key.right()))));
    }
    return facts;
  }

  /** A value that is no double, and the columns that some facts give the same bits. */
  static Set<Expr> equalTo(Expr value, List<Expr> facts) {
    Set<Expr> equal = new HashSet<>(Set.of(value));
    for (int known = 0; known < equal.size(); ) {
      known = equal.size();
      for (Expr fact : facts) {
        if (fact instanceof Expr.Compare(var op, Expr.ColumnRef one, Expr.ColumnRef other)
            && op == Expr.Compare.Op.EQ
            && one.type() == other.type()
            && (equal.contains(one) || equal.contains(other))) {
          equal.addAll(List.of(one, other));
        }
      }
    }
    return equal;
  }
}
