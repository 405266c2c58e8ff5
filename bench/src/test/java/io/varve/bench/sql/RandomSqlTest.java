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
import io.varve.query.sql.Lexed;
import io.varve.query.sql.LocalStages;
import io.varve.query.sql.PlannedQuery;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.SqlQuery;
import io.varve.schema.Column;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.segment.IndexedSegment;
import io.varve.segment.RowBatch;
import io.varve.segment.RowBatchBuilder;
import io.varve.segment.RowSet;
import io.varve.segment.Segment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.TimeIndex;
import java.lang.foreign.MemorySegment;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Seeded random SQL against DuckDB, in one process, over each way that rows are held. {@code
 * -Dsql.shapes=N -Dsql.first=M} runs other seeds.
 */
class RandomSqlTest {
  private static final List<List<Object>> ROWS = Events.rows(1, 6000);
  private static final int STORES = 2;

  private final SqlPlanner planner = new SqlPlanner();
  private final Vocabulary vocabulary =
      new Vocabulary(1, new Vocabulary.Translations(1 << 20), () -> true);
  private long projectionRows;

  private record Layout(String name, List<Consumer<Scan>> parts) {}

  @Test
  void agreesWithDuckDb() throws SQLException {
    TableSchema byKey = Events.schema(Granularity.HOUR, List.of("k"), Events.PROJECTIONS);
    RowBatch sorted = batch(ROWS).sorted(byKey);
    RowBatch unsorted = batch(ROWS);
    List<Layout> layouts =
        List.of(
            new Layout("in a batch", List.of(scan -> scan.add(unsorted))),
            new Layout("in a sorted batch", List.of(scan -> scan.add(sorted))),
            segments("in plain segments", Events.schema(Granularity.DAY, List.of(), List.of())),
            segments("in hours by k with projections", byKey),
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
      PlannedQuery plan =
          planner.plan(Lexed.of(new SqlQuery(sql, List.of(), zone, 0)), _ -> Events.COLUMNS);
      RowBatch rows = LocalStages.run(plan, 1, scatter(plan, layout), Limits.NONE);
      return IntStream.range(0, rows.rows())
          .mapToObj(row ->
              IntStream.range(0, rows.width()).mapToObj(column -> rows.value(column, row)).toList())
          .toList();
    } catch (RuntimeException e) {
      throw new AssertionError(
          "Failed with rows " + layout.name() + " and zone " + zone + ": " + sql, e);
    }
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
        layout.parts().get(part).accept(scan);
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
    List<Consumer<Scan>> parts = new ArrayList<>();
    ROWS.stream()
        .collect(
            groupingBy(
                row -> schema.segmentGranularity().floor((Long) row.getFirst()),
                TreeMap::new,
                toList()))
        .forEach((_, rows) -> {
          Segment segment =
              Segment.open(MemorySegment.ofArray(SegmentWriter.write(schema, batch(rows)).bytes()));
          parts.add(scan -> add.accept(scan, segment));
        });
    return new Layout(name, parts);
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
