package io.varve.bench.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.DynamicTest;

/**
 * Joins, unions, windows and the like on {@link Events} and two small tables, with DuckDB's
 * answers.
 */
final class DashboardQueries {
  static final String NAMES =
      table(
          "{\"name\": \"name\", \"type\": \"string\"}, {\"name\": \"rate\", \"type\": \"decimal(9,4)\"}");
  static final String TAGS = table("{\"name\": \"tag\", \"type\": \"string\"}");
  static final String NAME_ROWS =
      """
      ts,k,name,rate
      1,0,zero,-0.125
      2,1,one,1
      3,2,two,1.15
      4,3,three,2.25
      5,4,,7.0001
      6,20,twenty,
      """;
  static final String TAG_ROWS =
      """
      ts,k,tag
      1,1,red
      2,1,blue
      3,2,red
      4,,none
      5,30,far
      6,6,green
      7,6,green
      """;

  private static final MathContext DOUBLE_DIGITS = new MathContext(7);

  private DashboardQueries() {}

  private static String table(String columns) {
    return "{\"time\": {\"field\": \"ts\", \"format\": \"millis\"}, \"columns\": [{\"name\": \"k\", \"type\": \"long\"}, "
        + columns
        + "]}";
  }

  /** A test for each query. {@code varve} gives its rows, with a decimal as a BigDecimal. */
  static List<DynamicTest> tests(
      List<List<Object>> events, Function<String, List<List<Object>>> varve)
      throws SQLException, IOException {
    List<DynamicTest> tests = new ArrayList<>();
    try (DuckDb duck = new DuckDb(events);
        InputStream file = DashboardQueries.class.getResourceAsStream("dashboard.sql")) {
      duck.execute("SET default_null_order = 'nulls_first_on_asc_last_on_desc'");
      duck.execute(
          "CREATE TABLE names (__time TIMESTAMP, k BIGINT, name VARCHAR, rate DECIMAL(9,4))");
      duck.execute("CREATE TABLE tags (__time TIMESTAMP, k BIGINT, tag VARCHAR)");
      insert(duck, "names", NAME_ROWS);
      insert(duck, "tags", TAG_ROWS);
      for (String line : new String(file.readAllBytes(), StandardCharsets.UTF_8).lines().toList()) {
        if (!line.startsWith("--")) {
          List<String> spellings = List.of(line.split(" -- ", -1));
          List<String> expected = sorted(duck.rows(spellings.getLast()));
          tests.add(
              DynamicTest.dynamicTest(
                  spellings.getFirst(),
                  () -> assertThat(sorted(varve.apply(spellings.getFirst()))).isEqualTo(expected)));
        }
      }
    }
    return tests;
  }

  private static void insert(DuckDb duck, String table, String csv) throws SQLException {
    for (String row : csv.lines().skip(1).toList()) {
      String[] cells = row.split(",", -1);
      String values =
          Arrays.stream(cells)
              .skip(1)
              .map(cell -> cell.isEmpty() ? "NULL" : "'" + cell + "'")
              .collect(Collectors.joining(", "));
      duck.execute("INSERT INTO %s VALUES (epoch_ms(%s), %s)".formatted(table, cells[0], values));
    }
  }

  private static List<String> sorted(List<List<Object>> rows) {
    return rows.stream()
        .map(row -> row.stream().map(DashboardQueries::spelled).toList().toString())
        .sorted()
        .toList();
  }

  private static String spelled(Object cell) {
    return switch (cell) {
      case Double real -> spelled(BigDecimal.valueOf(real).round(DOUBLE_DIGITS));
      case BigDecimal decimal -> decimal.stripTrailingZeros().toPlainString();
      case null, default -> String.valueOf(cell);
    };
  }
}
