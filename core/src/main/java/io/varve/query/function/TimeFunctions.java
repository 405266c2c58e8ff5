package io.varve.query.function;

import static io.varve.schema.ColumnType.LONG;
import static io.varve.schema.ColumnType.STRING;
import static io.varve.schema.ColumnType.TIMESTAMP;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.Last;
import io.varve.query.plan.ScalarFunction;
import io.varve.query.plan.TimeBuckets;
import io.varve.schema.Column;
import io.varve.schema.TimeRange;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.IsoFields;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import org.joda.time.DateTimeZone;
import org.joda.time.chrono.ISOChronology;
import org.jspecify.annotations.Nullable;

/** Functions of times. The planner fills in omitted arguments, so each is given its zone last. */
final class TimeFunctions {
  private TimeFunctions() {}

  static List<Overload> all() {
    return List.of(
        Overload.stateful(
            "$TIMESTAMP", TIMESTAMP, List.of(STRING, STRING), () -> zoned(TimeFunctions::literal)),
        Overload.stateful(
            "$TIME_LITERAL",
            TIMESTAMP,
            List.of(STRING, STRING),
            () -> zoned(TimeFunctions::literal)),
        Overload.stateful(
            "$TIMESTAMP_OR_NULL",
            TIMESTAMP,
            List.of(STRING, STRING),
            () ->
                zoned(
                    (in, zone, out) -> Times.parse(in.getString(0), zone).ifPresent(out::setLong))),
        Overload.stateful(
            "$ON_CALENDAR",
            TIMESTAMP,
            List.of(TIMESTAMP, STRING),
            () -> zoned(TimeFunctions::onCalendar)),
        Overload.stateful(
            "$FROM_CALENDAR",
            TIMESTAMP,
            List.of(TIMESTAMP, STRING),
            () -> zoned(TimeFunctions::fromCalendar)),
        Overload.stateful(
            "$PARSE_TIME",
            TIMESTAMP,
            List.of(STRING, STRING),
            () ->
                inJoda((in, zone, out) ->
                    TimePattern.ISO.parse(in.getString(0), zone).ifPresent(out::setLong))),
        Overload.stateful(
            "$TIME_BOUND",
            TIMESTAMP,
            List.of(STRING, LONG, STRING),
            () -> zoned(TimeFunctions::bound)),
        Overload.stateful(
            "$INTERVAL_EDGE",
            TIMESTAMP,
            List.of(STRING, LONG, STRING),
            () -> zoned(TimeFunctions::intervalEdge)),
        Overload.stateful(
            "$MONTHS_BETWEEN",
            LONG,
            List.of(TIMESTAMP, TIMESTAMP, STRING),
            () -> inJoda(TimeFunctions::monthsBetween)),
        Overload.of(
            "$STORABLE_TIME", TIMESTAMP, List.of(TIMESTAMP, STRING), TimeFunctions::storable),
        Overload.stateful(
            "$TO_CLOCK", TIMESTAMP, List.of(TIMESTAMP, STRING, STRING), TimeFunctions::toClock),
        Overload.stateful(
            "$FROM_CLOCK", TIMESTAMP, List.of(TIMESTAMP, STRING, STRING), TimeFunctions::fromClock),
        Overload.stateful(
            "$FIRST_SHOWING",
            TIMESTAMP,
            List.of(TIMESTAMP, STRING),
            () -> zoned((in, zone, out) -> out.setLong(reaching(in.getLong(0), 0, zone, false)))),
        Overload.stateful(
            "$LAST_REACHING",
            TIMESTAMP,
            List.of(TIMESTAMP, LONG, STRING),
            () ->
                zoned((in, zone, out) ->
                    out.setLong(reaching(in.getLong(0), in.getLong(1), zone, true)))),
        inZones("$ZONED_FLOOR", TimeBuckets::floor),
        inZones("$ZONED_CEIL", TimeBuckets::ceil),
        boundary("$TIME_CEIL", true, false),
        boundary("$BOUND_FROM", true, true),
        boundary("$BOUND_AFTER", false, true),
        Overload.stateful(
            "TIME_PARSE", TIMESTAMP, List.of(STRING, STRING, STRING), TimeFunctions::parse),
        Overload.stateful(
            "TIME_FORMAT", STRING, List.of(TIMESTAMP, STRING, STRING), TimeFunctions::format),
        Overload.stateful(
            "TIME_SHIFT",
            TIMESTAMP,
            List.of(TIMESTAMP, STRING, LONG, STRING),
            TimeFunctions::shift),
        Overload.stateful(
            "TIME_EXTRACT", LONG, List.of(TIMESTAMP, STRING, STRING), TimeFunctions::extract));
  }

