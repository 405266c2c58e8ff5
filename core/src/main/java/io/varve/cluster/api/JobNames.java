package io.varve.cluster.api;

import io.varve.base.ErrorCode;
import io.varve.base.Since;
import io.varve.base.VarveException;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.relation.TimelineTables;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.View;
import io.varve.timeline.index.Index;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a job's statement relied on when it was submitted.
 *
 * @param views those that it reads. It keeps them, even if they are replaced while it waits
 * @param columns by the id of a table, those of its columns on which the result depends
 */
@Since(6)
public record JobNames(List<View> views, Map<Long, List<Integer>> columns) {

  /** Null if there is nothing to keep. */
  public static @Nullable JobNames of(Plan plan, Timeline timeline) {
    Map<Long, List<Integer>> columns = new TreeMap<>();
    // Rows that are only copied stay the same rows without a column.
    boolean copies =
        plan.root().input() instanceof Operator.Scan && Stages.onlyProjects(plan.root().select());
    if (!copies) {
      for (String name : plan.tables()) {
        TableView table = timeline.table(name);
        if (table == null) {
          continue; // Only a snapshot has it.
        }
        columns.put(
            table.id(),
            plan.columnsRead(name).stream()
                .filter(id -> !table.schema().isDropped(id))
                .boxed()
                .toList());
      }
    }
    return columns.isEmpty() && plan.views().isEmpty()
        ? null
        : new JobNames(plan.views().views(), columns);
  }

  /** The tables to plan on. A {@code *} would leave out a dropped column unseen, so that fails. */
  public static TimelineTables tablesOf(@Nullable JobNames names, Timeline pinned) {
    if (names == null) {
      return new TimelineTables(pinned, _ -> null);
    }
    names.columns.forEach((id, read) -> requireKept(pinned.tableWithId(id), read));
    List<View> sorted = names.views.stream().sorted(Comparator.comparing(View::name)).toList();
    return new TimelineTables(pinned, _ -> null, Index.of(View.ORDER, sorted));
  }

  private static void requireKept(@Nullable TableView table, List<Integer> read) {
    for (int id : read) {
      if (table != null && table.schema().isDropped(id)) {
        throw new VarveException(
            ErrorCode.CONFLICT,
            "Column %s of %s was dropped while the job waited, and its result depends on it"
                .formatted(
                    table.schema().columns().get(id).names().getLast().text(), table.name()));
      }
    }
  }
}
