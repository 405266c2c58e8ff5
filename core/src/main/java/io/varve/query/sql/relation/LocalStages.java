package io.varve.query.sql.relation;

import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.function.Functions;
import io.varve.query.rows.Window;
import io.varve.query.rows.Windows;
import io.varve.segment.column.RowBatch;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs the stages of a plan that read rows already in memory. */
public final class LocalStages {
  private LocalStages() {}

  /** Runs a plan that reads no table. */
  public static RowBatch runAll(PlannedQuery plan, Limits limits) {
    return run(plan, 0, rowsOf(plan.source()), limits);
  }

  /** For a source that is no table. */
  public static RowBatch rowsOf(Source source) {
    return switch (source) {
      case Source.Rows(RowBatch rows) -> rows;
      case Source.Joined _ -> throw new IllegalArgumentException("A join's rows are not at hand");
      default -> RowBatch.of(1, List.of());
    };
  }

  /** What runs the one stage of a plan on many batches, or null if there is no plan. */
  public static @Nullable UnaryOperator<RowBatch> running(
      @Nullable PlannedQuery plan, Limits limits) {
    if (plan == null) {
      return null;
    }
    CompiledSelect stage = plan.first();
    return rows -> stage.run(plan.params(), limits, rows);
  }

  /** Runs the stages from {@code first} on, given the rows that it reads. */
  public static RowBatch run(PlannedQuery plan, int first, RowBatch input, Limits limits) {
    RowBatch rows = input;
    for (int index = first; index < plan.stages().size(); index++) {
      List<Window> windows = plan.windows().get(index);
      if (windows != null) {
        rows = Windows.append(rows, windows, limits);
      }
      rows =
          CompiledSelect.compile(plan.stages().get(index), rows.types(), Functions.LIBRARY)
              .run(plan.params(), limits, rows);
      limits.memory().hold(rows.heapBytes());
    }
    return rows;
  }
}
