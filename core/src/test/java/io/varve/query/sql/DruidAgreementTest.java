package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.joda.time.DateTime;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import tools.jackson.databind.JsonNode;

/**
 * Compares functions with the answers that Apache Druid 33.0.0 gave to {@code SELECT expression
 * FROM t}. The first line of druid-33.ndjson holds the rows of t. Each later one has an expression,
 * its zone, and Druid's value for each row, with {@code {}} where Druid failed. A line's {@code
 * differs} names the rows in which we answer otherwise on purpose, and {@code why} is listed in
 * docs/guides/druid.md.
 */
class DruidAgreementTest {
  private static final List<Column> COLUMNS =
      List.of(
          Column.TIME,
          new Column("s", ColumnType.STRING),
          new Column("p", ColumnType.STRING),
          new Column("n", ColumnType.LONG),
          new Column("d", ColumnType.DOUBLE),
          new Column("w", ColumnType.STRING),
          new Column("u", ColumnType.STRING));

  @TestFactory
  Stream<DynamicTest> agrees() throws IOException {
    List<JsonNode> lines;
    try (InputStream file = getClass().getResourceAsStream("druid-33.ndjson")) {
      lines =
          new String(file.readAllBytes(), StandardCharsets.UTF_8)
              .lines()
              .map(Mappers.JSON::readTree)
              .toList();
    }
    List<RowBatch> rows = lines.getFirst().valueStream().map(DruidAgreementTest::row).toList();
    return lines.stream()
        .skip(1)
        .map(line -> DynamicTest.dynamicTest(line.get("sql").asString(), () -> check(line, rows)));
  }

  private static void check(JsonNode line, List<RowBatch> rows) {
    String sql = "SELECT " + line.get("sql").asString() + " FROM t";
    SqlQuery query = new SqlQuery(sql, List.of(), line.get("zone").asString(), SampleSql.NOW);
    PlannedQuery plan = new SqlPlanner().plan(Lexed.of(query), _ -> COLUMNS);
    List<Integer> differing = new ArrayList<>();
    for (int row = 0; row < rows.size(); row++) {
      JsonNode druids = line.get("druid").get(row);
      if (!druids.isObject() && !gives(plan, rows.get(row), druids)) {
        differing.add(row);
      }
    }
    assertThat(differing)
        .as("The rows in which %s in %s differs", sql, query.zone())
        .isEqualTo(line.path("differs").valueStream().map(JsonNode::asInt).toList());
  }

  private static boolean gives(PlannedQuery plan, RowBatch row, JsonNode expected) {
    Object value;
    try {
      value = LocalStages.run(plan, 0, row, Limits.NONE).value(0, 0);
    } catch (VarveException refused) {
      return false;
    }
    if (value == null || expected.isNull()) {
      return value == null && expected.isNull();
    }
    return switch (plan.columns().getFirst().type()) {
      case TIMESTAMP -> value.equals(DateTime.parse(expected.asString()).getMillis());
      case DOUBLE ->
          Double.compare((Double) value + 0.0, Double.parseDouble(expected.asString()) + 0.0) == 0;
      default -> value.toString().equals(expected.asString());
    };
  }

  private static RowBatch row(JsonNode fields) {
    RowBatchBuilder row = new RowBatchBuilder(COLUMNS.stream().map(Column::type).toList());
    for (int column = 0; column < COLUMNS.size(); column++) {
      JsonNode field = fields.get(column == 0 ? "ts" : COLUMNS.get(column).name());
      if (!field.isNull()) {
        switch (COLUMNS.get(column).type()) {
          case STRING -> row.putString(column, field.asString());
          case DOUBLE -> row.putDouble(column, field.asDouble());
          default -> row.putLong(column, field.asLong());
        }
      }
    }
    row.endRow();
    return row.build();
  }
}