  private interface Zoned<Z> {
    void apply(ScalarFunction.Arguments in, Z zone, ScalarFunction.Result out);
  }

  private static ScalarFunction zoned(Zoned<ZoneId> code) {
    return withZone(new Last<>(Times::zone), code);
  }

  private static ScalarFunction inJoda(Zoned<DateTimeZone> code) {
    return withZone(new Last<>(name -> TimePattern.zone(Times.zone(name))), code);
  }

  private static <Z> ScalarFunction withZone(Last<Z> zone, Zoned<Z> code) {
    return (in, out) -> code.apply(in, zone.of(in, in.count() - 1), out);
  }

  private static void literal(ScalarFunction.Arguments in, ZoneId zone, ScalarFunction.Result out) {
    out.setLong(Times.parseOrFail(in.getString(0), zone));
  }

  /**
   * Text that a time is compared with. If it is finer than a millisecond, the second argument says
   * whether to round it up (1) or down (-1), or to give null.
   */
  private static void bound(ScalarFunction.Arguments in, ZoneId zone, ScalarFunction.Result out) {
    long time = Times.parseOrFail(in.getString(0), zone);
    if (!Times.isFinerThanMillis(in.getString(0)) || in.getLong(1) < 0) {
      out.setLong(time);
    } else if (in.getLong(1) > 0) {
      out.setLong(time + 1);
    }
  }

  /**
   * A zone's date and clock time, as if in UTC. A day starts at midnight, even if that is skipped.
   */
  private static void onCalendar(
      ScalarFunction.Arguments in, ZoneId zone, ScalarFunction.Result out) {
    ZonedDateTime time = Times.in(in.getLong(0), zone);
    LocalDate day = time.toLocalDate();
    LocalDateTime shown =
        time.isEqual(day.atStartOfDay(zone)) ? day.atStartOfDay() : time.toLocalDateTime();
    out.setLong(millisOf(shown.atZone(ZoneOffset.UTC)));
  }

  private static void fromCalendar(
      ScalarFunction.Arguments in, ZoneId zone, ScalarFunction.Result out) {
    out.setLong(
        millisOf(Times.at(Times.in(in.getLong(0), ZoneOffset.UTC).toLocalDateTime(), zone)));
  }

  /**
   * The first or the last instant at which a zone's clock passes from below a reading to that or
   * beyond. It only bounds a comparison, for which the end of the range is as good as beyond it.
   */
  private static long reaching(long reading, long millisLater, ZoneId zone, boolean last) {
    LocalDateTime shown =
        LocalDateTime.ofInstant(
            Instant.ofEpochMilli(reading).plusMillis(millisLater), ZoneOffset.UTC);
    ZoneOffsetTransition change = zone.getRules().getTransition(shown);
    Instant instant =
        change != null && change.isGap()
            ? change.getInstant()
            : change != null && last && shown.isAfter(change.getDateTimeAfter())
                ? shown.toInstant(change.getOffsetAfter())
                : shown.atZone(zone).toInstant();
    try {
      return instant.toEpochMilli();
    } catch (ArithmeticException _) {
      return reading > 0 ? Long.MAX_VALUE : Long.MIN_VALUE;
    }
  }

