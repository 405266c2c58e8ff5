package io.varve.query.sql.run;

import io.varve.base.Interval;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operators;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Schemas;
import io.varve.segment.column.RowBatch;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A REPLACE, a DELETE or an UPDATE.
 *
 * @param interval whole buckets of the target; either end may be unbounded
 * @param rows gives exactly the target's columns, in its order and with its types
 * @param edit null for a REPLACE
 * @param leftOut the columns that a REPLACE does not give, and makes null
 */
public record ReplacePlan(
    String target, Interval interval, JobPlan rows, @Nullable Edit edit, List<String> leftOut) {
  /**
   * Which rows a DELETE or an UPDATE changes.
   *
   * @param matches one stage that counts them
   */
  public record Edit(boolean deletes, JobPlan matches) {}

  /** An edit's two stages over its table, in which each subquery has the same value. */
  public record EditStages(boolean deletes, PlannedQuery matches, PlannedQuery rewrite) {}

  /** Whether it has subqueries or joins, whose parts only its worker runs. */
  public boolean compound() {
    return rows.plan().compound();
  }

  /** Its stages, unless it is {@link #compound}. */
  public PlannedQuery query() {
    return rows.query();
  }

  /** A REPLACE's rows: those of a query, which may be of any size, and perhaps some more. */
  public record Rows(PlannedQuery query, @Nullable RowBatch more) {}

  /** For a REPLACE. This runs its parts, and waits for them. */
  public Rows resolveRows(Schemas schemas, PlanRunner runner) {
    return compound()
        ? rows.executor(schemas, runner).streamed(rows.plan())
        : new Rows(query(), null);
  }

  /** For a DELETE or an UPDATE. This runs any subqueries, and waits for them. */
  public EditStages resolveEdit(Schemas schemas, PlanRunner runner) {
    Edit own = Objects.requireNonNull(edit);
    Executor executor = rows.executor(schemas, runner);
    return new EditStages(
        own.deletes,
        executor.withSubqueriesOf(own.matches.plan()),
        executor.withSubqueriesOf(rows.plan()));
  }

  /**
   * The ids of the columns in which it gives its target's own rows other values. It has none if its
   * rows are made anew, with other times or from another table.
   */
  public List<Integer> restated() {
    Operator root = rows.plan().root();
    if (!Operators.keepsTimes(target, root, 0)) {
      return List.of();
    }
    return IntStream.range(1, root.columns().size())
        .filter(column ->
            Operators.copiedFrom(target, root, column, 0).anyMatch(place -> place != column))
        .boxed()
        .toList();
  }

  /** Whether some of its rows may come from another table, or have other times than they had. */
  public boolean makesRowsAnew() {
    return edit == null
        && Operators.copiedFrom(target, rows.plan().root(), 0, -1).anyMatch(place -> place != 0);
  }

  /** Whether it may read rows of its target outside the interval that it changes. */
  public boolean readsTargetElsewhere() {
    if (!rows.plan().tables().contains(target)) {
      return false;
    }
    return compound() || (edit == null && !interval.encloses(query().timeRange()));
  }
}
