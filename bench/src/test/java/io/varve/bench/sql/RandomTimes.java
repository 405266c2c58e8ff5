package io.varve.bench.sql;

import static io.varve.bench.sql.Twin.both;
import static io.varve.bench.sql.Twin.each;
import static io.varve.bench.sql.Twin.text;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;

/**
 * Random expressions of time. DuckDB holds each time as a TIMESTAMP in UTC, and is told every
 * conversion to and from a zone, which it makes with ICU's rules and not Java's.
 *
 * @param zone the query's {@code sqlTimeZone}
 */
record RandomTimes(Dice dice, String zone) {
  static final List<String> ZONES =
      List.of("UTC", "America/New_York", "Europe/Berlin", "Asia/Kolkata");

  private static final Twin TIME = text("__time");

  /** A period, and its name as a unit if it has one. */
  private record Period(String iso, String unit, long minutes) {}

  private static final List<Period> UNITS =
      List.of(
          new Period("PT1M", "minute", 1),
          new Period("PT1H", "hour", 60),
          new Period("P1D", "day", 0),
          new Period("P1W", "week", 0),
          new Period("P1M", "month", 0),
          new Period("P3M", "quarter", 0),
          new Period("P1Y", "year", 0));
  private static final List<Period> FRACTIONS =
      List.of(new Period("PT5M", "", 5), new Period("PT15M", "", 15));

  Twin time() {
    Twin count = text(dice.values().nextInt(30));
    return switch (dice.shape().nextInt(10)) {
      case 0, 1, 2, 3 -> floor();
      case 4 -> each("(__time - INTERVAL '%s' HOUR)", "(__time - to_hours(%s))", count);
      case 5 -> each("TIMESTAMPADD(MINUTE, %s, __time)", "(__time + to_minutes(%s))", count);
      case 6 -> calendarShift(count);
      case 7 -> ceilingOfDay();
      default -> TIME;
    };
  }

  Twin floor() {
    Period period = dice.form(UNITS);
    String other = dice.value(ZONES);
    return switch (dice.shape().nextInt(6)) {
      case 0 -> new Twin("FLOOR(__time TO " + period.unit() + ")", floor(period, zone));
      case 1 -> new Twin("DATE_TRUNC('" + period.unit() + "', __time)", floor(period, zone));
      case 2 -> new Twin("CAST(__time AS DATE)", floor(UNITS.get(2), zone));
      case 3 -> timeFloor(dice.value(FRACTIONS), other);
      case 4 -> timeFloor(dice.value(UNITS), other);
      default ->
          new Twin(
              "TIME_FLOOR(CAST(__time AS TIMESTAMP), '" + period.iso() + "')", floor(period, zone));
    };
  }

  private static Twin timeFloor(Period period, String zone) {
    return new Twin(
        "TIME_FLOOR(__time, '%s', NULL, '%s')".formatted(period.iso(), zone), floor(period, zone));
  }

  /** The hour that a clock change repeats is two periods, so short ones are found by distance. */
  private static String floor(Period period, String zone) {
    String local = local("__time", zone);
    return period.minutes() > 0
        ? "(__time - to_milliseconds(epoch_ms(%s) %% %d))"
            .formatted(local, period.minutes() * 60_000)
        : utc("date_trunc('%s', %s)::TIMESTAMP".formatted(period.unit(), local), zone);
  }

  private Twin ceilingOfDay() {
    String day =
        "date_trunc('day', %s)::TIMESTAMP".formatted(local("__time - to_milliseconds(1)", zone));
    return new Twin(
        dice.form("CEIL(__time TO DAY)", "TIME_CEIL(__time, 'P1D')"),
        utc(day + " + to_days(1)", zone));
  }