  /**
   * Takes an instant and a zone, in which the result first shows what the last zone's clock did.
   */
  private static ScalarFunction toClock() {
    Last<ZoneId> ofQuery = new Last<>(Times::zone);
    return zoned((in, zone, out) -> {
      ZonedDateTime there = Times.in(in.getLong(0), zone);
      ZonedDateTime here = there.toLocalDateTime().atZone(ofQuery.of(in, 1));
      if (!here.toLocalDateTime().equals(there.toLocalDateTime())) {
        throw new VarveException(
            ErrorCode.ARITHMETIC,
            "AT TIME ZONE gives %s, which the query's zone skips: run the query in UTC, or cast that to text"
                .formatted(there.toLocalDateTime()));
      }
      out.setLong(millisOf(here));
    });
  }

  private static ScalarFunction fromClock() {
    Last<ZoneId> ofQuery = new Last<>(Times::zone);
    return zoned((in, zone, out) ->
        out.setLong(
            millisOf(
                Times.at(Times.in(in.getLong(0), ofQuery.of(in, 1)).toLocalDateTime(), zone))));
  }

  /** Takes a time, a period, a zone that may differ from row to row, and perhaps an origin. */
  private static Overload inZones(String name, ToLongBiFunction<TimeBuckets, Long> edge) {
    return Overload.of(
        name,
        TIMESTAMP,
        List.of(TIMESTAMP, STRING, STRING),
        (in, out) -> {
          Long origin = in.count() > 3 ? in.getLong(3) : null;
          TimeBuckets buckets = TimeBuckets.of(in.getString(1), origin, in.getString(2));
          try {
            out.setLong(edge.applyAsLong(buckets, in.getLong(0)));
          } catch (ArithmeticException _) {
            throw Functions.overflow("TIME_FLOOR or TIME_CEIL");
          }
        });
  }

  private static long millisOf(ZonedDateTime time) {
    try {
      return time.toInstant().toEpochMilli();
    } catch (ArithmeticException e) {
      throw Functions.overflow("arithmetic on a DATE");
    }
  }

  /** Takes a time and the column that is to store it, and allows the years that inputs may have. */
  private static void storable(ScalarFunction.Arguments in, ScalarFunction.Result out) {
    TimeRange allowed =
        in.getString(1).equals(Column.TIME.name()) ? TimeRange.OF_ROWS : TimeRange.OF_COLUMNS;
    if (!allowed.interval().contains(in.getLong(0))) {
      throw new VarveException(
          ErrorCode.ARITHMETIC,
          "Column %s cannot store %s, which is not in %s"
              .formatted(in.getString(1), Instant.ofEpochMilli(in.getLong(0)), allowed.years()));
    }
    out.setLong(in.getLong(0));
  }

  /**
   * Edge 0 or 1 of an ISO 8601 interval, either side of which may be a period. That runs at the
   * other side's own offset, as in the HTTP API.
   */
  private static void intervalEdge(
      ScalarFunction.Arguments in, ZoneId zone, ScalarFunction.Result out) {
    String[] sides = in.getString(0).split("/", -1);
    if (sides.length != 2) {
      throw Failures.mistypedTime(
          "'" + in.getString(0) + "' is not an interval like 2027-01-05/P1D");
    }
    int edge = (int) in.getLong(1);
    out.setLong(
        sides[edge].regionMatches(true, 0, "P", 0, 1)
            ? IsoPeriod.parse(sides[edge])
                .shift(
                    Times.parseOrFail(sides[1 - edge], zone),
                    edge == 0 ? -1 : 1,
                    Times.zoneOf(sides[1 - edge], zone))
            : Times.parseOrFail(sides[edge], zone));
  }

  /** Joda-Time counts a month from January 31 to February 28, as adding one would. */
  private static void monthsBetween(
      ScalarFunction.Arguments in, DateTimeZone zone, ScalarFunction.Result out) {
    try {
      out.setLong(
          ISOChronology.getInstance(zone)
              .months()
              .getDifferenceAsLong(in.getLong(1), in.getLong(0)));
    } catch (ArithmeticException | IllegalArgumentException e) {
      throw Functions.overflow("TIMESTAMPDIFF");
    }
  }

