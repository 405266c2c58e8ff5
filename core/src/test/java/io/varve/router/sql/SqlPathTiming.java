package io.varve.router.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.Clock;
import io.varve.http.JsonBody;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.Schemas;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Prints what each step of a router's SQL path costs on one thread. Run by hand, not a test. */
final class SqlPathTiming {
  private static final int VARIANTS = 4096;
  private static final long START = 1_799_143_200_000L;
  private static final List<Column> COLUMNS =
      List.of(Column.TIME, new Column("k", ColumnType.LONG), new Column("n", ColumnType.LONG));
  private static final Schemas SCHEMAS = _ -> COLUMNS;

  private SqlPathTiming() {}

  static void main() {
    timePlans(
        "hit, MILLIS_TO_TIMESTAMP", i -> query(i, "MILLIS_TO_TIMESTAMP(" + (START + i) + ")"));
    timePlans(
        "hit, TIMESTAMP literal",
        i -> query(i, "TIMESTAMP '" + Instant.ofEpochMilli(START + i) + "'"));
    timePlans(
        "hit, CURRENT_TIMESTAMP - INTERVAL", i -> query(i, "CURRENT_TIMESTAMP - INTERVAL '1' DAY"));
    SqlQuery sample = query(1, "MILLIS_TO_TIMESTAMP(1)");
    SqlPlanner planner = new SqlPlanner();
    AtomicLong unique = new AtomicLong();
    time(
        "new LIMIT: bind", _ -> plan(planner, sample.sql() + " LIMIT " + unique.incrementAndGet()));
    time(
        "new shape: parse and bind",
        _ -> plan(planner, sample.sql().replace("total", "c" + unique.incrementAndGet())));
    byte[] body =
        ("{\"query\":\"" + sample.sql() + "\",\"context\":{\"timeout\":5000}}").getBytes(UTF_8);
    time("read the request", _ -> JsonBody.parse(body, SqlRequest.class).toQuery(0).sql().length());
    RowBatch rows = hourOfMinutes();
    QueryLog log = new QueryLog(Clock.SYSTEM, Duration.ofSeconds(1));
    SqlResult result = new SqlResult(COLUMNS, rows, 1, false, false, 0);
    time(
        "name and log the query",
        i -> {
          log.answered(
              log.start(new QueryLog.Caller(QueryEndpoint.newQueryId(), ""), "", sample),
              sample,
              result);
          return i;
        });
    ResultWriter.Layout layout = new ResultWriter.Layout(ResultFormat.OBJECT, false, false, false);
    for (ZoneId zone : List.of(ZoneOffset.UTC, ZoneId.of("America/New_York"))) {
      time(
          "write 60 rows in " + zone,
          _ ->
              ResultWriter.write(COLUMNS, rows, layout, zone, QueryMemory.UNCOUNTED)
                  .readableBytes());
    }
  }

  private static int plan(SqlPlanner planner, String sql) {
    return planner.plan(Lexed.of(new SqlQuery(sql, List.of(), "UTC", 0)), SCHEMAS).stages().size();
  }

  private static SqlQuery query(int key, String from) {
    String sql =
        """
        SELECT TIME_FLOOR(__time, 'PT1M') AS t, SUM(n) AS total, COUNT(*) AS events FROM events \
        WHERE k = %d AND __time >= %s AND __time < %s GROUP BY 1 ORDER BY 1\
        """
            .formatted(key, from, from);
    return new SqlQuery(sql, List.of(), "UTC", START);
  }

  private static RowBatch hourOfMinutes() {
    RowBatchBuilder rows = new RowBatchBuilder(COLUMNS.stream().map(Column::type).toList());
    for (int minute = 0; minute < 60; minute++) {
      rows.putLong(0, START + minute * 60_000L);
      rows.putLong(1, 123_456_789L * minute);
      rows.putLong(2, 1000L + minute);
      rows.endRow();
    }
    return rows.build();
  }

  private static void timePlans(String name, IntFunction<SqlQuery> form) {
    SqlPlanner planner = new SqlPlanner();
    List<SqlQuery> queries = IntStream.range(0, VARIANTS).mapToObj(form).toList();
    time(name, i -> planner.plan(Lexed.of(queries.get(i)), SCHEMAS).params().values().size());
  }

  /** The best of the rounds that fit in ten seconds. */
  private static void time(String name, IntUnaryOperator step) {
    long best = Long.MAX_VALUE;
    long sum = 0;
    for (long end = System.nanoTime() + 10_000_000_000L; System.nanoTime() < end; ) {
      long start = System.nanoTime();
      sum += IntStream.range(0, VARIANTS).map(step).sum();
      best = Math.min(best, System.nanoTime() - start);
    }
    System.out.printf("%-36s %8.2f us (checksum %d)%n", name, best / 1e3 / VARIANTS, sum % 10);
  }
}
