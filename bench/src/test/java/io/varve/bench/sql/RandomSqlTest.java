package io.varve.bench.sql;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.base.Mappers;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.exec.kernel.Vocabulary;
import io.varve.query.exec.read.Span;
import io.varve.query.function.Functions;
import io.varve.query.plan.Select;
import io.varve.query.sql.SqlPlanner;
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
import io.varve.segment.IndexedSegment;
import io.varve.segment.RowSet;
import io.varve.segment.Segment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.TimeIndex;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import java.lang.foreign.MemorySegment;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Seeded random SQL against DuckDB, in one process, over each way that rows are held. {@code
 * -Dsql.shapes=N -Dsql.first=M} runs other seeds.
 */
class RandomSqlTest {
  private static final List<List<Object>> ROWS = Events.rows(1, 6000);
  private static final int STORES = 2;

  /** The table's own rows, made anew through each way in which a union, a join or a window runs. */
  private static final List<String> DISGUISES =
      List.of(
          "SELECT * FROM events WHERE b UNION ALL SELECT * FROM events WHERE b IS NOT TRUE",
          "SELECT e.__time, id, e.k, o.n, o.x, o.s, e.u, o.b FROM events e JOIN events o USING (id)",
          "SELECT __time, id, j AS k, n, x, s, v AS u, b FROM events LEFT JOIN (SELECT DISTINCT k AS j FROM events) d ON k = j LEFT JOIN (SELECT DISTINCT u AS v FROM events) f ON u = v",
          "SELECT __time, id, k, n * unit AS n, x, s, u, b FROM events JOIN (SELECT DISTINCT id AS i, 1 AS unit FROM events) d ON id = i",
          "SELECT __time, id, k, n, x, s, v AS u, b FROM events FULL JOIN (SELECT id AS i, MAX(u) AS v FROM events GROUP BY 1) d ON id = i",
          "SELECT __time, id, k, n, x, s, u, b FROM events CROSS JOIN (SELECT 1 AS c UNION ALL SELECT 2) d WHERE c = 1",
          "SELECT __time, id, k, n, MAX(x) OVER (PARTITION BY id) AS x, s, u, b FROM events");

  private static final Schemas SCHEMAS =
      new Schemas() {
        @Override
        public List<Column> columns(Source table) {
          return Events.COLUMNS;
        }

        @Override
        public boolean isDimension(Source table, int column) {
          return true;
        }
      };

  private final SqlPlanner planner = new SqlPlanner();
  private final Vocabulary vocabulary =
      new Vocabulary(1, new Vocabulary.Translations(1 << 20), () -> true);
  private long projectionRows;

  private record Layout(String name, List<BiConsumer<Scan, CompiledSelect>> parts) {}

  @Test
  void agreesWithDuckDb() throws SQLException {
    TableSchema byKey = Events.schema(Granularity.HOUR, List.of("k"), Events.PROJECTIONS);
    RowBatch sorted = batch(ROWS).sorted(byKey);
    RowBatch unsorted = batch(ROWS);
    List<Layout> layouts =
        List.of(
            new Layout("in a batch", List.of((scan, _) -> scan.add(unsorted))),
            new Layout("in a sorted batch", List.of((scan, _) -> scan.add(sorted))),
            segments("in plain segments", Events.schema(Granularity.DAY, List.of(), List.of())),
            segments("in hours by k with projections", byKey),
            new Layout(
                "in a summary of hours by k",
                List.of(new Summarized(byKey, write(byKey, ROWS))::addTo)),
            segments("through time indexes of hours by k", byKey, RandomSqlTest::addThroughIndex),
            segments(
                "in days by u with projections",
                Events.schema(Granularity.DAY, List.of("u", "k"), Events.PROJECTIONS)));
    List<RandomQuery> queries =
        RandomQuery.ofShapes(
            Integer.getInteger("sql.first", 0), Integer.getInteger("sql.shapes", 400));
    int withRows = 0;
    try (DuckDb duck = new DuckDb(ROWS)) {
      for (RandomQuery query : queries) {
        DuckDb.Expected expected = duck.answer(query);
        withRows += expected.rows().isEmpty() ? 0 : 1;
        layouts.forEach(layout ->
            expected.check(layout.name(), run(query.sql().varve(), query.zone(), layout)));
      }
    }
    assertThat(withRows).as("queries with rows").isGreaterThan(queries.size() / 2);
    assertThat(projectionRows).as("rows read from projections").isPositive();
    assertThat(vocabulary.size()).as("strings numbered by a vocabulary").isGreaterThan(10);
  }

  @Test
  void agreesWithDuckDbThroughUnionsJoinsAndWindows() throws SQLException {
    Layout layout =
        segments(
            "in hours by k", Events.schema(Granularity.HOUR, List.of("k"), Events.PROJECTIONS));
    try (DuckDb duck = new DuckDb(ROWS)) {
      for (RandomQuery query :
          RandomQuery.ofShapes(
              Integer.getInteger("sql.first", 0), Integer.getInteger("sql.shapes", 400) / 8)) {
        DuckDb.Expected expected = duck.answer(query);
        for (String disguise : DISGUISES) {
          String sql = query.sql().varve().replace("FROM events", "FROM (" + disguise + ") events");
          expected.check(disguise, run(sql, query.zone(), layout));
        }
      }
    }
  }

