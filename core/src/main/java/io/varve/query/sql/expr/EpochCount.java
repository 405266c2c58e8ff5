package io.varve.query.sql.expr;

import io.varve.base.VarveException;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import java.util.List;
import java.util.OptionalDouble;

/**
 * Finds the unit of a number that counts a time from 1970. Arithmetic can spell a unit in many
 * ways, so the number is computed for two times, and must be in proportion to them.
 */
record EpochCount(Coercion coercion) {
  /** In 2001 and 2096. Nanoseconds still fit a long, and no round remainder is in proportion. */
  private static final long EARLY = 1_000_123_457_000L;

  private static final long LATE = 4_000_987_651_000L;

  /** Room for rounding to months, and for a zone's offset. */
  private static final double SLACK = 0.01;

  /** Whether this is a time as it is, in milliseconds or in seconds. */
  static boolean isPlain(Expr number) {
    return switch (number) {
      case Expr.Cast(Expr time, ColumnType type) ->
          time.type() == ColumnType.TIMESTAMP
              && (type == ColumnType.LONG || type == ColumnType.DOUBLE);
      case Expr.Call(String name, List<Expr> arguments, _) ->
          name.equals("TIME_EXTRACT")
              && arguments.get(1) instanceof Expr.Literal(Value unit)
              && "EPOCH".equalsIgnoreCase(unit.text());
      default -> false;
    };
  }

  /** Empty for any other number, such as a remainder or the difference of two times. */
  OptionalDouble unitMillisOf(Expr number) {
    Expr probe = at(number, EARLY);
    if (probe.equals(number) || !Exprs.isConstant(probe) || Typed.isText(number)) {
      return OptionalDouble.empty();
    }
    double early = EARLY / valueOf(probe);
    double late = LATE / valueOf(at(number, LATE));
    return late > 0 && Math.abs(early / late - 1) < SLACK
        ? OptionalDouble.of(late)
        : OptionalDouble.empty();
  }

  /** A time that is worked into another is left alone, since its year is no such count. */
  private static Expr at(Expr number, long millis) {
    if (number.type() == ColumnType.TIMESTAMP) {
      return number;
    }
    for (Expr term : termsOf(number)) {
      if (hasPlainTime(term)
          && termsOf(number).stream().allMatch(it -> it.equals(term) || isOtherColumn(it))) {
        return at(term, millis);
      }
    }
    Expr time = new Expr.Cast(Exprs.of(millis), ColumnType.TIMESTAMP);
    return Exprs.mapChildren(
        number,
        child ->
            child.type() == ColumnType.TIMESTAMP && isPlain(number) ? time : at(child, millis));
  }

  /** A time plus a duration is a time in the same unit, and so is a time that fills a gap. */
  private static List<Expr> termsOf(Expr number) {
    return number instanceof Expr.Coalesce
            || (number instanceof Expr.Arithmetic sum && sum.op() == Expr.Arithmetic.Op.ADD)
        ? number.children()
        : List.of();
  }

  private static boolean hasPlainTime(Expr term) {
    return Exprs.contains(term, EpochCount::isPlain);
  }

  /** One that is subtracted may hold a time too, and then the result is a duration. */
  private static boolean isOtherColumn(Expr term) {
    return !Exprs.isConstant(term)
        && !hasPlainTime(term)
        && !Exprs.contains(term, EpochCount::negates);
  }

  private static boolean negates(Expr part) {
    return part instanceof Expr.Arithmetic each
        && (each.op() == Expr.Arithmetic.Op.SUBTRACT || each.right().equals(Exprs.of(-1)));
  }

  private double valueOf(Expr constant) {
    try {
      Value value = coercion.literals().pin(coercion.cast(constant, ColumnType.DOUBLE));
      return value.missing() ? Double.NaN : Double.longBitsToDouble(value.bits());
    } catch (VarveException _) {
      // The table's own times may be ones for which it does not fail.
      return Double.NaN;
    }
  }
}
