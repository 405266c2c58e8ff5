package io.varve.query.sql.bind;

import static io.varve.schema.ColumnType.LONG;
import static io.varve.schema.ColumnType.STRING;
import static io.varve.schema.ColumnType.TIMESTAMP;

import io.varve.query.function.Failures;
import io.varve.query.function.Times;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Compare;
import io.varve.query.plan.TimeBuckets;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.Clocks;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Comparisons;
import io.varve.query.sql.expr.Decimals;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Literals;
import io.varve.query.sql.expr.Slips;
import io.varve.query.sql.expr.TimePredicates;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.parse.Respelled;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Binds the time functions. Periods, units and patterns must be constants. */
record TimeBinder(ExprBinder exprs) {
  private static final String ISO_PATTERN = "yyyy-MM-dd'T'HH:mm:ss.SSSZZ";

  /** Stands for a column of zones, or any other text, while a call's constants are checked. */
  private static final String ANY_ZONE = "UTC";

  private static final Map<String, String> FIELD_FUNCTIONS =
      Map.of(
          "YEAR",
          "YEAR",
          "QUARTER",
          "QUARTER",
          "MONTH",
          "MONTH",
          "WEEK",
          "WEEK",
          "HOUR",
          "HOUR",
          "MINUTE",
          "MINUTE",
          "SECOND",
          "SECOND",
          "DAYOFMONTH",
          "DAY",
          "DAYOFWEEK",
          "DOW",
          "DAYOFYEAR",
          "DOY");

  /** Null if this is not a time function. */
  @Nullable Expr bind(String name, List<SqlNode> operands) {
    Operands in = new Operands(exprs, name, operands);
    IntervalBinder intervals = new IntervalBinder(exprs);
    return switch (name) {
      case "MILLIS_TO_TIMESTAMP" -> exprs.coercion().timeOf(in.count(1, 1).as(0, LONG));
      case "TIMESTAMP_TO_MILLIS" ->
          exprs.coercion().cast(placed(in.count(1, 1).given(0), zone()).time, LONG);
      case "TIME_FLOOR" -> toPeriod(in.count(2, 4), false);
      case "TIME_CEIL" -> toPeriod(in.count(2, 4), true);
      case "DATE_TRUNC" -> toUnit(in.count(2, 2).given(1), in.unit(0), false);
      case "FLOOR" -> operands.size() == 2 ? toUnit(in.given(0), in.unit(1), false) : null;
      case "CEIL", "CEILING" -> operands.size() == 2 ? toUnit(in.given(0), in.unit(1), true) : null;
      case "TIME_SHIFT" -> shift(in.count(3, 4));
      case "TIME_EXTRACT" -> extract(in.count(2, 3).given(0), in.text(1, Role.UNIT), in.zone(2));
      case "EXTRACT" ->
          field(in.count(2, 2).given(1), TimeUnits.nameOf(operands.getFirst(), exprs));
      case "TIME_PARSE" -> parse(in.count(1, 3));
      case "TIME_FORMAT" -> format(in.count(1, 3));
      case "TO_TIMESTAMP" ->
          operands.size() == 1 ? fromSeconds(in.given(0)) : parseAsPostgres(in.count(2, 2));
      case "TO_DATE" -> day(parseAsPostgres(in.count(2, 2)));
      case "TO_CHAR" -> formatAsPostgres(in.count(2, 2));
      case "DATE_PART" -> {
        Expr part = field(in.count(2, 2).given(1), in.text(0, Role.UNIT));
        yield exprs.coercion().postgres() ? Decimals.toDouble(part) : part;
      }
      case "TIME_IN_INTERVAL" ->
          inInterval(placed(in.count(2, 2).given(0), zone()), in.as(1, STRING));
      case "TIMESTAMPADD" ->
          intervals.add(in.count(3, 3).unit(0), operands.get(1), operands.get(2));
      case "TIMESTAMPDIFF" ->
          intervals.difference(in.count(3, 3).unit(0), operands.get(1), operands.get(2));
      default ->
          FIELD_FUNCTIONS.containsKey(name)
              ? extract(
                  in.count(1, 1).given(0),
                  Objects.requireNonNull(FIELD_FUNCTIONS.get(name)),
                  zone())
              : null;
    };
  }

  /**
   * A time, and the zone in which a function takes it.
   *
   * @param reading whether it is another zone's clock, which the query's zone must not change
   */
  private record Placed(Expr given, Expr time, Expr zone, boolean reading) {}

  private Placed placed(Expr given, Expr zone) {
    return Typed.isReading(given) && zone.equals(zone())
        ? new Placed(given, Typed.bare(given), Exprs.of(Clocks.UTC), true)
        : new Placed(given, exprs.coercion().cast(given, TIMESTAMP), zone, false);
  }

