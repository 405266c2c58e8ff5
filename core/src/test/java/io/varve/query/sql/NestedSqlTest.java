package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** JSON values and arrays in SQL. In random statements, «a¦b» is a in Varve and b in DuckDB. */
final class NestedSqlTest {
  private static final String COLUMNS = "id long, s string, j json, tags string[], ids long[]";

  private final Random random = new Random(Long.getLong("sql.first", 1));
  private final SmallTables tables =
      new SmallTables()
          .with(
              "t",
              COLUMNS,
              "1 [7] {\"p\":10.005,\"a.b\":{\"n\":9007199254740993},\"q\":\"\\\"},\"} [\"a\",\"a\",null] [1,2]; 2 x null [] null");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          JSON_VALUE(j, '$.p' RETURNING DECIMAL(18,3)) * 3  | 30.015; null
          JSON_VALUE(j, '$[''a.b''].n' RETURNING BIGINT)    | 9007199254740993; null
          JSON_VALUE(j, '$.q')                              | "},; null
          JSON_VALUE(j, '$."a.b"')                          | null; null
          JSON_VALUE(JSON_QUERY(j, '$."a.b"'), '$.n')       | 9007199254740993; null
          JSON_VALUE(TRY_PARSE_JSON(s), '$[-1]')            | 7; null
          JSON_VALUE('{ "a" : 1 }', '$.a')                  | 1; 1
          JSON_VALUE('[[1]]', '$[0]' RETURNING BIGINT ARRAY) | [1]; [1]
          ARRAY_CONTAINS(tags, NULL)                        | true; false
          ARRAY_CONTAINS(tags, 'a","a')                     | false; false
          ids = ARRAY[1, 2]                                 | true; null
          COALESCE(ids, CAST('[ ]' AS BIGINT ARRAY))        | [1,2]; []
          ARRAY_LENGTH(LAG(ids) OVER (ORDER BY id))         | null; 2
          ARRAY_LENGTH((SELECT LATEST(ids) FROM t))         | 2; 2
          """)
  void values(String expression, String rows) {
    assertThat(tables.select("SELECT " + expression + " FROM t ORDER BY id")).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT JSON_VALUE(j, '$.a[*]') FROM t                     | without wildcards
          SELECT JSON_VALUE(s, '$.a') FROM t                        | 'x' is not JSON
          SELECT JSON_VALUE(j, '$.a' DEFAULT 1 ON EMPTY) FROM t     | Expected JSON_VALUE
          SELECT JSON_VALUE('[9223372036854775808]', '$[0]' RETURNING BIGINT) FROM t | Cannot cast
          SELECT JSON_VALUE('[1e30]', '$[0]' RETURNING TIMESTAMP) FROM t | Cannot cast
          SELECT JSON_VALUE('[1e30]', '$[0]' RETURNING DECIMAL(9,2)) FROM t | does not fit
          SELECT JSON_VALUE(j, '$.p' RETURNING BIGINT ARRAY) FROM t | array
          SELECT JSON_QUERY(j, '$.a' WITH ARRAY WRAPPER) FROM t     | Expected JSON_QUERY
          SELECT ARRAY_CONTAINS(ids, '1') FROM t                    | add a CAST
          SELECT ARRAY_CONTAINS(ids, 1.5) FROM t                    | not a DECIMAL
          SELECT SUM(ids) FROM t                                    | needs a number
          SELECT CONCAT(ids, ids) FROM t                            | Concatenating
          SELECT ARRAY_LENGTH(s) FROM t                             | needs an array
          SELECT 1 FROM t WHERE tags = 'a'                          | ARRAY_CONTAINS
          SELECT 1 FROM t WHERE tags NOT IN ('a', 'b')              | ARRAY_CONTAINS
          SELECT 1 FROM t WHERE tags IN (SELECT s FROM t)           | ARRAY_CONTAINS
          SELECT 1 FROM t a JOIN t b ON a.tags = b.s                | ARRAY_CONTAINS
          SELECT 1 FROM t WHERE JSON_QUERY(j, '$.q') = 'a'          | JSON_VALUE
          SELECT 1 FROM t WHERE ids < ARRAY[10]                     | ARRAY_CONTAINS
          SELECT 1 FROM t WHERE tags LIKE 'a%'                      | ARRAY_CONTAINS
          SELECT 1 FROM t LEFT JOIN UNNEST(tags) u(e) ON TRUE       | Expected CROSS JOIN UNNEST
          SELECT 1 FROM t, UNNEST(tags)                             | Expected CROSS JOIN UNNEST
          SELECT 1 FROM t, UNNEST(tags) WITH ORDINALITY u(e)        | Expected CROSS JOIN UNNEST
          SELECT 1 FROM t, UNNEST(ARRAY[1]) u(e)                    | constant array
          """)
  void refusals(String sql, String why) {
    assertThatThrownBy(() -> tables.select(sql))
        .isInstanceOf(VarveException.class)
        .hasMessageContaining(why);
  }

  /** Each row gives a JSON value, and the SQL value whose casts it must agree with. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1767225600123         | 1767225600123         | TIMESTAMP DATE BIGINT DOUBLE DECIMAL(18,2) BOOLEAN VARCHAR
          1.7672256e12          | 1767225600000         | TIMESTAMP DATE BIGINT DOUBLE DECIMAL(18,2) BOOLEAN
          2026                  | '2026-01-01'          | TIMESTAMP DATE
          2026.5                | 2026.5                | TIMESTAMP DATE
          20260105              | 20260105              | TIMESTAMP DATE
          -2.5                  | -2.5                  | TIMESTAMP DATE BIGINT DOUBLE DECIMAL(18,2) BOOLEAN VARCHAR
          0.0                   | 0.0                   | TIMESTAMP BIGINT DOUBLE BOOLEAN
          9223372036854775807   | 9223372036854775807   | BIGINT DOUBLE BOOLEAN
          true                  | TRUE                  | BIGINT INTEGER DOUBLE BOOLEAN VARCHAR
          false                 | 0                     | BIGINT DOUBLE DECIMAL(18,2) BOOLEAN
          true                  | NULL                  | TIMESTAMP DATE
          "2026-01-02 03:04:05" | '2026-01-02 03:04:05' | TIMESTAMP DATE BIGINT DOUBLE BOOLEAN VARCHAR
          "12.5"                | '12.5'                | BIGINT DOUBLE DECIMAL(18,2) BOOLEAN VARCHAR
          "true"                | 'true'                | BIGINT DOUBLE BOOLEAN VARCHAR
          null                  | NULL                  | TIMESTAMP DATE BIGINT DOUBLE DECIMAL(18,2) BOOLEAN VARCHAR
          [1]                   | NULL                  | TIMESTAMP DATE BIGINT DOUBLE DECIMAL(18,2) BOOLEAN VARCHAR
          {"a":1}               | NULL                  | TIMESTAMP DATE BIGINT DOUBLE DECIMAL(18,2) BOOLEAN VARCHAR
          """)
  void returningCastsAsTheValuesOwnTypeWould(String json, String sql, String types) {
    for (String type : types.split(" ", -1)) {
      assertThat(
              tables.select(
                  "SELECT JSON_VALUE('[%s,' || id || ']', '$[0]' RETURNING %s) FROM t"
                      .formatted(json, type)))
          .as(type)
          .isEqualTo(tables.select("SELECT CAST(%s AS %s) FROM t".formatted(sql, type)));
    }
  }

  @Test
  void theArrayOfAJoinedTableOfOneRowIsUnnested() {
    tables.with("sole", "many long[]", "[5,6]");
    assertThat(
            tables.bag(
                "SELECT id, n FROM (SELECT * FROM t, (SELECT many FROM sole)) CROSS JOIN UNNEST(many) u(n)"))
        .containsExactly("1 5", "1 6", "2 5", "2 6");
  }

  @Test
  void theStringsMadeForElementsNeedNotFitInMemoryTogether() {
    String ids = IntStream.range(0, 300).boxed().toList().toString().replace(" ", "");
    tables.with("wide", "url string, ids long[]", "a " + ids + "; b " + ids);
    tables.limits = Limits.NONE.withMaxBytes(16 << 20);
    assertThat(
            tables.bag(
                "SELECT url, COUNT(link), RIGHT(MAX(link), 6) FROM (SELECT url, REPEAT(url, 300) || i || '#' || j AS link FROM wide CROSS JOIN UNNEST(ids) u(i) CROSS JOIN UNNEST(ids) v(j)) GROUP BY 1"))
        .containsExactly("a 90000 a99#99", "b 90000 b99#99");
  }

  @Test
  void writesStoreOnlyWhatIsValid() {
    assertThat(tables.write("UPDATE t SET j = '{ \"a\": 1.0 }', tags = ids, ids = ARRAY[id, NULL]"))
        .isEqualTo("1 [7] {\"a\":1.0} [\"1\",\"2\"] [1,null]; 2 x {\"a\":1.0} null [2,null]");
    assertThatThrownBy(() -> tables.write("UPDATE t SET ids = s"))
        .hasMessageContaining("'x' is not JSON");
    assertThatThrownBy(() -> tables.write("UPDATE t SET j = CASE WHEN id = 1 THEN j ELSE s END"))
        .hasMessageContaining("'x' is not JSON");
    assertThatThrownBy(() -> tables.write("UPDATE t SET j = j || ''''"))
        .hasMessageContaining("is not JSON");
  }

  @Test
  void randomStatementsAgreeWithDuckDb() throws SQLException {
    List<String> rows = new ArrayList<>();
    for (int id = 0; id < 1_500; id++) {
      rows.add(
          String.join(
              " ",
              "" + id,
              pick("a", "b", "ab", "null"),
              json(3),
              array(() -> pick("\"a\"", "\"b\"", "\"ab\"", "\"a,\\\"b]\"", "\"é\"", "null")),
              array(() -> pick("1", "2", "12", "-1", "21", "null"))));
    }
    SmallTables varve = new SmallTables().with("t", COLUMNS, String.join("; ", rows));
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duck.createStatement()) {
      statement.execute(
          "SET threads = 1; SET default_null_order = 'nulls_first'; CREATE TABLE t (id BIGINT, s VARCHAR, j JSON, tags VARCHAR[], ids BIGINT[])");
      statement.execute(
          "INSERT INTO t SELECT c[1], nullif(c[2], 'null'), nullif(c[3], 'null'), c[4]::JSON::VARCHAR[], c[5]::JSON::BIGINT[] FROM (SELECT split(unnest(split('"
              + String.join(";", rows)
              + "', ';')), ' ') c)");
      statement.execute(
          "CREATE MACRO scalar_at(j, p) AS CASE WHEN json_type(j, p) NOT IN ('ARRAY', 'OBJECT') THEN json_extract_string(j, p) END");
      int answered = 0;
      int count = Integer.getInteger("sql.shapes", 200);
      for (int i = 0; i < count; i++) {
        String both = query();
        String sql = both.replaceAll("«(.*?)¦.*?»", "$1");
        String expected = rowsOf(statement, both.replaceAll("«.*?¦(.*?)»", "$1"));
        varve.clustered = random.nextBoolean();
        assertThat(varve.select(sql)).as(sql).isEqualTo(expected);
        answered += expected.isEmpty() ? 0 : 1;
      }
      assertThat(answered).isGreaterThan(count / 2);
    }
  }

  private static String rowsOf(Statement duck, String sql) throws SQLException {
    StringJoiner rows = new StringJoiner("; ");
    try (ResultSet result = duck.executeQuery(sql)) {
      while (result.next()) {
        rows.add(result.getString(1) + " " + result.getString(2) + " " + result.getString(3));
      }
    }
    return rows.toString();
  }

  private String query() {
    String from =
        pick(
            "t",
            "t",
            "(SELECT * FROM t WHERE " + filter() + ") t",
            "(SELECT * FROM t WHERE id < 700 UNION ALL SELECT * FROM t WHERE id > 600) t",
            "(SELECT MIN(id) AS id, s, j, tags, ids FROM t GROUP BY s, j, tags, ids) t",
            "(SELECT * FROM t ORDER BY id LIMIT 300) t",
            "(SELECT a.id, a.s, b.j, b.tags, a.ids FROM t a LEFT JOIN t b ON a.id = b.id + 9) t",
            "(SELECT a.id, a.s, a.j, b.tags, a.ids FROM t a JOIN (SELECT * FROM t WHERE id < 12) b ON a.s = b.s) t",
            "(SELECT id, x AS s, j, tags, ids FROM t CROSS JOIN UNNEST(tags) w(x)) t");
    String key = value();
    String filter = filter();
    if (random.nextInt(4) > 0) {
      from +=
          " CROSS JOIN UNNEST("
              + pick("tags", "tags", "ARRAY[s, 'b']", "CASE WHEN id % 2 = 0 THEN tags END")
              + ") AS u(e)";
      key = pick(key, "e", "u.e", "UPPER(e)");
      filter =
          pick(filter, "e = 'a'", filter + " AND e <> s", filter + " OR e LIKE 'a%'", "e IS NULL");
      if (random.nextBoolean()) {
        from +=
            pick(
                " CROSS JOIN UNNEST(ids) v(f)",
                " CROSS JOIN UNNEST(tags) v(f)",
                " CROSS JOIN UNNEST(ARRAY[e, s]) v(f)",
                " JOIN (SELECT s AS k, MAX(id) AS f FROM t GROUP BY 1) v ON k = e",
                " LEFT JOIN (SELECT s AS k, id AS f FROM t WHERE id < 9) v ON k = e",
                " FULL JOIN (SELECT s AS k, id AS f FROM t WHERE id < 5) v ON k = e");
        key = pick(key, "f");
      }
    }
    return random.nextInt(4) > 0
        ? "SELECT %s, COUNT(*), %s FROM %s WHERE %s GROUP BY 1 ORDER BY 1"
            .formatted(key, pick("SUM(id)", "COUNT(DISTINCT s)", "COUNT(*)"), from, filter)
        : "SELECT id, %s, s FROM %s WHERE %s ORDER BY 1, 2, 3 LIMIT 50"
            .formatted(key, from, filter);
  }

  private String value() {
    return pick(
        "s",
        "ARRAY_LENGTH(tags)",
        "«ARRAY_OFFSET(ids, 1)¦ids[2]»",
        "«ARRAY_ORDINAL(tags, 1)¦tags[1]»",
        "«JSON_VALUE¦scalar_at»(j, " + path() + ")",
        "«JSON_QUERY¦nullif(json_extract»(j, " + path() + ")«¦::VARCHAR, 'null')»");
  }

  private String filter() {
    return pick("", "NOT ")
        + pick(
            "id >= 100",
            "ARRAY_CONTAINS(tags, " + pick("'a'", "'é'", "'a,\"b]'", "COALESCE(s, 'b')") + ")",
            "ARRAY_CONTAINS(ids, " + pick("1", "2", "id % 3") + ")",
            "«ARRAY_CONTAINS¦list_has_all»(ids, ARRAY[1, 12])",
            "«ARRAY_OVERLAP¦list_has_any»(tags, ARRAY['b', 'é'])",
            "ARRAY_LENGTH(ids) > 2",
            "«JSON_VALUE¦scalar_at»(j, " + path() + ") IS NULL");
  }

  private String path() {
    return "'$" + pick(".a", ".ab", "[0]", "") + pick("", "", ".a", ".b", "[1]", "[-1]") + "'";
  }

  private String json(int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(4)) {
      case 0 -> pick("1", "-2.5", "true", "null", "\"null\"", "\"a\"", "\"\\\"a\\\":}\\\\\"");
      case 1 -> array(() -> json(depth - 1));
      default ->
          Stream.of("ab", "b", "a")
              .filter(_ -> random.nextInt(4) > 0)
              .map(name -> "\"" + name + "\":" + json(depth - 1))
              .collect(Collectors.joining(",", "{", "}"));
    };
  }

  private String array(Supplier<String> element) {
    return random.nextInt(8) == 0
        ? "null"
        : Stream.generate(element)
            .limit(random.nextInt(6))
            .collect(Collectors.joining(",", "[", "]"));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
