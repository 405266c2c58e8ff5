package io.varve.router.sql;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.run.ReplacePlan;
import io.varve.schema.Column;
import io.varve.timeline.Footprint;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the columns that a statement touches, so that the catalog can tell if order matters. */
final class Footprints {
  private Footprints() {}

  /** Null if what it does to a row may depend on other rows. */
  static @Nullable Footprint of(ReplacePlan plan) {
    if (!mapsOwnRows(plan)) {
      return null;
    }
    PlannedQuery query = plan.query();
    List<String> names = query.columns().stream().map(Column::name).toList();
    List<Integer> indexes = query.input().stream().map(each -> names.indexOf(each.name())).toList();
    Select rewrite = query.stages().getFirst();
    Set<Integer> reads = new TreeSet<>();
    List<Integer> sets = new ArrayList<>();
    if (rewrite.filter() != null) {
      collect(rewrite.filter(), indexes, reads);
    }
    for (int column = 0; column < names.size(); column++) {
      Expr output = rewrite.outputs().get(column);
      if (!(output instanceof Expr.ColumnRef same && indexes.get(same.index()) == column)) {
        sets.add(column);
        collect(output, indexes, reads);
      }
    }
    reads.addAll(sets);
    return new Footprint(List.copyOf(reads), sets);
  }

  /** Only a plan of this one form is known to change each row by itself. */
  private static boolean mapsOwnRows(ReplacePlan plan) {
    return plan.rows().plan().root() instanceof Operator.Stage(Operator.Scan scan, Select stage)
        && scan.source().equals(new Source.Table(plan.target()))
        && Stages.mapsEachRow(stage)
        && !plan.readsTargetElsewhere();
  }

  private static void collect(Expr expr, List<Integer> indexes, Set<Integer> columns) {
    if (expr instanceof Expr.ColumnRef column) {
      columns.add(indexes.get(column.index()));
    }
    expr.children().forEach(child -> collect(child, indexes, columns));
  }
}