  @Test
  void approximationsAreNearDuckDbsExactAnswers() throws SQLException {
    Layout layout = segments("in hours", Events.schema(Granularity.HOUR, List.of("k"), List.of()));
    List<List<Object>> actual =
        run(
            "SELECT b, APPROX_COUNT_DISTINCT(id), APPROX_COUNT_DISTINCT_DS_HLL(s), APPROX_QUANTILE_DS(id, 0.9) FROM events GROUP BY 1 ORDER BY 1",
            "UTC",
            layout);
    try (DuckDb duck = new DuckDb(ROWS)) {
      List<List<Object>> exact =
          duck.rows(
              "SELECT b, COUNT(DISTINCT id), COUNT(DISTINCT s), quantile_disc(id, 0.9) FROM events GROUP BY 1 ORDER BY 1 NULLS FIRST");
      assertThat(actual).hasSameSizeAs(exact);
      for (int row = 0; row < exact.size(); row++) {
        for (int column = 1; column <= 3; column++) {
          assertThat(((Number) actual.get(row).get(column)).doubleValue())
              .isCloseTo(((Number) exact.get(row).get(column)).doubleValue(), withinPercentage(6));
        }
      }
    }
  }

  private List<List<Object>> run(String sql, String zone, Layout layout) {
    try {
      Lexed query = Lexed.of(new SqlQuery(sql, List.of(), zone, 0));
      PlanRunner runner = runnerOn(layout);
      PlannedQuery plan = planner.plan(query, SCHEMAS);
      RowBatch rows =
          runner
              .run(
                  plan.source() instanceof Source.Compound
                      ? planner.resolve(query, SCHEMAS, runner)
                      : plan,
                  false)
              .join();
      return IntStream.range(0, rows.rows())
          .mapToObj(row ->
              IntStream.range(0, rows.width())
                  .mapToObj(column -> value(rows, plan.columns().get(column), column, row))
                  .toList())
          .toList();
    } catch (RuntimeException e) {
      throw new AssertionError(
          "Failed with rows " + layout.name() + " and zone " + zone + ": " + sql, e);
    }
  }

  /** DuckDB is given each literal as a DOUBLE, and quarters are exact in both types. */
  private static Object value(RowBatch rows, Column type, int column, int row) {
    Object value = rows.value(column, row);
    return value instanceof Long units && type.decimal() != null
        ? type.decimal().valueOf(units).doubleValue()
        : value;
  }

  private PlanRunner runnerOn(Layout layout) {
    return new PlanRunner() {
      @Override
      public CompletableFuture<RowBatch> run(PlannedQuery plan, boolean lookup) {
        return CompletableFuture.completedFuture(
            plan.source() instanceof Source.Table
                ? LocalStages.run(
                    Regrouping.of(plan), 1, scatter(Regrouping.of(plan), layout), Limits.NONE)
                : LocalStages.runAll(plan, Limits.NONE));
      }

      @Override
      public Limits limits() {
        return Limits.NONE;
      }
    };
  }

  /** As in a cluster, the plan and the partial results travel as bytes. */
  private RowBatch scatter(PlannedQuery plan, Layout layout) {
    Select sent =
        Mappers.BINARY.readValue(
            Mappers.BINARY.writeValueAsBytes(plan.stages().getFirst()), Select.class);
    CompiledSelect select =
        CompiledSelect.compile(
            sent, plan.input().stream().map(Column::type).toList(), Functions.LIBRARY);
    Scan router = select.open(plan.params(), Limits.NONE);
    for (int store = 0; store < STORES; store++) {
      Scan scan =
          store == 0 && select.wordColumn() >= 0
              ? select.open(plan.params(), Limits.NONE, vocabulary)
              : select.open(plan.params(), Limits.NONE);
      for (int part = store; part < layout.parts().size(); part += STORES) {
        layout.parts().get(part).accept(scan, select);
      }
      projectionRows += scan.stats().projectionRows();
      ByteBuf partial = Unpooled.buffer();
      scan.writePartial(partial);
      router.mergePartial(partial);
    }
    return router.finish();
  }

  private static void addThroughIndex(Scan scan, Segment segment) {
    long step = Events.HOUR / 20;
    RowSet indexed = new IndexedSegment(segment, List.of(), new TimeIndex(segment.raw()));
    for (long from = segment.minTime(); from <= segment.maxTime(); from += step) {
      Span times = new Span(from, from + step - 1);
      scan.add(indexed, times, 0, 1);
    }
  }

  private static Layout segments(String name, TableSchema schema) {
    return segments(name, schema, Scan::add);
  }

  private static Layout segments(String name, TableSchema schema, BiConsumer<Scan, Segment> add) {
    List<BiConsumer<Scan, CompiledSelect>> parts = new ArrayList<>();
    write(schema, ROWS).forEach(segment -> parts.add((scan, _) -> add.accept(scan, segment)));
    return new Layout(name, parts);
  }

  static List<Segment> write(TableSchema schema, List<List<Object>> all) {
    List<Segment> segments = new ArrayList<>();
    all.stream()
        .collect(
            groupingBy(
                row -> schema.segmentGranularity().floor((Long) row.getFirst()),
                TreeMap::new,
                toList()))
        .forEach((_, rows) -> {
          Segment segment =
              Segment.open(MemorySegment.ofArray(SegmentWriter.write(schema, batch(rows)).bytes()));
          segments.add(segment);
        });
    return segments;
  }

  private static RowBatch batch(List<List<Object>> rows) {
    RowBatchBuilder builder =
        new RowBatchBuilder(Events.COLUMNS.stream().map(Column::type).toList());
    for (List<Object> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        switch (row.get(column)) {
          case Long value -> builder.putLong(column, value);
          case Double value -> builder.putDouble(column, value);
          case Boolean value -> builder.putBoolean(column, value);
          case String value -> builder.putString(column, value);
          case null, default -> builder.putNull(column);
        }
      }
      builder.endRow();
    }
    return builder.build();
  }
}
