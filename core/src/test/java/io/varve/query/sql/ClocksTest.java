package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.known.KnownBug;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.parse.SqlQuery;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The hours that the query's zone skips or repeats change no reading of another zone's clock. */
final class ClocksTest {
  private static final List<String> ZONES =
      List.of("Europe/Berlin", "Europe/London", "America/New_York", "America/Santiago");

  /** Each is skipped or repeated in one of those zones. */
  private static final List<String> READINGS =
      List.of(
          "2026-03-29 02:00:00",
          "2026-03-29 01:30:00",
          "2026-10-25 01:00:00",
          "2026-10-25 02:30:00",
          "2026-11-01 01:00:00",
          "2026-09-06 00:00:00");

  /** With a row every quarter of an hour, for half a day around a reading. */
  private static SmallTables around(String reading) {
    Instant first = Instant.parse(reading.replace(' ', 'T') + "Z").minus(Duration.ofHours(6));
    String rows =
        IntStream.range(0, 56)
            .mapToObj(n -> first.plus(Duration.ofMinutes(15L * n)).toEpochMilli() + " " + n)
            .collect(Collectors.joining("; "));
    return new SmallTables()
        .with("t", "ts timestamp, n long", rows)
        .with("texts", "s string", reading.replace(' ', 'T') + "; null");
  }

