package io.varve.query.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.query.plan.TimeBuckets.Run;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeBucketsTest {
  private static long millis(String time) {
    return OffsetDateTime.parse(time).toInstant().toEpochMilli();
  }

  @ParameterizedTest
  @CsvSource({
    "P1D, America/New_York, 2026-03-08T12:00Z, 2026-03-08T00:00-05:00, 2026-03-09T00:00-04:00",
    "P1D, America/New_York, 2026-11-02T04:30Z, 2026-11-01T00:00-04:00, 2026-11-02T00:00-05:00",
    "PT1H, America/New_York, 2026-11-01T06:30Z, 2026-11-01T01:00-05:00, 2026-11-01T02:00-05:00",
    "P1D, America/Sao_Paulo, 2018-11-04T12:00Z, 2018-11-04T01:00-02:00, 2018-11-05T00:00-02:00",
    "PT1H, Asia/Kolkata, 2027-01-05T10:00Z, 2027-01-05T15:00+05:30, 2027-01-05T16:00+05:30",
    "P1W, UTC, 2027-01-03T23:00Z, 2026-12-28T00:00Z, 2027-01-04T00:00Z",
    "P3M, Europe/Berlin, 2026-03-31T21:59Z, 2026-01-01T00:00+01:00, 2026-04-01T00:00+02:00",
    "P1Y, UTC, 1969-06-01T00:00Z, 1969-01-01T00:00Z, 1970-01-01T00:00Z",
    "PT7M, UTC, 1969-12-31T23:59Z, 1969-12-31T23:53Z, 1970-01-01T00:00Z",
  })
  void findsThePeriod(String period, String zone, String time, String start, String end) {
    assertThat(TimeBuckets.of(period, null, zone).runOf(millis(time)))
        .isEqualTo(new Run(millis(start), millis(end), millis(start)));
  }

  @Test
  void periodsCountFromTheOrigin() {
    TimeBuckets months = TimeBuckets.of("P1M", millis("2026-01-31T06:00Z"), "UTC");
    assertThat(months.runOf(millis("2026-03-15T00:00Z")))
        .isEqualTo(
            new Run(
                millis("2026-02-28T06:00Z"),
                millis("2026-03-31T06:00Z"),
                millis("2026-02-28T06:00Z")));
  }

  @Test
  void daysAreThoseOnTheClockAroundEveryChangeOfEveryZone() {
    for (String name : ZoneId.getAvailableZoneIds()) {
      ZoneId zone = ZoneId.of(name);
      TimeBuckets days = TimeBuckets.of("P1D", null, name);
      LongUnaryOperator day =
          time ->
              Instant.ofEpochMilli(time)
                      .atZone(zone)
                      .toLocalDate()
                      .atStartOfDay(zone)
                      .toEpochSecond()
                  * 1000;
      for (ZoneOffsetTransition change : zone.getRules().getTransitions()) {
        long at = change.getInstant().toEpochMilli();
        long jump = change.getDuration().abs().toMillis();
        for (long time : new long[] {at - jump - 1, at - 1, at, at + jump}) {
          Run run = days.runOf(time);
          long floor = day.applyAsLong(time);
          long divide = days.divideAfter(time);
          boolean right =
              run.floor() == floor
                  && day.applyAsLong(run.start()) == floor
                  && day.applyAsLong(run.end() - 1) == floor
                  && day.applyAsLong(run.start() - 1) != floor
                  && day.applyAsLong(run.end()) != floor
                  && day.applyAsLong(Math.max(divide, at)) >= divide
                  && (divide == run.end() || !days.ordered());
          assertThat(right).as("%s at %d: %s", name, time, run).isTrue();
        }
      }
    }
  }

  /** Projections rely on this: periods tile time, also where a clock moves by half an hour. */
  @ParameterizedTest
  @ValueSource(strings = {"PT20M", "PT1H", "PT6H", "P1D", "P1DT90M"})
  void eachPeriodEndsWhereTheNextBegins(String period) {
    TimeBuckets walker = TimeBuckets.of(period, null, "Australia/Lord_Howe");
    TimeBuckets checker = TimeBuckets.of(period, null, "Australia/LHI"); // It shares no memory.
    long at = walker.floor(millis("2026-04-01T00:00Z"));
    while (at < millis("2026-10-10T00:00Z")) {
      Run bucket = walker.runOf(at);
      assertThat(bucket.start()).isEqualTo(at);
      assertThat(checker.runOf(bucket.end() - 1)).isEqualTo(bucket);
      at = bucket.end();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "P", "PT0S", "P-1D", "1H", "PT0.0001S"})
  void refusesABadPeriod(String period) {
    assertThatThrownBy(() -> TimeBuckets.of(period, null, "UTC"))
        .hasMessageContaining("period '" + period + "'");
  }

  @Test
  void aPeriodOfMillenniaDoesNotWalkThroughEveryChangeOfClocks() {
    ZoneId zone = ZoneId.of("Europe/Berlin");
    for (int years : List.of(1, 10_000, 5_000_000)) {
      long start = LocalDate.of(1970, 1, 1).atStartOfDay(zone).toInstant().toEpochMilli();
      long end = LocalDate.of(1970 + years, 1, 1).atStartOfDay(zone).toInstant().toEpochMilli();
      TimeBuckets periods = TimeBuckets.of("P" + years + "Y", null, zone.getId());
      assertThat(periods.runOf(end / 2)).isEqualTo(new TimeBuckets.Run(start, end, start));
    }
  }
}