  private static ScalarFunction parse() {
    Last<TimePattern> pattern = new Last<>(TimePattern::of);
    return inJoda(
        (in, zone, out) -> pattern.of(in, 1).parse(in.getString(0), zone).ifPresent(out::setLong));
  }

  private static ScalarFunction format() {
    Last<TimePattern> pattern = new Last<>(TimePattern::of);
    return inJoda((in, zone, out) -> out.setString(pattern.of(in, 1).format(in.getLong(0), zone)));
  }

  private static ScalarFunction shift() {
    Last<IsoPeriod> span = new Last<>(IsoPeriod::parse);
    return zoned(
        (in, zone, out) -> out.setLong(span.of(in, 1).shift(in.getLong(0), in.getLong(2), zone)));
  }

  private static ScalarFunction extract() {
    Last<ToLongFunction<ZonedDateTime>> field = new Last<>(TimeFunctions::field);
    return zoned(
        (in, zone, out) -> out.setLong(field.of(in, 1).applyAsLong(Times.in(in.getLong(0), zone))));
  }

  private static ToLongFunction<ZonedDateTime> field(String unit) {
    return switch (unit.toUpperCase(Locale.ROOT)) {
      case "EPOCH" -> ZonedDateTime::toEpochSecond;
      case "MILLISECOND" -> time -> time.getNano() / 1_000_000;
      case "SECOND" -> ZonedDateTime::getSecond;
      case "MINUTE" -> ZonedDateTime::getMinute;
      case "HOUR" -> ZonedDateTime::getHour;
      case "DAY" -> ZonedDateTime::getDayOfMonth;
      case "DOW", "ISODOW" -> time -> time.getDayOfWeek().getValue();
      case "DOY" -> ZonedDateTime::getDayOfYear;
      case "WEEK" -> time -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "MONTH" -> ZonedDateTime::getMonthValue;
      case "QUARTER" -> time -> time.get(IsoFields.QUARTER_OF_YEAR);
      case "YEAR" -> ZonedDateTime::getYear;
      case "ISOYEAR" -> time -> time.get(IsoFields.WEEK_BASED_YEAR);
      case "DECADE" -> time -> Math.floorDiv(time.getYear(), 10);
      case "CENTURY" -> time -> Math.ceilDiv(time.getYear(), 100);
      case "MILLENNIUM" -> time -> Math.ceilDiv(time.getYear(), 1000);
      default -> throw Functions.invalid("Cannot extract the unit '" + unit + "' from a time");
    };
  }

  /** Takes a time, a period, a zone and perhaps an origin. */
  private static Overload boundary(String name, boolean inclusive, boolean saturates) {
    return Overload.stateful(
        name,
        TIMESTAMP,
        List.of(TIMESTAMP, STRING, STRING),
        () -> new Boundary(inclusive, saturates));
  }

  /**
   * The first start of a period after a time, or at it if {@code inclusive}. One that {@code
   * saturates} only bounds a comparison, for which the end of the range is as good as beyond it.
   */
  private static final class Boundary implements ScalarFunction {
    private final boolean inclusive;
    private final boolean saturates;
    private @Nullable TimeBuckets buckets;

    Boundary(boolean inclusive, boolean saturates) {
      this.inclusive = inclusive;
      this.saturates = saturates;
    }

    @Override
    public void apply(Arguments in, Result out) {
      if (buckets == null) {
        Long origin = in.count() > 3 ? in.getLong(3) : null;
        buckets = TimeBuckets.of(in.getString(1), origin, in.getString(2));
      }
      long time = in.getLong(0);
      try {
        out.setLong(inclusive ? buckets.ceil(time) : buckets.next(time));
      } catch (ArithmeticException e) {
        if (!saturates) {
          throw Functions.overflow("TIME_CEIL");
        }
        out.setLong(time > 0 ? Long.MAX_VALUE : Long.MIN_VALUE);
      }
    }
  }
}