  /** {@code @c} is another zone's clock, and {@code @r} the text of a reading. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT TIMESTAMP @r AT TIME ZONE 'UTC', CAST(@r AS TIMESTAMP) AT TIME ZONE 'Asia/Tokyo'",
        "SELECT (TIMESTAMP @r - INTERVAL '1' DAY + INTERVAL '25' HOUR) AT TIME ZONE 'UTC'",
        "SELECT DATE_TRUNC('hour', TIMESTAMP @r + INTERVAL '1' MONTH - INTERVAL '1' MONTH) AT TIME ZONE 'UTC'",
        "SELECT COALESCE(CAST(s AS TIMESTAMP), TIMESTAMP @r) AT TIME ZONE 'UTC' FROM texts",
        "SELECT c AT TIME ZONE 'UTC' FROM (VALUES (TIMESTAMP @r), (TIMESTAMP '2026-01-01')) v(c)",
        "WITH b AS (SELECT TIMESTAMP @r AS c) SELECT n FROM t, b WHERE ts < c AT TIME ZONE 'UTC'",
        "SELECT n FROM t WHERE @c < TIMESTAMP @r",
        "SELECT n FROM t WHERE @c >= @r AND TIMESTAMP @r + INTERVAL '1' HOUR > @c",
        "SELECT n FROM t WHERE @c < TIMESTAMP '2026-03-29 02:00:00.0001'",
        "SELECT n FROM t WHERE @c IN (@r, TIMESTAMP @r - INTERVAL '1' HOUR)",
        "SELECT n FROM t WHERE DATE_TRUNC('hour', @c) = TIMESTAMP @r",
        "SELECT n FROM t WHERE (@c)::date = CAST(@r AS DATE)",
        "SELECT n FROM t WHERE @c >= (SELECT MAX(@c) FROM t WHERE n < 25)",
        "SELECT n FROM t WHERE @c IN (SELECT TIMESTAMP @r)",
        "SELECT a.n, b.n FROM (SELECT n, @c AS c FROM t) a JOIN t b ON c = ts AT TIME ZONE 'UTC' ORDER BY 1, 2",
        "SELECT h::text, COUNT(*) FROM (SELECT DATE_TRUNC('hour', @c) AS h FROM t) GROUP BY h ORDER BY h",
        "SELECT TIME_FLOOR(@c, 'PT2H')::text, TIME_CEIL(@c, 'PT1H', '2026-01-01 00:10')::text, TIME_SHIFT(@c, 'P1D', 1)::text FROM t",
        "SELECT HOUR(@c), EXTRACT(EPOCH FROM @c), TO_CHAR(@c, 'DD HH24:MI'), (@c)::date::text FROM t",
        "SELECT (@c + INTERVAL '1' HOUR) AT TIME ZONE 'UTC', TIMESTAMPDIFF(MINUTE, TIMESTAMP @r, @c) FROM t",
        "SELECT GREATEST(@c, TIMESTAMP @r)::text, COALESCE(NULLIF(@c, @r), @r)::text FROM t",
        "SELECT n FROM t WHERE TIME_IN_INTERVAL(@c, REPLACE(@r, ' ', 'T') || '/PT1H')"
      })
  void theAnswerIsTheSameInEveryZone(String form) {
    for (String reading : READINGS) {
      SmallTables tables = around(reading);
      for (String other : List.of("UTC", "America/Bogota", "Europe/London")) {
        String sql =
            form.replace("@r", "'" + reading + "'")
                .replace("@c", "ts AT TIME ZONE '" + other + "'");
        tables.zone = "UTC";
        String expected = tables.select(sql);
        for (String zone : ZONES) {
          tables.zone = zone;
          assertThat(tables.select(sql)).as("%s in %s", sql, zone).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void besideAnInstantAReadingIsOneOfTheQuerysZone() {
    SmallTables tables = around("2026-07-01 12:00:00");
    tables.zone = "Europe/Berlin";
    String berlin = "ts AT TIME ZONE 'Europe/Berlin'";
    assertThat(
            tables.select(
                "SELECT COUNT(*) FROM t WHERE %s = ts AND COALESCE(%1$s, ts) = ts"
                    .formatted(berlin)))
        .isEqualTo("56");
    assertThat(
            tables.select(
                "SELECT COUNT(*) FROM t a JOIN (SELECT %s AS c FROM t) b ON c = ts AND a.n >= 0"
                    .formatted(berlin)))
        .isEqualTo("56");
    assertThat(
            tables.select(
                "SELECT n, %s FROM t WHERE %1$s = '2026-07-01T06:00:00Z'".formatted(berlin)))
        .isEqualTo("0 2026-07-01T06:00:00Z");
  }

  @ParameterizedTest
  @CsvSource({"UTC", "Europe/Berlin"})
  void aZoneThatIsNullGivesNull(String zone) {
    SmallTables tables = around("2026-07-01 12:00:00");
    tables.zone = zone;
    for (String time : List.of("ts", "TIMESTAMP '2026-07-01 12:00:00'")) {
      String sql =
          "SELECT COUNT(*) FROM t WHERE @c > '2026-01-01' OR NOT @c > '2026-01-01'"
              .replace("@c", time + " AT TIME ZONE NULLIF('UTC', @z)");
      assertThat(tables.select(sql.replace("@z", "'other'"))).isEqualTo("56");
      assertThat(tables.select(sql.replace("@z", "'UTC'"))).isEqualTo("0");
    }
  }

  @Test
  void aSkippedLiteralStillMeansTheHourAfter() {
    SmallTables tables = around("2026-03-29 02:00:00");
    tables.zone = "Europe/Berlin";
    assertThat(
            tables.select(
                "WITH b AS (SELECT TIMESTAMP '2026-03-29 02:30:00' AS c) SELECT ts, c FROM t, b WHERE ts = c"))
        .isEqualTo("2026-03-29T01:30:00Z 2026-03-29T01:30:00Z");
  }

  /** Only a filter is given bounds, so a choice with the same condition judges them. */
  @ParameterizedTest
  @ValueSource(strings = {"<", "<=", "=", ">=", ">", "<>"})
  void boundsLeaveNoRowOut(String op) {
    for (String reading : READINGS) {
      SmallTables tables = around(reading);
      for (String zone : ZONES) {
        String test = "ts AT TIME ZONE '%s' %s TIMESTAMP '%s'".formatted(zone, op, reading);
        for (String condition : List.of(test, "NOT " + test)) {
          assertThat(tables.select("SELECT SUM(n) FROM t WHERE " + condition))
              .as(condition)
              .isEqualTo(
                  tables.select("SELECT SUM(CASE WHEN %s THEN n END) FROM t".formatted(condition)));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"UTC", "America/Santiago"})
  void aLocalDayBoundsAnEdit(String zone) {
    String sql =
        "DELETE FROM t WHERE (__time AT TIME ZONE 'Europe/Berlin')::date = DATE '2026-10-25'";
    var query = new SqlQuery(sql, List.of(), zone, 0);
    SmallTables tables = around(READINGS.getFirst());
    assertThat(SqlPlanner.planReplace(query, tables::schema, QueryMemory.UNCOUNTED).interval())
        .isEqualTo(
            new Interval(
                Instant.parse("2026-10-24T22:00:00Z").toEpochMilli(),
                Instant.parse("2026-10-25T23:00:00Z").toEpochMilli()));
  }

  @Test
  @KnownBug(id = "N4166", failsWith = "2026-03-29T03:00:00Z")
  void aSkippedReadingFromTextSurvivesAGrouping() {
    SmallTables tables = around(READINGS.getFirst());
    tables.zone = "Europe/Berlin";
    assertThat(tables.select("SELECT MAX(CAST(s AS TIMESTAMP)) AT TIME ZONE 'UTC' FROM texts"))
        .isEqualTo("2026-03-29T02:00:00Z");
  }

  @Test
  @KnownBug(id = "N3021", failsWith = "but was: .13.")
  void hoursThatAreAddedToALiteralGoByTheClock() {
    SmallTables tables = around(READINGS.getFirst());
    tables.zone = "Europe/Berlin";
    String noon = "(TIMESTAMP '2026-03-29 00:00:00' + INTERVAL '12' HOUR)";

    assertThat(tables.select("SELECT " + noon + " AT TIME ZONE 'UTC'"))
        .isEqualTo("2026-03-29T12:00:00Z");
    assertThat(tables.select("SELECT EXTRACT(HOUR FROM " + noon + ")")).isEqualTo("12");
  }
}
