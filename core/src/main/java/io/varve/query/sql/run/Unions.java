package io.varve.query.sql.run;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.plan.SortKey;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.PartialAggregates;
import io.varve.query.sql.expr.Positions;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Union;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * Lowers UNION ALL. The filter, and the grouping or the limit, of the stage above run in each
 * branch, so that stores send only what that stage needs.
 */
record Unions(Executor executor) {
  Stage lowered(Union union, Select stage) {
    PartialAggregates split = PartialAggregates.of(stage);
    return split == null
        ? ofRows(union, stage)
        : Shortcut.orElse(() -> ofGroups(union, stage, split), () -> ofRows(union, stage));
  }

  private Stage ofGroups(Union union, Select stage, PartialAggregates split) {
    Select partial = Stages.group(stage.filter(), stage.groupBy(), split.partials());
    List<Expr> keys = Exprs.references(stage.groupBy());
    return executor.merged(
        inEachBranch(union, partial), split.merging(null, keys, split.after(keys.size())));
  }

  private Stage ofRows(Union union, Select stage) {
    List<Expr> needed = new ArrayList<>();
    Select rest =
        Stages.mapInput(Stages.withFilter(stage, null), expr -> Positions.gathered(expr, needed));
    if (needed.isEmpty()) {
      needed.add(Exprs.of(0)); // A stage needs an output.
    }
    return new Stage(Scan.of(inEachBranch(union, candidates(stage, needed))), rest);
  }

  /** The rows of one branch that may count for a stage. */
  private static Select candidates(Select stage, List<Expr> needed) {
    if (stage.grouped() && stage.aggregates().stream().allMatch(Aggregate::ignoresRepeats)) {
      return Stages.group(stage.filter(), needed, List.of());
    }
    if (stage.grouped() || stage.limit() > Select.NO_LIMIT - stage.offset() - 1) {
      return Stages.project(stage.filter(), needed);
    }
    // Ties go by the selected columns, which are not the needed ones.
    List<SortKey> order = new ArrayList<>(stage.order());
    if (!order.isEmpty()) {
      stage.outputs().forEach(output -> order.add(SortKey.of(output, false)));
    }
    return new Select(
        stage.filter(),
        List.of(),
        List.of(),
        null,
        List.copyOf(needed),
        order,
        0,
        stage.offset() + stage.limit());
  }

  private RowBatch inEachBranch(Union union, Select stage) {
    return executor.union(
        union.branches().stream().map(branch -> new Stage(branch, stage)).toList());
  }
}
