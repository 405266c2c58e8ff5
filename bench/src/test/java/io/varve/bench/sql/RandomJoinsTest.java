package io.varve.bench.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.expr.Positions;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Regrouping;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.run.PlanRunner;
import io.varve.schema.Column;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.segment.Segment;
import io.varve.segment.column.RowBatch;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares {@link RandomJoins} with DuckDB, in each way in which a join can run. Run more with
 * {@code -Dsql.first} and {@code -Dsql.shapes}.
 */
class RandomJoinsTest implements Schemas {
  /** So few rows fit on the router that most joins must repeat rows in their scans. */
  private static final Limits TIGHT =
      new Limits(Limits.NO_DEADLINE, Long.MAX_VALUE, Integer.MAX_VALUE, 100, () -> false, true);

  private final Map<String, List<Segment>> segments = new HashMap<>();
  private final SqlPlanner planner = new SqlPlanner();
  private int repeating;

  @Test
  void agreesWithDuckDb() throws SQLException {
    int count = compare(seed -> new RandomJoins(seed).next());
    assertThat(repeating).as("scans that repeated rows").isGreaterThan(count / 5);
  }

  @Test
  void formsOfOtherDialectsAgreeWithDuckDb() throws SQLException {
    compare(seed -> new RandomForms(seed).next());
  }

  /** Gives the number of queries. */
  private int compare(LongFunction<String> queries) throws SQLException {
    List<List<Object>> all = Events.rows(7, 128);
    int first = Integer.getInteger("sql.first", 0);
    int count = Integer.getInteger("sql.shapes", 400);
    try (DuckDb duck = new DuckDb(all)) {
      // The oracle must not share the rules that are on trial.
      duck.execute("PRAGMA disable_optimizer; SET TimeZone = 'UTC'");
      TableSchema schema = Events.schema(Granularity.DAY, List.of("k"), Events.PROJECTIONS);
      for (var table : RandomJoins.TABLES.entrySet()) {
        duck.execute(
            "CREATE TABLE \"%s\" AS SELECT * FROM events WHERE id < %d"
                .formatted(table.getKey(), table.getValue()));
        segments.put(table.getKey(), RandomSqlTest.write(schema, all.subList(0, table.getValue())));
      }
      for (int seed = first; seed < first + count; seed++) {
        String sql = queries.apply(seed * 0x9E3779B97F4A7C15L);
        List<String> expected = sorted(duck.rows(sql).stream());
        assertThat(run(sql, Limits.NONE)).as("seed %d: %s", seed, sql).isEqualTo(expected);
        try {
          assertThat(run(sql, TIGHT))
              .as("seed %d, with few rows: %s", seed, sql)
              .isEqualTo(expected);
        } catch (VarveException refused) {
          assertThat(refused.code()).as("%s in %s", refused, sql).isEqualTo(ErrorCode.TOO_LARGE);
        }
      }
    }
    return count;
  }

  private List<String> run(String sql, Limits limits) {
    PlanRunner runner =
        new PlanRunner() {
          @Override
          public CompletableFuture<RowBatch> run(PlannedQuery plan, boolean lookup) {
            return CompletableFuture.completedFuture(
                plan.source() instanceof Source.Table
                    ? scanned(Regrouping.of(plan), limits)
                    : LocalStages.runAll(plan, limits));
          }

          @Override
          public Limits limits() {
            return limits;
          }
        };
    Lexed query = Lexed.of(new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0));
    RowBatch rows = runner.run(planner.resolve(query, this, runner), false).join();
    return sorted(
        IntStream.range(0, rows.rows())
            .mapToObj(row ->
                IntStream.range(0, rows.width())
                    .mapToObj(column -> rows.value(column, row))
                    .toList()));
  }

  private RowBatch scanned(PlannedQuery plan, Limits limits) {
    repeating += Positions.of(plan.stages().getFirst()).isEmpty() ? 0 : 1;
    Scan scan = plan.first().open(plan.params(), limits);
    segments.get(plan.source().toString()).forEach(scan::add);
    return LocalStages.run(plan, 1, scan.finish(), limits);
  }

  private static List<String> sorted(Stream<List<Object>> rows) {
    return rows.map(Object::toString).sorted().toList();
  }

  @Override
  public List<Column> columns(Source table) {
    return Events.COLUMNS;
  }

  @Override
  public boolean isDimension(Source table, int column) {
    return Events.COLUMNS.get(column).name().equals("k");
  }

  @Override
  public long approximateRows(Source table) {
    return RandomJoins.TABLES.getOrDefault(table.toString(), 0);
  }
}
