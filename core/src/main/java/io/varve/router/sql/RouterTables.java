package io.varve.router.sql;

import io.varve.base.Interval;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.function.Functions;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The system tables that come from routers' memory, and not from a snapshot. They forget their
 * oldest rows, so a query that would miss those is refused.
 */
final class RouterTables {
  private static final double NANOS_IN_MILLI = 1e6;
  private static final String STARTED = "started";
  private static final String PERIOD_START = "period_start";

  /** A tenant sees no node, and the rows that stores read may include other tenants'. */
  private record Shown(String router, QueryCosts.Row row, boolean showsAll) {
    QueryCosts.Key key() {
      return row.key();
    }

    QueryCosts.Cost cost() {
      return row.cost();
    }

    @Nullable String shape() {
      QueryCosts.Shape shape = key().shape();
      return shape == null ? null : Lexed.withMarks(shape.beginning());
    }
  }

  static final SystemTable<?> QUERIES = QueriesTable.TABLE;

  private static final SystemTable<Shown> OF_COSTS =
      new SystemTable<Shown>("sys", "query_costs", _ -> Stream.empty())
          .showingTenants((it, tenant) -> it.key().tenant().equals(tenant.name()))
          .with(PERIOD_START, ColumnType.TIMESTAMP, it -> it.row.periodMillis())
          .text("tenant", it -> it.key().tenant().isEmpty() ? null : it.key().tenant())
          .text("datasource", it -> it.key().tables().isEmpty() ? null : it.key().tables())
          .text("shape", Shown::shape)
          .text("router", it -> it.showsAll ? it.router : null)
          .number("queries", it -> it.cost().queries())
          .number("failed", it -> it.cost().failed())
          .number("refused", it -> it.cost().refused())
          .with("duration_ms", ColumnType.DOUBLE, it -> millis(it.cost().time().total()))
          .with("max_duration_ms", ColumnType.DOUBLE, it -> millis(it.cost().slowest().total()))
          .number("rows_read", it -> it.showsAll ? it.cost().rowsRead() : null)
          .number("files_fetched", it -> it.showsAll ? it.cost().fetched() : null)
          .with("planning_ms", ColumnType.DOUBLE, it -> millis(it.cost().time().planning()))
          .with("stores_ms", ColumnType.DOUBLE, it -> millis(it.cost().time().stores()))
          .with(
              "slowest_planning_ms",
              ColumnType.DOUBLE,
              it -> millis(it.cost().slowest().planning()))
          .with("slowest_stores_ms", ColumnType.DOUBLE, it -> millis(it.cost().slowest().stores()));

  static final SystemTable<?> COSTS = OF_COSTS;

  private RouterTables() {}

  static double millis(long nanos) {
    return (double) nanos / NANOS_IN_MILLI;
  }

  static RowBatch costs(String router, QueryLog log, String tenant) {
    return OF_COSTS.rowsOf(
        log.costs.visibleTo(tenant).stream().map(row -> new Shown(router, row, tenant.isEmpty())));
  }

  /**
   * Refuses a plan that names a time of which rows are gone, or that may count queries of which
   * some are. Call it after taking the rows.
   *
   * @param whole whether its rows are the answer, and no other part of the query gets them
   */
  static void requireComplete(PlannedQuery plan, boolean whole, QueryLog log, String tenant) {
    if (plan.source().equals(COSTS.name())) {
      long from = log.costs.completeFrom();
      Interval asked = timesOf(plan, PERIOD_START);
      if (asked.start() < from && !asked.equals(Interval.ALL)) {
        throw SqlErrors.invalid(
            "sys.query_costs holds the last %d minutes. Ask for those, or use the metrics varve_query_cost_*"
                .formatted(QueryCosts.KEPT_MILLIS / 60_000));
      }
    } else if (plan.source().equals(QUERIES.name())) {
      long from = log.completeFrom(tenant);
      boolean counts =
          !whole || !plan.windows().isEmpty() || plan.stages().stream().anyMatch(Select::grouped);
      if (timesOf(plan, STARTED).start() < from && (counts || filtersBy(plan, STARTED))) {
        throw SqlErrors.invalid(
            "sys.queries lacks some queries that started before %s, so this answer could be too low. sys.query_costs counts every query. To list the latest ones, use no aggregate, no DISTINCT and no filter on 'started'"
                .formatted(Instant.ofEpochMilli(from)));
      }
    }
  }

  /** Whether a filter depends on a column. The stages must have no groups and no windows. */
  private static boolean filtersBy(PlannedQuery plan, String column) {
    BitSet derived = new BitSet();
    derived.set(placeOf(plan, column));
    for (Select stage : plan.stages()) {
      if (stage.filter() != null && Exprs.columnsOf(stage.filter()).intersects(derived)) {
        return true;
      }
      BitSet outputs = new BitSet();
      for (int i = 0; i < stage.outputs().size(); i++) {
        outputs.set(i, Exprs.columnsOf(stage.outputs().get(i)).intersects(derived));
      }
      derived = outputs;
    }
    return false;
  }

  private static int placeOf(PlannedQuery plan, String column) {
    return plan.input().stream().map(Column::name).toList().indexOf(column);
  }

  /** The times in a column that the plan's filter can pass. Stages find those for column 0. */
  private static Interval timesOf(PlannedQuery plan, String column) {
    Expr filter = plan.stages().getFirst().filter();
    if (filter == null) {
      return Interval.ALL;
    }
    int at = placeOf(plan, column);
    Expr time = new Expr.ColumnRef(0, ColumnType.TIMESTAMP);
    List<Expr> bounds =
        Exprs.conjuncts(filter).stream()
            .filter(term -> Exprs.columnsOf(term).stream().allMatch(read -> read == at))
            .map(term -> Exprs.substitute(term, _ -> time))
            .toList();
    Select times =
        new Select(
            Exprs.andIfAny(bounds), List.of(), List.of(), null, List.of(time), List.of(), 0, 1);
    return CompiledSelect.compile(times, List.of(ColumnType.TIMESTAMP), Functions.LIBRARY)
        .timeRange(plan.params());
  }
}
