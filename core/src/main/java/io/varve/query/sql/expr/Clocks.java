package io.varve.query.sql.expr;

import static io.varve.schema.ColumnType.TIMESTAMP;

import io.varve.query.plan.Expr;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Converts between instants and readings. A reading is what a clock shows, held as the instant at
 * which UTC shows that. So no reading is skipped or repeated, whatever the query's zone does.
 */
public record Clocks(Coercion coercion) {
  public static final String UTC = "UTC";
  static final String TO_CLOCK = "$TO_CLOCK";
  private static final String FROM_CALENDAR = "$FROM_CALENDAR";

  private boolean inUtc() {
    return coercion.zone().equals(UTC);
  }

  private Expr zone() {
    return Exprs.of(coercion.zone());
  }

  /** AT TIME ZONE: an instant becomes what a zone's clock shows then, and the other way round. */
  public Expr at(Expr time, Expr zone) {
    return Typed.isClock(time)
        ? Exprs.call("$FROM_CLOCK", TIMESTAMP, reading(time), Exprs.of(UTC), zone)
        : Typed.foreignClock(
            Exprs.call(TO_CLOCK, TIMESTAMP, coercion.cast(time, TIMESTAMP), Exprs.of(UTC), zone));
  }

  /** The instant at which the query's zone first shows a reading, or would have. */
  public Expr instantOf(Expr reading) {
    return inUtc() ? reading : Exprs.call(FROM_CALENDAR, TIMESTAMP, reading, zone());
  }

  /**
   * A value as it is given to a user, or stored. That fails for another zone's clock while it shows
   * a time which the query's zone skips.
   */
  public Expr shown(Expr value) {
    if (inUtc() || !Typed.isReading(value)) {
      return value;
    }
    return Typed.isOfOtherZone(value)
        ? Exprs.call(TO_CLOCK, TIMESTAMP, Typed.bare(value), zone(), Exprs.of(UTC))
        : instantOf(Typed.bare(value));
  }

  /** A subquery's column. The query around it may see only its rows, and not how it was written. */
  public Expr asColumn(Expr value) {
    if (inUtc()
        || !Typed.isClock(value)
        || Typed.isReading(value)
        || Typed.isDate(value)
        || !Exprs.isConstant(value)) {
      return value;
    }
    Expr instant = Typed.bare(value);
    Expr reading = readingOfClock(instant);
    Expr isSkipped =
        Exprs.and(
            List.of(
                new Expr.Compare(Expr.Compare.Op.NE, reading, onCalendar(instant)),
                new Expr.Compare(Expr.Compare.Op.EQ, instantOf(reading), instant)));
    return holds(isSkipped) ? Typed.skippedClock(reading) : value;
  }

  /**
   * The values that one expression may yield, none of which is an instant and some of which are
   * readings.
   */
  List<Expr> alternatives(List<Expr> clocks) {
    UnaryOperator<Expr> typed =
        clocks.stream().anyMatch(Typed::isOfOtherZone) ? Typed::foreignClock : Typed::skippedClock;
    return Exprs.map(
        clocks,
        value ->
            typed.apply(
                reading(
                    Typed.isClock(value) ? value : Typed.clock(coercion.cast(value, TIMESTAMP)))));
  }

  /** That of a time without a zone, or else that of the query's zone at an instant. */
  public Expr reading(Expr time) {
    if (Typed.isReading(time)) {
      return Typed.bare(time);
    }
    Expr instant = coercion.cast(time, TIMESTAMP);
    if (inUtc()) {
      return instant;
    }
    // A day's first instant always tells its date.
    boolean mayBeMoved = Typed.isDate(time) ? isFromReading(instant) : Typed.isClock(time);
    return mayBeMoved ? readingOfClock(instant) : onCalendar(instant);
  }

  private Expr readingOfClock(Expr instant) {
    Expr written = asWritten(instant);
    return written == null ? onCalendar(instant) : written;
  }

  private Expr onCalendar(Expr instant) {
    return Exprs.call("$ON_CALENDAR", TIMESTAMP, instant, zone());
  }

  /**
   * The reading that an instant was computed from, without the way through the query's zone. That
   * would move a time which the zone skips. It is null unless the instant came from a reading or
   * from text.
   */
  private @Nullable Expr asWritten(Expr instant) {
    return switch (instant) {
      case Expr.Call call when isFromReading(call) -> call.arguments().getFirst();
      case Expr.Call call when isParsing(call) -> parsed(call);
      case Expr.Call call when isMoving(call) -> {
        Expr start = asWritten(call.arguments().getFirst());
        yield start == null ? null : inUtc(call, start);
      }
      case Expr.TimeFloor(Expr time, String period, Long origin, String zone)
          when origin == null && zone.equals(coercion.zone()) -> {
        Expr start = asWritten(time);
        yield start == null ? null : new Expr.TimeFloor(start, period, null, UTC);
      }
      case Expr.Cast(Expr operand, ColumnType type) when Exprs.isLongLike(operand.type()) -> {
        Expr start = asWritten(operand);
        yield start == null ? null : new Expr.Cast(start, type);
      }
      case Expr.Arithmetic(var op, Expr time, Expr length, ColumnType type)
          when op == Expr.Arithmetic.Op.ADD -> {
        Expr start = asWritten(time);
        yield start == null ? null : new Expr.Arithmetic(op, start, length, type);
      }
      case Expr.Coalesce(List<Expr> choices, ColumnType type) when type == TIMESTAMP ->
          anyWritten(choices) ? new Expr.Coalesce(readings(choices), type) : null;
      case Expr.Case(List<Expr> conditions, List<Expr> results, Expr otherwise, ColumnType type)
          when type == TIMESTAMP ->
          anyWritten(results) || anyWritten(List.of(otherwise))
              ? new Expr.Case(
                  conditions, readings(results), readingOfClock(Typed.bare(otherwise)), type)
              : null;
      default -> null;
    };
  }