  /** A time that was computed from another, and so has no zone if that has none. */
  private Expr timeFrom(Placed source, Expr time) {
    boolean left = Typed.isReading(source.given) && !source.reading;
    return Typed.timeFrom(source.given, left ? exprs.coercion().clocks().reading(time) : time);
  }

  Expr day(Expr given) {
    Placed time = placed(given, zone());
    Expr midnight = floor(time, TimeUnits.DAY);
    return Typed.date(time.reading ? exprs.coercion().clocks().instantOf(midnight) : midnight);
  }

  /** To the nearest multiple of some milliseconds. */
  Expr rounded(Expr time, long millis) {
    Expr later =
        new Expr.Arithmetic(
            Expr.Arithmetic.Op.ADD,
            new Expr.Cast(Typed.bare(time), LONG),
            Exprs.of(millis / 2),
            LONG);
    String period = Duration.ofMillis(millis).toString();
    return Typed.like(
        time, new Expr.TimeFloor(new Expr.Cast(later, TIMESTAMP), period, null, Clocks.UTC));
  }

  /** A DATE stays a DATE, except in Postgres. */
  private Expr toUnit(Expr given, TimeUnits unit, boolean up) {
    Placed time = placed(given, zone());
    Expr.TimeFloor floor = floor(time, unit);
    Expr result = up ? ceil(floor) : floor;
    if (Typed.isDate(given)) {
      return exprs.coercion().postgres() ? result : Typed.date(result);
    }
    return timeFrom(time, result);
  }

  /** An instant becomes what a zone's clock shows then, and the other way round. */
  Expr atZone(SqlNode timeNode, SqlNode zoneNode) {
    Operands in = new Operands(exprs, Respelled.AT_TIME_ZONE, List.of(timeNode, zoneNode));
    Expr given = in.given(0);
    if (Typed.isText(given) && !Typed.isUntyped(given)) {
      throw SqlErrors.invalid(
          "AT TIME ZONE needs a time: cast text to TIMESTAMP if it is that zone's time, or else to TIMESTAMPTZ");
    }
    // The functions read a null as the query's zone, since theirs is optional.
    boolean noZone = Exprs.isConstant(in.given(1)) && in.optional(1, STRING, "zone").missing();
    Expr zone = noZone ? Exprs.nullOf(STRING) : in.zone(1);
    return exprs.coercion().postgres()
        ? exprs.coercion().clocks().at(Typed.isDate(given) ? Typed.bare(given) : given, named(zone))
        : exprs.coercion().clocks().at(given, zone);
  }

  /** Postgres counts an offset west, and gives an abbreviation no summer time. */
  private static Expr named(Expr zone) {
    Expr isDoubtful =
        Exprs.call(
            "REGEXP_LIKE", ColumnType.BOOLEAN, zone, Exprs.of("(?i)^((UTC?|GMT)?[+-]|[CEMW]ET$)"));
    Expr message =
        Exprs.of("Over Postgres, a zone from a column must have a name such as Europe/Berlin");
    return Exprs.isConstant(zone)
        ? zone
        : new Expr.Case(
            List.of(isDoubtful), List.of(Failures.withMessage(message, STRING)), zone, STRING);
  }

  private Expr zone() {
    return Exprs.of(exprs.coercion().zone());
  }

  private Expr toPeriod(Operands in, boolean up) {
    Placed time = placed(in.given(0), in.zone(3));
    Value origin = in.optional(2, TIMESTAMP, "origin");
    if (time.reading && !origin.missing()) {
      origin = exprs.binding().literals().pin(exprs.coercion().clocks().reading(in.given(2)));
    }
    String period = in.text(1, Role.PERIOD);
    Expr.TimeFloor floor =
        new Expr.TimeFloor(
            time.time, period, origin.missing() ? null : origin.bits(), nameOf(time.zone));
    TimeBuckets.of(floor.period(), floor.origin(), floor.zone()); // Refuses a bad period now.
    Expr result =
        time.zone instanceof Expr.Literal
            ? up ? ceil(floor) : floor
            : inZones(floor, time.zone, up);
    return origin.missing() && staysDate(time, period)
        ? Typed.date(result)
        : timeFrom(time, result);
  }

  private static String nameOf(Expr zone) {
    return zone instanceof Expr.Literal(Value name) ? String.valueOf(name.text()) : ANY_ZONE;
  }

  /** The same floor, or its ceiling, in a zone that differs from row to row. */
  private static Expr inZones(Expr.TimeFloor floor, Expr zone, boolean up) {
    List<Expr> arguments = new ArrayList<>(List.of(floor.time(), Exprs.of(floor.period()), zone));
    if (floor.origin() != null) {
      arguments.add(Exprs.of(floor.origin()));
    }
    return new Expr.Call(up ? "$ZONED_CEIL" : "$ZONED_FLOOR", List.copyOf(arguments), TIMESTAMP);
  }

