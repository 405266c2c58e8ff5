package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write refuses text that stands for a number and is none. */
class TextInWritesTest {
  private final SmallTables tables =
      new SmallTables()
          .with("t", "k long, spend cents, x double", "7 1.00 1; 42 2.00 2; 99 4.00 4")
          .with("u", "s string", "7,42")
          .with(
              "v",
              "s string, k long, spend cents, x double, b boolean",
              "12 0 0.00 0 0; 1,200.00 0 0.00 0 0");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t WHERE k NOT IN ('7,42')",
        "DELETE FROM t WHERE k NOT IN (7, '7,42')",
        "DELETE FROM t WHERE k IN ('7,42')",
        "DELETE FROM t WHERE '7,42' NOT IN (k, spend)",
        "DELETE FROM t WHERE NOT spend = '7,42'",
        "DELETE FROM t WHERE x IS DISTINCT FROM '7,42'",
        "DELETE FROM t WHERE k <> '7' || ',42'",
        "DELETE FROM t WHERE k <> (SELECT s FROM u)",
        "DELETE FROM t WHERE k IN (SELECT k FROM t WHERE k <> '7,42')",
        "UPDATE t SET k = CASE k WHEN '7,42' THEN k ELSE 0 END",
        "UPDATE t SET k = NULLIF(k, '7,42')",
        "UPDATE t SET x = x * '7,42'",
        "UPDATE t SET x = MOD(x, '7,42')",
        "UPDATE t SET x = POWER(x, '7,42')",
        "UPDATE t SET k = CAST('7,42' AS BIGINT)",
        "UPDATE t SET spend = CAST('7,42' AS DECIMAL(9, 2))",
        "REPLACE INTO t OVERWRITE ALL SELECT * FROM t WHERE k = '7,42'"
      })
  void isRefused(String sql) {
    assertThatThrownBy(() -> tables.write(sql)).hasMessageContaining("'7,42' is not a number");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "7d", "0x7", "7 42", "[7]", "NaN", "null"})
  void soIsOtherTextThatNoNumberEquals(String text) {
    assertThatThrownBy(() -> tables.write("DELETE FROM t WHERE k <> '" + text + "'"))
        .hasMessageContaining("is not a number");
  }

  /** N4205. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE v SET spend = CAST(s AS DECIMAL(10, 2))",
        "UPDATE v SET k = s::BIGINT",
        "UPDATE v SET x = CAST(s AS DOUBLE)",
        "UPDATE v SET x = s * 1",
        "UPDATE v SET b = CAST(s AS BOOLEAN) WHERE s <> '12'",
        "UPDATE v SET k = TIMESTAMP_TO_MILLIS(CAST(s AS TIMESTAMP)) WHERE s <> '12'",
        "UPDATE v SET k = JSON_VALUE(PARSE_JSON('[\"' || s || '\"]'), '$[0]' RETURNING BIGINT)",
        "DELETE FROM v WHERE CAST(s AS BIGINT) < 100",
        "REPLACE INTO v OVERWRITE ALL SELECT __time, s, CAST(s AS BIGINT) AS k, spend, x, b FROM v"
      })
  void aColumnsTextThatDoesNotParseFailsAWrite(String sql) {
    assertThatThrownBy(() -> tables.write(sql)).hasMessageContaining("'1,200.00' cannot be read");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SUM(s)",
        "AVG(s)",
        "s + 1",
        "-s",
        "ROUND(s, 1)",
        "ABS(s)",
        "SQRT(s)",
        "LEFT(s, s)",
        "k + '1,200.00'"
      })
  void andAQueryWhereTheConversionIsImplicit(String value) {
    assertThatThrownBy(() -> tables.select("SELECT " + value + " FROM v"))
        .hasMessageContaining("'1,200.00' cannot be read");
  }

  @Test
  void onlyWhatAsksForNullsGetsThem() {
    String query = "SELECT SUM(CAST(s AS DECIMAL(10, 2))) FROM v";
    assertThat(tables.select(query)).isEqualTo("12.00");
    tables.strictCasts = true;
    assertThatThrownBy(() -> tables.select(query)).hasMessageContaining("cannot be read");
    assertThat(tables.select(query + " WHERE s NOT LIKE '%,%'")).isEqualTo("12.00");
    assertThat(tables.select("SELECT CAST(LEFT(s, 0) || ' ' AS BIGINT) FROM v"))
        .isEqualTo("null; null");

    assertThat(
            tables.write(
                "UPDATE v SET spend = TRY_CAST(s AS DECIMAL(10, 2)), k = TRY_CAST(s AS BIGINT), x = TRY_CAST('x' AS DOUBLE)"))
        .isEqualTo("12 12 12.00 null false; 1,200.00 null null null false");
  }

  @Test
  void aQuotedNumberIsStillANumber() {
    assertThat(tables.write("DELETE FROM t WHERE k NOT IN ('7', ' 42', '1.5', '1e30')"))
        .isEqualTo("7 1.00 1.0; 42 2.00 2.0");
  }

  @Test
  void aQueryStillTakesSuchTextAsUnequal() {
    assertThat(tables.select("SELECT COUNT(*) FROM t WHERE k <> 'All'")).isEqualTo("3");
  }
}
