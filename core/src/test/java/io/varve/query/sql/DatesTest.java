package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.VarveException;
import io.varve.known.KnownBug;
import io.varve.query.plan.Value;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Dates follow the calendar, and text means the same time wherever it comes from. */
class DatesTest {
  private final SmallTables tables =
      new SmallTables()
          .with("days", "s string", "2026-10-25; 2026-10-26")
          .with("lone", "s string", "soon");

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          Europe/Berlin => CAST(DATE '2026-03-30' - INTERVAL '1' DAY AS VARCHAR) => 2026-03-29
          Europe/Berlin => DATE '2026-10-01' + INTERVAL '30' DAY = DATE '2026-10-31' => true
          Europe/Berlin => INTERVAL '1' DAY * 30 + DATE '2026-10-01' = DATE '2026-10-31' => true
          Europe/Berlin => TIMESTAMPADD(WEEK, 1, DATE '2026-03-25') = DATE '2026-04-01' => true
          Europe/Berlin => TIMESTAMPDIFF(DAY, DATE '2026-03-01', DATE '2026-04-01') => 31
          Europe/Berlin => TIMESTAMPDIFF(DAY, '2026-03-01', DATE '2026-04-01') => 31
          Europe/Berlin => TIMESTAMPDIFF(WEEK, DATE '2026-04-01', DATE '2026-03-25') => -1
          Europe/Berlin => TIMESTAMPDIFF(HOUR, DATE '2026-03-29', DATE '2026-03-30') => 24
          Europe/Berlin => TIMESTAMPDIFF(HOUR, DATE '2026-03-29'::timestamp, DATE '2026-03-30'::timestamp) => 23
          Europe/Berlin => TIMESTAMPDIFF(HOUR, DATE '2026-03-29', '2026-03-29T10:00:00Z'::timestamptz) => 11
          Europe/Berlin => TIMESTAMP_TO_MILLIS(DATE '2026-03-29' + INTERVAL '12' HOUR) => 1774778400000
          Europe/Berlin => DATE '2026-03-29' + INTERVAL '150' MINUTE = TIMESTAMP '2026-03-29 02:30:00' => true
          Europe/Berlin => DATE '2026-10-25' + INTERVAL '150' MINUTE = TIMESTAMP '2026-10-25 02:30:00' => true
          Europe/Berlin => CAST(TIMESTAMP '2026-03-29 00:00:00' + INTERVAL '1' DAY AS VARCHAR) => 2026-03-30 01:00:00
          Europe/Berlin => DATE_TRUNC('week', DATE '2026-03-31') - INTERVAL '7' DAY = DATE '2026-03-23' => true
          Europe/Berlin => TIME_FLOOR(DATE '2026-03-31', 'P1W') - INTERVAL '7' DAY = DATE '2026-03-23' => true
          Europe/Berlin => TIME_CEIL(DATE '2026-03-25', 'P1W') - INTERVAL '7' DAY = DATE '2026-03-23' => true
          Europe/Berlin => TIME_SHIFT(DATE '2026-03-31', 'P1D', -1) - INTERVAL '7' DAY = DATE '2026-03-23' => true
          Europe/Berlin => CAST(TIME_SHIFT(DATE '2026-03-31', 'PT6H', 1) AS VARCHAR) => 2026-03-31 06:00:00
          Europe/Berlin => CAST(TIME_FLOOR(DATE '2026-03-31', 'P1D', NULL, 'UTC') AS VARCHAR) => 2026-03-30 02:00:00
          Europe/Berlin => CAST(TIME_FLOOR(DATE '2026-01-31', 'P1D', '2026-01-01 06:00:00') AS VARCHAR) => 2026-01-30 06:00:00
          America/Santiago => TIME_SHIFT(DATE '2026-09-06', 'P1D', 1) = DATE '2026-09-07' => true
          America/Santiago => DATE '2026-09-06' + INTERVAL '1' DAY = DATE '2026-09-07' => true
          America/Santiago => DATE '2026-09-07' - INTERVAL '1' DAY = DATE '2026-09-06' => true
          America/Santiago => DATE '2026-09-06' + INTERVAL '1' MONTH = DATE '2026-10-06' => true
          America/Santiago => TIMESTAMPDIFF(MONTH, DATE '2026-09-06', DATE '2026-10-06') => 1
          Australia/Lord_Howe => CAST(FLOOR(TIMESTAMP '2026-10-04 02:40:00' TO HOUR) AS VARCHAR) => 2026-10-04 02:30:00
          Australia/Lord_Howe => CAST(CEIL(TIMESTAMP '2026-10-04 01:40:00' TO HOUR) AS VARCHAR) => 2026-10-04 02:30:00
          Australia/Lord_Howe => CAST(FLOOR(TIMESTAMP '2026-04-05 01:40:00+10:30' TO HOUR) AS VARCHAR) => 2026-04-05 01:00:00
          America/St_Johns => CEIL(TIMESTAMP '2010-11-06 23:30:00-03:30' TO DAY) = DATE '2010-11-07' => true
          America/St_Johns => FLOOR(TIMESTAMP '2009-10-31 23:30:00-03:30' TO MONTH) = DATE '2009-10-01' => true
          America/Toronto => CAST(CAST(TIMESTAMP '1919-03-31 00:40:00' AS DATE) AS VARCHAR) => 1919-03-31
          America/New_York => CAST(TIME_FLOOR(TIMESTAMP '2026-11-01 01:10:00-05:00', 'P1D', '2026-01-01 01:30:00') AS VARCHAR) => 2026-10-31 01:30:00
          America/New_York => CAST(TIME_FLOOR(TIMESTAMP '2026-03-08 03:10:00', 'P1D', '2026-01-01 02:30:00') AS VARCHAR) => 2026-03-08 03:00:00
          America/Toronto => CAST(TIMESTAMP '1919-03-31 12:00:00' AS DATE) = DATE '1919-03-31' => true
          America/Toronto => CAST('1919-03-31' AS DATE) = DATE '1919-03-30' + INTERVAL '1' DAY => true
          Pacific/Chatham => CAST(FLOOR(TIMESTAMP '2026-09-27 03:50:00' TO HOUR) AS VARCHAR) => 2026-09-27 03:45:00
          Pacific/Chatham => CAST(FLOOR(TIMESTAMP '2026-04-05 02:50:00+12:45' TO HOUR) AS VARCHAR) => 2026-04-05 02:45:00
          """)
  void aroundAChangeOfClocks(String zone, String expression, String expected) {
    tables.zone = zone;
    assertThat(tables.select("SELECT " + expression)).isEqualTo(expected);
  }

  /**
   * N3021. Berlin's clocks change on the first two days, and Santiago skips the third's midnight.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "d + INTERVAL '12' HOUR",
        "d + INTERVAL '24 hours'",
        "d + INTERVAL '1 day 6 hours'",
        "d + INTERVAL '1 day' - INTERVAL '1 second'",
        "d + INTERVAL '1 day' - INTERVAL '20 hours'",
        "d - INTERVAL '1 hour' + INTERVAL '9 hours'",
        "d + INTERVAL '1 hour' + INTERVAL '1 hour' + INTERVAL '1 day'",
        "d - INTERVAL '1 hour' + INTERVAL '1 month'",
        "COALESCE(d - INTERVAL '1 hour', d) + INTERVAL '9 hours'",
        "DATE_TRUNC('hour', d - INTERVAL '1 minute') + INTERVAL '9 hours'",
        "(d + INTERVAL '12 hours') AT TIME ZONE 'Asia/Tokyo' AT TIME ZONE 'UTC'",
        "(d + INTERVAL '2 hours') AT TIME ZONE 'America/Lima' AT TIME ZONE 'UTC'"
      })
  void hoursAreAddedToADateAsDuckDbDoes(String time) throws SQLException {
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement oracle = duck.createStatement()) {
      for (String day : List.of("2026-03-29", "2026-10-25", "2026-09-06")) {
        tables.with("lone", "s string", day);
        String sql =
            "SELECT CAST(%s AS VARCHAR) FROM (SELECT CAST(s AS DATE) d FROM %s)"
                .formatted(time, "%s");
        try (ResultSet row = oracle.executeQuery(sql.formatted("(SELECT '" + day + "' s)"))) {
          assertThat(row.next()).isTrue();
          for (String zone : List.of("UTC", "Europe/Berlin", "America/Santiago")) {
            tables.zone = zone;
            assertThat(tables.select(sql.formatted("lone")))
                .as("%s in %s", day, zone)
                .isEqualTo(row.getString(1));
          }
        }
      }
    }
  }

  @Test
  void aTimeParameterKeepsItsMicroseconds() {
    Instant bound = Instant.ofEpochMilli(SampleSql.START).plusNanos(500_000);
    Value given = Value.ofFineTime(SampleSql.START, bound.toString());
    assertThat(tables.select("SELECT COUNT(*) FROM days WHERE __time < ?", given)).isEqualTo("1");
  }

  @Test
  @KnownBug(id = "N4173", failsWith = "but was: .0.")
  void aChoiceOfTimesKeepsTheirMicroseconds() {
    Instant bound = Instant.ofEpochMilli(SampleSql.START).plusNanos(500_000);
    String sql =
        "SELECT COUNT(*) FROM days WHERE __time < COALESCE(TIMESTAMP '%s', NOW())".formatted(bound);
    assertThat(tables.select(sql)).isEqualTo("1");
  }

  @Test
  void aDateParameterIsADate() {
    tables.zone = "Europe/Berlin";
    long midnight = Instant.parse("2026-03-29T22:00:00Z").toEpochMilli();
    String sql = "SELECT CAST(?-INTERVAL '1' DAY AS VARCHAR)";

    assertThat(tables.select(sql, Value.ofDate(midnight))).isEqualTo("2026-03-29");
    assertThat(tables.select(sql, Value.ofTimestamp(midnight))).isEqualTo("2026-03-28 23:00:00");
  }

  @Test
  void aWindowOverDatesCountsCalendarDays() {
    tables.zone = "Europe/Berlin";
    assertThat(
            tables.select(
                "SELECT COUNT(*) OVER (ORDER BY CAST(s AS DATE) RANGE INTERVAL '1' DAY PRECEDING) FROM days ORDER BY 1"))
        .isEqualTo("1; 2");
    for (String key :
        List.of(
            "CAST(s AS DATE) + INTERVAL '1' HOUR",
            "CAST(s || 'T00:00:00Z' AS TIMESTAMPTZ) AT TIME ZONE 'UTC'")) {
      assertThat(
              tables.select(
                  "SELECT COUNT(*) OVER (ORDER BY %s RANGE INTERVAL '1' DAY PRECEDING) FROM days ORDER BY 1"
                      .formatted(key)))
          .as(key)
          .isEqualTo("1; 2");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT CAST(s || ' 10:00:00 UTC' AS TIMESTAMP) FROM days LIMIT 1 => 2026-10-25T10:00:00Z
          SELECT CAST(s || ' 10:00 Europe/Berlin' AS TIMESTAMP) FROM days LIMIT 1 => 2026-10-25T09:00:00Z
          SELECT CAST(lone.s AS TIMESTAMP) FROM days CROSS JOIN lone => null; null
          SELECT CAST(lone.s || ' 10:00' AS TIMESTAMP) FROM days CROSS JOIN lone => null; null
          SELECT YEAR(CAST((SELECT s FROM lone) AS TIMESTAMP)) => null
          SELECT COUNT(*) FROM days WHERE CAST(s AS TIMESTAMP) < TIMESTAMP '2026-10-25 00:00:00.0005' => 1
          SELECT COUNT(*) FROM days WHERE TIMESTAMP '2026-10-25 00:00:00.0005' <= CAST(s AS DATE) => 1
          SELECT COUNT(*) FROM days WHERE CAST(s AS DATE) IN (TIMESTAMP '2026-10-25 00:00:00.0005', TIMESTAMP '2026-10-26 00:00:00.000000') => 1
          SELECT COUNT(*) FROM days WHERE CAST(s AS DATE) = CAST('2026-10-25 00:00:00.0005' AS TIMESTAMP) => 1
          """)
  void textIsReadAlike(String sql, String expected) {
    assertThat(tables.select(sql)).isEqualTo(expected);
  }

  @Test
  void aTablesTextThatIsNoTimeFailsAnImplicitConversion() {
    assertThatThrownBy(() -> tables.select("SELECT YEAR((SELECT s FROM lone))"))
        .hasMessageContaining("'soon' cannot be read as a TIMESTAMP");
  }

  @Test
  void aMistypedTimeIsRefusedThoughNoRowReachesIt() {
    assertThatThrownBy(() -> tables.select("SELECT TIMESTAMP 'soon' FROM days WHERE s = ''"))
        .hasMessageContaining("is not a time");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          = DATE '2010-11-06' => 5
          = DATE '2010-11-07' => 10
          <= DATE '2010-11-06' => 5
          < DATE '2010-11-07' => 5
          > DATE '2010-11-06' => 10
          >= DATE '2010-11-07' => 10
          = DATE '2010-11-05' + INTERVAL '1' DAY => 5
          <= TIMESTAMP '2010-11-06 23:30:00-03:30' => 15
          >= TIMESTAMP '2010-11-06 23:30:00-03:30' => 0
          >= DATE '2010-11-01' => 15
          """)
  void aFilterFindsBothPartsOfADay(String condition, String sum) {
    tables.zone = "America/St_Johns";
    tables.with(
        "night",
        "s string, n long",
        "2010-11-07T02:29:00Z 1; 2010-11-07T02:30:30Z 2; 2010-11-07T03:00:00Z 4; 2010-11-07T03:30:00Z 8");

    assertThat(
            tables.select(
                "SELECT COALESCE(SUM(n), 0) FROM night WHERE CAST(CAST(s AS TIMESTAMP) AS DATE) "
                    + condition))
        .isEqualTo(sum);
  }

  @Test
  void anHourThatIsRepeatedAfterMidnightBelongsToTheDayOnTheClock() {
    tables.zone = "America/St_Johns";

    assertThat(
            tables.select(
                "SELECT CAST(TIME_FLOOR(TIMESTAMP '2010-11-06 23:30:00-03:30', 'P1D') AS VARCHAR)"))
        .isEqualTo("2010-11-06 00:00:00");
  }

  @Test
  @KnownBug(id = "N4449", failsWith = "Expecting code to raise a throwable")
  void aFractionOfAMonthIsRefusedAsAFactorToo() {
    String sum = "SELECT DATE '2026-04-01' + INTERVAL ";
    assertThatThrownBy(() -> tables.select(sum + "'1.5 months'"))
        .isInstanceOf(VarveException.class);

    assertThatThrownBy(() -> tables.select(sum + "'1 month' * 1.5"))
        .isInstanceOf(VarveException.class);
  }
}