  private Expr shift(Operands in) {
    Placed time = placed(in.given(0), in.zone(3));
    String period = in.text(1, Role.PERIOD);
    Expr shifted =
        checked("TIME_SHIFT", TIMESTAMP, time.time, Exprs.of(period), in.as(2, LONG), time.zone);
    // A date whose midnight was skipped would pass its hour on.
    return staysDate(time, period) ? day(shifted) : timeFrom(time, shifted);
  }

  /** Whether this is a DATE, and the period is of whole days in the query's zone. */
  private boolean staysDate(Placed time, String period) {
    return Typed.isDate(time.given)
        && !period.toUpperCase(Locale.ROOT).contains("T")
        && time.zone.equals(zone());
  }

  private Expr.TimeFloor floor(Placed time, TimeUnits unit) {
    // Decades and longer count from the year 2000, not from 1970. Postgres's centuries have no 0.
    String zone = nameOf(time.zone);
    String year = exprs.coercion().postgres() && unit != TimeUnits.DECADE ? "2001" : "2000";
    Long origin = unit.months > 12 ? Times.parseOrFail(year, Times.zone(zone)) : null;
    return new Expr.TimeFloor(time.time, unit.period, origin, zone);
  }

  private static Expr ceil(Expr.TimeFloor floor) {
    return TimePredicates.boundary("$TIME_CEIL", floor.time(), floor);
  }

  private Expr extract(Expr given, String unit, Expr zone) {
    // Another zone's clock counts from when it showed 1970.
    Placed time = placed(given, unit.equalsIgnoreCase("EPOCH") ? zone() : zone);
    return checked("TIME_EXTRACT", LONG, time.time, Exprs.of(unit), time.zone);
  }

  /** EXTRACT and DATE_PART. In Postgres they give a {@code numeric}, with a second's fraction. */
  private Expr field(Expr given, String name) {
    Coercion coercion = exprs.coercion();
    String unit = name.toUpperCase(Locale.ROOT);
    if (!coercion.postgres()) {
      return extract(given, unit, zone());
    }
    return switch (unit) {
      case "EPOCH" -> {
        Expr time =
            Typed.isClock(given)
                ? coercion.clocks().reading(given)
                : coercion.cast(given, TIMESTAMP);
        yield Typed.isDate(given)
            ? coercion.numbers().numeric(extract(time, unit, zone()))
            : Typed.decimal(coercion.cast(time, LONG), Decimal.ofScale(3));
      }
      case "SECOND" -> Typed.decimal(millisOfMinute(given), Decimal.ofScale(3));
      case "MILLISECOND", "MILLISECONDS" -> coercion.numbers().numeric(millisOfMinute(given));
      case "DOW" ->
          coercion
              .numbers()
              .numeric(
                  coercion.arithmetic(
                      Expr.Arithmetic.Op.MODULO, extract(given, unit, zone()), Exprs.of(7)));
      default -> coercion.numbers().numeric(extract(given, unit, zone()));
    };
  }

  private Expr millisOfMinute(Expr time) {
    Coercion math = exprs.coercion();
    Expr whole =
        math.arithmetic(
            Expr.Arithmetic.Op.MULTIPLY, extract(time, "SECOND", zone()), Exprs.of(1_000));
    return math.arithmetic(Expr.Arithmetic.Op.ADD, whole, extract(time, "MILLISECOND", zone()));
  }

  private Expr parse(Operands in) {
    String pattern = in.optional(1, STRING, "pattern").text();
    Expr text = in.as(0, STRING);
    if (text instanceof Expr.Cast(Expr number, _)) {
      new Slips(exprs.coercion()).checkForDate(number);
    }
    return pattern == null
        ? Exprs.call("$PARSE_TIME", TIMESTAMP, text, in.zone(2))
        : checked("TIME_PARSE", TIMESTAMP, text, Exprs.of(pattern), in.zone(2));
  }

  private Expr format(Operands in) {
    Placed time = placed(in.given(0), in.zone(2));

    String pattern =
        Objects.requireNonNullElse(in.optional(1, STRING, "pattern").text(), ISO_PATTERN);
    return checked("TIME_FORMAT", STRING, time.time, Exprs.of(pattern), time.zone);
  }

  private Expr fromSeconds(Expr seconds) {
    Coercion coercion = exprs.coercion();
    Expr millis = coercion.arithmetic(Expr.Arithmetic.Op.MULTIPLY, seconds, Exprs.of(1_000));
    return coercion.timeOf(coercion.cast(millis, LONG));
  }