  /** From midnight, which no clock change here skips or repeats. */
  private Twin calendarShift(Twin count) {
    String midnight = "date_trunc('day', %s)::TIMESTAMP".formatted(local("__time", zone));
    return dice.oneIn(2)
        ? each(
            "TIME_SHIFT(FLOOR(__time TO DAY), 'P1D', -%s)",
            utc(midnight + " - to_days(%s)", zone), count)
        : each(
            "(FLOOR(__time TO DAY) + INTERVAL '%s' MONTH)",
            utc(midnight + " + to_months(%s)", zone), count);
  }

  Twin number() {
    String unit =
        dice.form(
            "YEAR", "QUARTER", "MONTH", "WEEK", "DAY", "DOY", "ISODOW", "ISOYEAR", "HOUR", "MINUTE",
            "SECOND");
    String other = dice.value(ZONES);
    String extract = "EXTRACT(" + unit + " FROM %s)";
    return switch (dice.shape().nextInt(3)) {
      case 0 -> each(extract, extract.formatted(local("%s", zone)), time());
      case 1 ->
          each(
              "TIME_EXTRACT(%s, '" + unit + "', '" + other + "')",
              extract.formatted(local("%s", other)),
              time());
      default ->
          each(
              "TIMESTAMPDIFF(DAY, %s, %s)",
              "((-epoch_ms(%s) + epoch_ms(%s)) // 86400000)", constant(), time());
    };
  }

  Twin string() {
    String other = dice.value(ZONES);
    return dice.oneIn(2)
        ? each(
            "CAST(CAST(%s AS TIMESTAMP) AS VARCHAR)",
            "strftime(" + local("%s", zone) + ", '%%Y-%%m-%%d %%H:%%M:%%S')", time())
        : each(
            "TIME_FORMAT(%s, 'EEE dd MMM YYYY HH:mm', '" + other + "')",
            "strftime(" + local("%s", other) + ", '%%a %%d %%b %%Y %%H:%%M')",
            time());
  }

  Twin condition() {
    Twin op = text(dice.form(">=", ">=", "<", "<", ">", "<=", "=", "<>"));
    long millis = Events.time(dice.values());
    return switch (dice.shape().nextInt(7)) {
      case 0 ->
          each("TIMESTAMP_TO_MILLIS(__time) %s %s", "epoch_ms(__time) %s %s", op, text(millis));
      case 1 -> both("%s %s %s", time(), op, constant());
      case 2 -> both("__time BETWEEN %s AND %s", constant(), constant());
      case 3 ->
          new Twin(
              "TIME_IN_INTERVAL(__time, '" + Instant.ofEpochMilli(millis) + "/PT30H')",
              "(epoch_ms(__time) - %d BETWEEN 0 AND %d)".formatted(millis, 30 * Events.HOUR - 1));
      case 4 ->
          each("%s %s '" + wallClock(millis) + "'", "%s %s " + exactly(firstOf(millis)), TIME, op);
      default -> both("__time %s %s", op, constant());
    };
  }

  private Twin constant() {
    long millis = Events.time(dice.values());
    return switch (dice.shape().nextInt(3)) {
      case 0 -> new Twin("MILLIS_TO_TIMESTAMP(" + millis + ")", exactly(millis));
      case 1 -> new Twin("TIME_PARSE('" + Instant.ofEpochMilli(millis) + "')", exactly(millis));
      default -> new Twin("TIMESTAMP '" + wallClock(millis) + "'", exactly(firstOf(millis)));
    };
  }

  private String wallClock(long millis) {
    return DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS").format(inZone(millis));
  }

  /** A wall-clock time that happens twice means the first. */
  private long firstOf(long millis) {
    return inZone(millis).withEarlierOffsetAtOverlap().toInstant().toEpochMilli();
  }

  private ZonedDateTime inZone(long millis) {
    return Instant.ofEpochMilli(millis).atZone(ZoneId.of(zone));
  }

  private static String exactly(long millis) {
    return "epoch_ms(" + millis + ")";
  }

  private static String local(String time, String zone) {
    return "timezone('" + zone + "', timezone('UTC', " + time + "))";
  }

  private static String utc(String local, String zone) {
    return "timezone('UTC', timezone('" + zone + "', " + local + "))";
  }
}
