package io.varve.query.sql.relation;

import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.function.Functions;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.query.rows.Window;
import io.varve.query.sql.expr.Stages;
import io.varve.schema.Column;
import java.util.List;
import java.util.Map;

/**
 * A chain of stages that is ready to run. The first stage reads the source, and each later one its
 * predecessor's outputs. Queries that differ only in their literals share the very same {@link
 * Select} objects.
 *
 * @param input the columns of the source
 * @param windows by the index of a stage, those that are added to the rows which it reads
 * @param params the constants of all the stages
 * @param columns the names and types of the last stage's outputs
 * @param explain whether the user asked how the query runs, and not for its rows
 */
public record PlannedQuery(
    Source source,
    List<Column> input,
    List<Select> stages,
    Map<Integer, List<Window>> windows,
    Params params,
    List<Column> columns,
    boolean explain,
    ViewsRead views) {

  public PlannedQuery(
      Source source,
      List<Column> input,
      List<Select> stages,
      Map<Integer, List<Window>> windows,
      Params params,
      List<Column> columns,
      boolean explain) {
    this(source, input, stages, windows, params, columns, explain, ViewsRead.NONE);
  }

  public PlannedQuery through(ViewsRead read) {
    return read.isEmpty()
        ? this
        : new PlannedQuery(source, input, stages, windows, params, columns, explain, read);
  }

  /** Whether its source and its views are still what it was planned for. */
  public boolean fits(Schemas schemas) {
    return views.leadsTo(source, input, schemas) && views.fit(schemas);
  }

  /** The first stage, compiled for the source. */
  public CompiledSelect first() {
    return CompiledSelect.compile(
        stages.getFirst(), input.stream().map(Column::type).toList(), Functions.LIBRARY);
  }

  /** A failure of the first stage, whose rows are not the result if other stages follow. */
  public VarveException failureOfFirst(VarveException failure) {
    return stages.size() == 1 ? failure : Limits.ofStep(failure);
  }

  /**
   * Those of its only GROUP BY, or else of its windows' PARTITION BY. There are none if it cannot
   * be run for some of their values at a time.
   */
  public List<Expr> dividingKeys() {
    Select first = stages.getFirst();
    if (!Stages.keepsAll(first) || !stages.stream().skip(1).allMatch(Stages::onlyProjects)) {
      return List.of();
    }
    if (windows.isEmpty()) {
      return first.groupBy();
    }
    List<Window> own = windows.get(1);
    return own == null || windows.size() > 1 || first.grouped()
        ? List.of()
        : Window.commonPartition(own).stream().map(first.outputs()::get).toList();
  }

  /** The times of the source's rows that it may read. */
  public Interval timeRange() {
    return first().timeRange(params);
  }
}
