package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.query.plan.Value;
import io.varve.query.sql.expr.Blanks;
import io.varve.query.sql.expr.ParameterType;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.Source;
import io.varve.schema.ColumnType;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A driver may cut a value to fit the type that it is told, and text is read by that type. */
final class TypingTest {
  private static final Pattern PARAMETER = Pattern.compile("\\$(\\d)");

  private final SmallTables tables =
      new SmallTables()
          .with("t", "n long, price cents, ratio double, s string, ok boolean, ids long[]", "1")
          .with("rates", "k string, v cents", "de 1.50");

  private static List<Blanks.Mark> marksOf(String sql) {
    return PARAMETER
        .matcher(sql)
        .results()
        .map(it -> new Blanks.Mark(Integer.parseInt(it.group(1)) - 1, null))
        .toList();
  }

  private static Lexed lexed(String sql, Value value) {
    List<Value> values = Collections.nCopies(marksOf(sql).size(), value);
    return Lexed.of(
        new SqlQuery(PARAMETER.matcher(sql).replaceAll("?"), values, "Europe/Berlin", 0)
            .withPostgres(true));
  }

  private static String spelled(Map<Integer, ParameterType> types) {
    return IntStream.range(0, types.size())
        .mapToObj(i -> String.valueOf(types.get(i)))
        .collect(Collectors.joining(" "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT price FROM t WHERE t.n > $1 AND price > 1.5 => BIGINT
          SELECT price + n * 2 / $1 FROM t => BIGINT
          SELECT COUNT(price) / $1 FROM t => BIGINT
          SELECT price * n > $1, $2 < n + price, ratio > $3, ok = $4, s = $5 FROM t => DECIMAL DECIMAL DOUBLE BOOLEAN TEXT
          SELECT SUM(price) * 100 / $1, SUM(n) * 100 / $2 FROM t => DECIMAL DECIMAL
          SELECT SUM(price * n) BETWEEN 1 AND $1 FROM t => DECIMAL
          SELECT SUM(n) OVER () / $1, SUM(COUNT(*)) OVER () / $2, MAX(n) OVER () / $3 FROM t GROUP BY n => DECIMAL DECIMAL BIGINT
          SELECT ROUND(n, 2) / $1, FLOOR(n) / $2, CEIL(n) / $3, TRUNC(n) / $4 FROM t => DECIMAL DECIMAL DECIMAL DECIMAL
          SELECT SIGN(n) * $1, DIV(n, 2) / $2, ABS(n) / $3, MOD(n, 2) / $4 FROM t => DECIMAL DECIMAL BIGINT BIGINT
          SELECT FLOOR(n / $1) * $1, SUBSTRING(s, ROUND(n)), MILLIS_TO_TIMESTAMP(DIV(n, 2)) FROM t => BIGINT
          SELECT AVG(n) > $1 FROM t => DECIMAL
          SELECT n::float / 2 > $1 FROM t => DOUBLE
          SELECT * FROM (SELECT AVG(n) AS n FROM t) WHERE n > $1 => DECIMAL
          WITH m(n) AS (SELECT SUM(n) FROM t GROUP BY s) SELECT n FROM m WHERE n > $1 => DECIMAL
          SELECT n FROM t WHERE n >= $1 * price => DECIMAL
          SELECT n FROM t WHERE n IN ($1, 1.5) AND $2 IN (SELECT price FROM t) => DECIMAL DECIMAL
          SELECT COALESCE(n, $1), CASE WHEN $2 THEN $3 ELSE price END, NULLIF($4, n) FROM t => BIGINT BOOLEAN DECIMAL BIGINT
          SELECT n FROM t UNION SELECT $1 => BIGINT
          SELECT n FROM t WHERE $1 IS NULL OR price = $1 => DECIMAL
          SELECT price * $1 FROM t WHERE n > $1 => DECIMAL
          SELECT n / $1 FROM (SELECT n FROM t WHERE price > $1) => DECIMAL
          SELECT n % $1, COUNT(*) FROM t GROUP BY n % $1 LIMIT $2 OFFSET $3 => BIGINT BIGINT BIGINT
          SELECT CASE WHEN $1 IS NULL THEN s END FROM t GROUP BY CASE WHEN $1 IS NULL THEN s END => TEXT
          SELECT ROUND($1, $2), -$3, SUBSTRING(s, $4), s LIKE $5 FROM t => DECIMAL BIGINT DECIMAL BIGINT TEXT
          SELECT __time > $1, __time::date = $2, __time AT TIME ZONE $3 < $4 FROM t => INSTANT DATE TEXT CLOCK
          SELECT ($1)::date, CAST($2 AS TIMESTAMP), ($3)::numeric, TRY_CAST($4 AS BIGINT) => DATE CLOCK DECIMAL TEXT
          SELECT __time::date + INTERVAL '1' DAY > $1, DATE_TRUNC('month', __time::date) > $2 FROM t => CLOCK INSTANT
          SELECT __time > NOW() - $1 * INTERVAL '1 day', EXTRACT(HOUR FROM __time) = $2 FROM t => DECIMAL DECIMAL
          SELECT DATE_TRUNC($1, $2), TIME_FLOOR(__time, $3), TO_CHAR(__time, $4) FROM t => TEXT INSTANT TEXT TEXT
          SELECT APPROX_QUANTILE(n, $1), STRING_AGG(s, $2) FROM t => DOUBLE TEXT
          SELECT LAG(price, $1, $2) OVER (ORDER BY n), COUNT(*) OVER (ORDER BY price RANGE $3 PRECEDING) FROM t => BIGINT DECIMAL DECIMAL
          SELECT ARRAY[SUM(n), $1], ARRAY_CONTAINS(ids, EXTRACT(HOUR FROM __time)) FROM t GROUP BY ids, __time => BIGINT
          SELECT ARRAY_CONTAINS(ids, $1), ids = $2 FROM t => BIGINT BIGINT_ARRAY
          SELECT n FROM t JOIN rates ON s = k AND v > $1 WHERE EXISTS (SELECT 1 FROM rates r WHERE r.k = s AND n > $2) => DECIMAL BIGINT
          """)
  void anOpenParameterTakesTheTypeOfItsPlace(String sql, String expected) {
    Typing found =
        Typing.ofQuery(lexed(sql, Value.nullOf(ColumnType.STRING)), marksOf(sql), tables);
    assertThat(spelled(found.inferred())).isEqualTo(expected);
    assertThat(found.ofAnyValues()).isTrue();
  }

  @Test
  void onlyTheNameOfATableIsRead() {
    String sql = "SELECT LOOKUP(s, $1) * $2 FROM t";
    Typing found = Typing.ofQuery(lexed(sql, Value.ofString("rates")), marksOf(sql), tables);
    assertThat(found.inferred()).containsEntry(1, ParameterType.DECIMAL);
    assertThat(found.ofAnyValues()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"VALUES ($1, $2, $3, $4, $5, $6, $7)", "SELECT $1, $2, $3, $4, $5, $6, $7"})
  void anInsertedParameterTakesTheTypeOfItsColumn(String sql) {
    Lexed rows = lexed(sql, Value.nullOf(ColumnType.STRING));
    assertThat(
            spelled(
                Typing.ofInserted(
                    rows, marksOf(sql), tables.columns(new Source.Table("t")), tables)))
        .isEqualTo("INSTANT BIGINT DECIMAL DOUBLE TEXT BOOLEAN BIGINT_ARRAY");
  }
}