  /** A constant that does not fit is refused, as one in a cast is. */
  private Expr parseAsPostgres(Operands in) {
    String pattern = in.text(1, Role.PATTERN);
    Expr text = in.as(0, STRING);
    if (Exprs.isConstant(text) && PostgresPatterns.isIsoTime(pattern)) {
      return Exprs.call(Comparisons.TIME_LITERAL, TIMESTAMP, text, zone());
    }
    Expr joda = Exprs.of(PostgresPatterns.toJoda(pattern));
    Expr time = checked("TIME_PARSE", TIMESTAMP, text, joda, zone());
    Literals literals = exprs.binding().literals();
    if (Exprs.isConstant(text) && !literals.pin(text).missing() && literals.pin(time).missing()) {
      throw SqlErrors.invalid(
          "'%s' does not fit the pattern '%s'".formatted(literals.pin(text).text(), pattern));
    }
    return exprs.coercion().postgres() && PostgresPatterns.toJoda(pattern).matches("[^y]*yy[^y]*")
        ? inThisCentury(time)
        : time;
  }

  /** A year of two digits is from 1970 to 2069 in Postgres. */
  private Expr inThisCentury(Expr time) {
    Expr later = Exprs.call("TIME_SHIFT", TIMESTAMP, time, Exprs.of("P100Y"), Exprs.of(1), zone());
    Expr isEarly = new Compare(Compare.Op.LT, extract(time, "YEAR", zone()), Exprs.of(1970));
    return new Expr.Case(List.of(isEarly), List.of(later), time, TIMESTAMP);
  }

  private Expr formatAsPostgres(Operands in) {
    Expr given = in.given(0);
    if (given.type() != TIMESTAMP) {
      throw SqlErrors.unsupported("TO_CHAR of anything but a time");
    }
    Expr joda = Exprs.of(PostgresPatterns.toJoda(in.text(1, Role.PATTERN)));
    Placed time = placed(given, zone());
    return checked("TIME_FORMAT", STRING, time.time, joda, time.zone);
  }

  private static Expr inInterval(Placed time, Expr interval) {
    return new Expr.And(
        List.of(
            new Compare(Compare.Op.GE, time.time, edge(interval, 0, time.zone)),
            new Compare(Compare.Op.LT, time.time, edge(interval, 1, time.zone))));
  }

  private static Expr edge(Expr interval, int which, Expr zone) {
    return Exprs.call("$INTERVAL_EDGE", TIMESTAMP, interval, Exprs.of(which), zone);
  }

  /** A call that was tried once, so that a bad unit or pattern is refused even without rows. */
  private Expr checked(String name, ColumnType type, Expr... arguments) {
    Expr call = Exprs.call(name, type, arguments);
    Expr trial =
        Exprs.mapChildren(
            call,
            argument ->
                argument instanceof Expr.Literal
                    ? argument
                    : argument.type() == STRING ? Exprs.of(ANY_ZONE) : Exprs.of(0));
    Value _ =
        exprs.binding().literals().recipeOf(trial).apply(exprs.binding().literals().computation());
    return call;
  }

  /** What a constant operand is for. */
  private record Role(String name, String example) {
    static final Role UNIT = new Role("unit", "DAY");
    static final Role PERIOD = new Role("period", "PT1H");
    static final Role PATTERN = new Role("pattern", "YYYY");
  }

  /** A call's operands, each bound when it is known what it should be. */
  private record Operands(ExprBinder exprs, String function, List<SqlNode> nodes) {
    Operands count(int least, int most) {
      FunctionBinder.checkArity(function, nodes, least, most);
      return this;
    }

    Expr given(int index) {
      return exprs.bind(nodes.get(index));
    }

    Expr as(int index, ColumnType type) {
      return exprs.bind(nodes.get(index), type);
    }

    TimeUnits unit(int index) {
      return TimeUnits.named(TimeUnits.nameOf(nodes.get(index), exprs));
    }

    String text(int index, Role role) {
      return exprs.constantText(
          nodes.get(index), role.example, "The " + role.name + " of " + function);
    }

    Value optional(int index, ColumnType type, String role) {
      return index < nodes.size()
          ? exprs.constant(nodes.get(index), type, "The " + role + " of " + function)
          : Value.nullOf(type);
    }

    /** A literal, unless it depends on the row. */
    Expr zone(int index) {
      Expr given = index < nodes.size() ? given(index) : Exprs.NULL;
      if (!Exprs.isConstant(given)) {
        if (!Typed.isText(given)) {
          throw SqlErrors.invalid("The zone of " + function + " must be text");
        }
        return Typed.bare(given);
      }
      String zone =
          Objects.requireNonNullElse(
              optional(index, STRING, "zone").text(), exprs.coercion().zone());
      Times.zone(zone); // Refuses an unknown zone now.
      return Exprs.of(zone);
    }
  }
}