  private static boolean isFromReading(Expr instant) {
    return instant instanceof Expr.Call call && call.name().equals(FROM_CALENDAR);
  }

  private boolean anyWritten(List<Expr> choices) {
    return choices.stream()
        .anyMatch(choice ->
            Exprs.contains(
                choice,
                part ->
                    part instanceof Expr.Call call && (isParsing(call) || isFromReading(call))));
  }

  private List<Expr> readings(List<Expr> choices) {
    return Exprs.map(choices, choice -> readingOfClock(Typed.bare(choice)));
  }

  private boolean isParsing(Expr.Call call) {
    return call.type() == TIMESTAMP
        && call.arguments().size() == 2
        && call.arguments().getFirst().type() == ColumnType.STRING
        && call.arguments().getLast().equals(zone())
        && call.name().startsWith("$TIME");
  }

  private boolean isMoving(Expr.Call call) {
    return (call.name().equals("TIME_SHIFT") || call.name().equals("$TIME_CEIL"))
        && call.arguments().getLast().equals(zone());
  }

  /** A call whose last argument is the zone, with another first one. */
  private static Expr inUtc(Expr.Call call, Expr first) {
    List<Expr> arguments = new ArrayList<>(call.arguments());
    arguments.set(0, first);
    arguments.set(arguments.size() - 1, Exprs.of(UTC));
    return new Expr.Call(call.name(), List.copyOf(arguments), call.type());
  }

  /** Text that states its own offset stands for an instant. */
  private @Nullable Expr parsed(Expr.Call call) {
    Expr text = call.arguments().getFirst();
    if (Exprs.isConstant(text)) {
      return hasOffset(text) ? null : inUtc(call, text);
    }
    return new Expr.Case(
        List.of(statesOffset(text)), List.of(onCalendar(call)), inUtc(call, text), TIMESTAMP);
  }

  private boolean hasOffset(Expr constant) {
    return holds(statesOffset(constant));
  }

  /** The plan then serves all values for which that is the same. */
  private boolean holds(Expr constant) {
    return !coercion.literals().isNull(Exprs.onlyIf(constant, Exprs.TRUE));
  }

  private static Expr statesOffset(Expr text) {
    return new Expr.Compare(
        Expr.Compare.Op.EQ,
        Exprs.call("$TIMESTAMP_OR_NULL", TIMESTAMP, text, Exprs.of(UTC)),
        Exprs.call("$TIMESTAMP_OR_NULL", TIMESTAMP, text, Exprs.of("+01:00")));
  }

  /**
   * Values that are compared with each other. If one is another zone's clock, all become readings,
   * unless one is an instant. Then all become instants.
   */
  public List<Expr> alike(List<Expr> given) {
    if (inUtc() || given.stream().noneMatch(Clocks::needsReadings)) {
      return given;
    }
    boolean readings = given.stream().allMatch(this::canBeReading);
    return Exprs.map(
        given,
        value -> {
          if (!readings) {
            return Typed.isReading(value) ? coercion.cast(value, TIMESTAMP) : value;
          }
          if (Typed.isText(value) && !Exprs.isNull(value) && Exprs.isConstant(value)) {
            return Typed.foreignClock(
                Exprs.call(Comparisons.TIME_LITERAL, TIMESTAMP, Typed.bare(value), Exprs.of(UTC)));
          }
          return Typed.isClock(value) ? Typed.foreignClock(reading(value)) : value;
        });
  }

  /** The day of another zone's clock counts too, so that a filter on that gives bounds. */
  private static boolean needsReadings(Expr value) {
    return Typed.isReading(value)
        || (Typed.isDate(value)
            && isFromReading(Typed.bare(value))
            && Exprs.contains(
                value, part -> part instanceof Expr.Call inner && inner.name().equals(TO_CLOCK)));
  }

  /** A subquery's text is judged once it is known. */
  private boolean canBeReading(Expr value) {
    return Typed.isClock(value)
        || Exprs.isNull(value)
        || (Typed.isText(value) && !(Exprs.isConstant(value) && hasOffset(Typed.bare(value))));
  }
}
