package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.VarveException;
import io.varve.query.sql.parse.Renaming;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The edges of the forms from other dialects. {@code RandomJoinsTest} compares them with DuckDB.
 */
class FormsTest {
  private final SmallTables tables =
      new SmallTables()
          .with(
              "t",
              "id long, zone string, price cents",
              "1 Asia/Tokyo 9.50; 2 America/Adak 120.25; 3 null null");

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT -'7'::int * 2, 1.5::text || 'x', '1.255'::numeric(4, 2), 3::double precision => -14 1.5x 1.26 3.0
          SELECT '[1,2]'::bigint[], '2027-01-05 10:00'::timestamp with time zone => [1,2] 2027-01-05T10:00:00Z
          SELECT SUM(price)::decimal(9, 1), (SELECT MAX(id) FROM t)::text FROM t => 129.8 3
          SELECT TRY_CAST(price AS DECIMAL(3, 1)), TRY_CAST(price * 1e17 AS BIGINT) FROM t => 9.5 950000000000000000; null null; null null
          SELECT TRY_CAST('soon' AS DATE), TRY_CAST(1.0 / 0 AS BIGINT), TRY_CAST(1.0 / 0 AS DECIMAL(9, 1)), TRY_CAST(99.96 AS DECIMAL(3, 1)) => null null null null
          SELECT TRY_CAST(SQRT(-1) AS BIGINT), TRY_CAST(1e300 AS DECIMAL(38, 0)), TRY_CAST(1e37 AS DECIMAL(38, 0)) > 0 => null null true
          SELECT 'ΟΔΟΣ' ILIKE '%Σ', 'İ' ILIKE '_', NULL ILIKE 'a' => true true null
          SELECT DATE '2027-01-31' + INTERVAL '1 mon 1 day', DATE '2027-01-31' + INTERVAL '0.5 days' => 2027-03-01T00:00:00Z 2027-01-31T12:00:00Z
          SELECT TIME_FLOOR(__time, 'P1D', NULL, zone) FROM t => 2027-01-04T15:00:00Z; 2027-01-05T10:00:00Z; null
          SELECT TIME_CEIL(__time, 'P1M', NULL, zone), TIME_FORMAT(__time, 'HH', zone) FROM t WHERE id < 3 => 2027-01-31T15:00:00Z 19; 2027-02-01T10:00:00Z 00
          SELECT TIME_EXTRACT(__time, 'HOUR', zone), TIME_PARSE('2027-01-01', NULL, zone) FROM t WHERE id = 1 => 19 2026-12-31T15:00:00Z
          SELECT d AT TIME ZONE z FROM (SELECT zone z, MAX(DATE_TRUNC('day', __time AT TIME ZONE zone)) d FROM t WHERE id = 1 GROUP BY 1) => 2027-01-04T15:00:00Z
          SELECT d AT TIME ZONE 'Asia/Tokyo' FROM (VALUES (TIMESTAMP '2027-01-05 09:00'), (NULL)) v(d) => 2027-01-05T00:00:00Z; null
          VALUES (1, 'a'), (2.5, NULL), ('3', 'c') ORDER BY 1 DESC LIMIT 2 => 3.0 c; 2.5 null
          SELECT id FROM t WHERE zone IN (VALUES ('Asia/Tokyo')) => 1
          SELECT price / 3 FROM t INTERSECT SELECT 19 / 6.0 => 3.1666666666666665
          SELECT id FROM t EXCEPT SELECT 2 ORDER BY id DESC => 3; 1
          SELECT TO_CHAR(TIMESTAMP '2027-01-05 14:03:09.12', 'Dy FMDD Mon YYYY "at" HH12:MI:SS.MS PM, IYYY-IW') => Tue 5 Jan 2027 at 02:03:09.120 PM, 2027-01
          SELECT TO_TIMESTAMP(1799107200.25), TO_DATE('05/01/2027', 'DD/MM/YYYY'), DATE_PART('hour', MIN(__time)) FROM t => 2027-01-05T00:00:00.250Z 2027-01-05T00:00:00Z 10
          SELECT TO_TIMESTAMP('2027-01-05 10:00:00.250000', 'YYYY-MM-DD HH24:MI:SS.US'), TO_DATE(MIN(zone), 'YYYY') FROM t => 2027-01-05T10:00:00.250Z null
          SELECT 1 UNION SELECT 2 INTERSECT SELECT 3 => 1
          SELECT id > 1, COUNT(*), RANK() OVER (ORDER BY COUNT(*)) FROM t GROUP BY ALL ORDER BY 1 => false 1 1; true 2 2
          SELECT c, COUNT(*) FROM (SELECT 'x' c FROM t WHERE id > 5) GROUP BY ALL => ~~
          """)
  void answers(String sql, String rows) {
    assertThat(tables.select(sql)).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT id::text, id::text id id FROM t => column 30
          SELECT id:: => ::
          SELECT id::money FROM t => MONEY
          SELECT zone[1] FROM t => ITEM
          SELECT INTERVAL '7 days' LIMIT 1 => not added to
          SELECT __time + INTERVAL '7' FROM t => not an INTERVAL
          SELECT __time + INTERVAL '7 days ago' FROM t => not an INTERVAL
          SELECT __time + INTERVAL '1.5 months' FROM t => fraction
          SELECT __time AT TIME ZONE 'Mars' FROM t => Mars
          SELECT __time AT TIME ZONE id FROM t => must be text
          SELECT '2027-01-01' AT TIME ZONE 'UTC' => cast text
          SELECT TIME_FLOOR(__time, 'P1D', NULL, zone || 'x') FROM t => Asia/Tokyox
          SELECT zone ILIKE 'a' ESCAPE 'x' FROM t => letter
          SELECT id + SUM(price) FROM t GROUP BY ALL => must be in GROUP BY
          SELECT id FROM t EXCEPT SELECT 1, 2 => same number
          VALUES (1), (1, 2) => same number
          VALUES (REPEAT('x', 60000), REPEAT('x', 60000), REPEAT('x', 60000), REPEAT('x', 60000), REPEAT('x', 60000)) => text in VALUES
          """)
  void refuses(String sql, String message) {
    assertThatThrownBy(() -> tables.select(sql))
        .isInstanceOf(VarveException.class)
        .hasMessageContaining(message);
  }

  @Test
  void aCachedPlanKeepsNoOtherQuerysValues() {
    assertThat(tables.select("SELECT SUM(a) FROM (VALUES (1), (2)) v(a)")).isEqualTo("3");
    assertThat(tables.select("SELECT SUM(a) FROM (VALUES (1), (5)) v(a)")).isEqualTo("6");
  }

  @Test
  void aClockThatTheQuerysZoneSkipsIsReadButNotShown() {
    tables.zone = "Europe/Berlin";
    String sql = "SELECT HOUR('2026-03-29T0%d:30:00Z'::timestamptz AT TIME ZONE 'UTC')";
    assertThat(tables.select(sql.formatted(1))).isEqualTo("1");
    assertThat(tables.select(sql.formatted(2))).isEqualTo("2");
    assertThatThrownBy(() -> tables.select(sql.formatted(2).replace("HOUR", "")))
        .hasMessageContaining("skips");
  }

  /** N2902. Berlin's clocks go back on that day, and Tokyo's do not. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          HOUR(c + INTERVAL '1 day') => 0
          HOUR(DATE_TRUNC('day', c) + INTERVAL '9 hours') => 9
          HOUR(COALESCE(c::timestamp, TIMESTAMP '2026-01-01') + INTERVAL '1 day') => 0
          TIMESTAMPDIFF(HOUR, c, TIMESTAMP '2026-10-26') => 24
          TIMESTAMP_TO_MILLIS((c + INTERVAL '1 day') AT TIME ZONE 'Asia/Tokyo') => 1792940400000
          TIMESTAMP_TO_MILLIS(c) => 1792886400000
          EXTRACT(EPOCH FROM c) => 1792886400
          """)
  void anotherZonesClockIgnoresThatOfTheQuery(String value, String expected) {
    String sql =
        "SELECT %s FROM (SELECT '2026-10-24T15:00:00Z'::timestamptz AT TIME ZONE zone c FROM t WHERE id = 1)"
            .formatted(value);
    for (String zone : List.of("UTC", "Europe/Berlin")) {
      tables.zone = zone;
      assertThat(tables.select(sql)).as(zone).isEqualTo(expected);
    }
  }

  @Test
  void aRenamedColumnIsFoundAfterACast() {
    assertThat(Renaming.of("a::text || b AT TIME ZONE a", name -> name.toUpperCase(Locale.ROOT)))
        .isEqualTo("\"A\"::text || \"B\" AT TIME ZONE \"A\"");
  }
}
