package io.varve.query.sql.operator;

import io.varve.query.plan.Expr;
import io.varve.query.rows.Match;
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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Some operators may give other rows each time that they run: a limit, a window, a sketch or a sum
 * of doubles. One that is read twice is {@link Shared}, so that both readers see the same rows.
 */
public final class Sharing {
  private final Set<Operator> seen = new HashSet<>();
  private final Set<Operator> subqueries = new HashSet<>();
  private final Set<Operator> repeated = new HashSet<>();

  private Sharing() {}

  /** For those that a plan holds twice, as it does a WITH query. */
  static Operator whereRepeated(Operator root) {
    Sharing sharing = new Sharing();
    sharing.visit(root);
    return sharing.repeated.isEmpty() ? root : sharing.rewritten(root);
  }

  /** For an operator that is about to be run several times. */
  public static Operator throughout(Operator operator) {
    if (operator instanceof Shared) {
      return operator;
    }
    if (mayDiffer(operator)) {
      return new Shared(operator);
    }
    Operator inner = Operators.mapInputs(operator, Sharing::throughout);
    return isNearest(operator) ? readingAllOfRight((Join) inner) : inner;
  }

  private void visit(Operator operator) {
    if ((mayDiffer(operator) || isNearest(operator)) && !seen.add(operator)) {
      repeated.add(operator);
      if (mayDiffer(operator)) {
        return;
      }
    }
    Operators.inputsOf(operator).forEach(this::visit);
    Operators.subqueriesOf(operator).stream().filter(subqueries::add).forEachOrdered(this::visit);
  }

  private Operator rewritten(Operator operator) {
    Operator inner = Operators.mapParts(operator, this::rewritten);
    if (isNearest(operator) && repeated.contains(operator)) {
      return readingAllOfRight((Join) inner);
    }
    return mayDiffer(operator) && repeated.contains(operator) ? new Shared(inner) : inner;
  }

  private static boolean isNearest(Operator operator) {
    return operator instanceof Join join && join.match() == Match.NEAREST;
  }

  /** The columns that are read break an ASOF join's ties, so each reader must read the same. */
  private static Operator readingAllOfRight(Join join) {
    List<Expr> columns = join.columns();
    List<Expr> always = new ArrayList<>();
    columns.stream()
        .skip(join.split())
        .forEach(each -> always.add(new Expr.IsNull(Typed.bare(each))));
    always.add(new Expr.Not(always.getFirst()));
    return Stage.projecting(join, new Expr.Or(always), columns);
  }

  private static boolean mayDiffer(Operator operator) {
    return switch (operator) {
      case Scan _, Join _, Union _, Unnest _, Shared _ -> false;
      case Stage stage -> !Stages.isRepeatable(stage.select());
      case Sets sets -> !Stages.isRepeatable(sets.groups());
      case Windowed _ -> true;
    };
  }
}
