package io.varve.query.sql;

import io.varve.query.exec.Limits;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/** The table {@code t}: twelve rows, one every 20 minutes from 2027-01-05 10:00 UTC. */
final class SampleSql {
  static final long START = millis("2027-01-05T10:00:00Z");
  static final long NOW = millis("2027-01-05T14:30:00Z");
  static final TableSchema SCHEMA =
      new TableSchema(
          new TimeSpec("ts", TimeSpec.Format.MILLIS),
          List.of(
              Column.TIME,
              new Column("k", ColumnType.LONG),
              new Column("s", ColumnType.STRING),
              new Column("x", ColumnType.DOUBLE)),
          Granularity.HOUR,
          List.of("k"),
          List.of(),
          null);
  static final Schemas SCHEMAS =
      table -> table.equals(new Source.Table("t")) ? SCHEMA.columns() : null;

  private static final RowBatch ROWS = rows();

  private SampleSql() {}

  static long millis(String time) {
    return Instant.parse(time).toEpochMilli();
  }

  static SqlQuery query(String sql, Value... parameters) {
    return new SqlQuery(sql, List.of(parameters), "UTC", NOW);
  }

  static PlannedQuery plan(SqlPlanner planner, String sql, Value... parameters) {
    return planner.plan(Lexed.of(query(sql, parameters)), SCHEMAS);
  }

  static List<List<Object>> run(String sql, Value... parameters) {
    return run(plan(new SqlPlanner(), sql, parameters));
  }

  static List<List<Object>> run(PlannedQuery plan) {
    RowBatch input = plan.source() instanceof Source.Nothing ? RowBatch.of(1, List.of()) : ROWS;
    RowBatch rows = LocalStages.run(plan, 0, input, Limits.NONE);
    return IntStream.range(0, rows.rows())
        .mapToObj(row ->
            IntStream.range(0, rows.width()).mapToObj(column -> rows.value(column, row)).toList())
        .toList();
  }

  private static RowBatch rows() {
    RowBatchBuilder rows = new RowBatchBuilder(SCHEMA.types());
    for (int i = 0; i < 12; i++) {
      rows.putLong(0, START + i * 1_200_000L);
      rows.putLong(1, i % 3);
      if (i > 0) {
        rows.putString(2, i % 2 == 0 ? "a" : "B");
      }
      rows.putDouble(3, i / 2.0);
      rows.endRow();
    }
    return rows.build();
  }
}
