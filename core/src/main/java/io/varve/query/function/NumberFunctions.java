package io.varve.query.function;

import static io.varve.schema.ColumnType.DOUBLE;
import static io.varve.schema.ColumnType.LONG;
import static io.varve.schema.ColumnType.STRING;
import static io.varve.schema.ColumnType.TIMESTAMP;

import io.varve.query.plan.ScalarFunction.Arguments;
import io.varve.query.plan.ScalarFunction.Result;
import io.varve.schema.ColumnType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/** Functions of numbers, and the extremes of several values of any ordered type. */
final class NumberFunctions {
  /** No double has a digit further than this from the point. */
  private static final int MAX_DIGITS = 400;

  private NumberFunctions() {}

  static List<Overload> all() {
    List<Overload> all = new ArrayList<>(ofLongs());
    all.addAll(ofDoubles());
    all.addAll(rounding("ROUND", RoundingMode.HALF_UP));
    all.addAll(rounding("TRUNCATE", RoundingMode.DOWN));
    for (ColumnType type : List.of(LONG, TIMESTAMP, STRING, DOUBLE)) {
      all.add(extreme("GREATEST", type, 1));
      all.add(extreme("LEAST", type, -1));
    }
    return all;
  }

  private static List<Overload> ofLongs() {
    return List.of(
        whole("ABS", NumberFunctions::absolute),
        whole("FLOOR", x -> x),
        whole("CEIL", x -> x),
        whole("SIGN", Long::signum),
        whole("BITWISE_COMPLEMENT", x -> ~x),
        whole2("BITWISE_AND", (x, y) -> x & y),
        whole2("BITWISE_OR", (x, y) -> x | y),
        whole2("BITWISE_XOR", (x, y) -> x ^ y),
        whole2("BITWISE_SHIFT_LEFT", (x, y) -> x << y),
        whole2("BITWISE_SHIFT_RIGHT", (x, y) -> x >> y),
        Overload.of("PARSE_LONG", LONG, List.of(STRING, LONG), NumberFunctions::parseLong)
            .requiring(1));
  }

  private static List<Overload> ofDoubles() {
    return List.of(
        real("ABS", Math::abs),
        real("FLOOR", Math::floor),
        real("CEIL", Math::ceil),
        real("SIGN", Math::signum),
        real("EXP", Math::exp),
        real("LN", Math::log),
        real("LOG10", Math::log10),
        real("SQRT", Math::sqrt),
        real("SIN", Math::sin),
        real("COS", Math::cos),
        real("TAN", Math::tan),
        real("COT", x -> 1 / Math.tan(x)),
        real("ASIN", Math::asin),
        real("ACOS", Math::acos),
        real("ATAN", Math::atan),
        real("DEGREES", Math::toDegrees),
        real("RADIANS", Math::toRadians),
        real2("ATAN2", Math::atan2),
        real2("POWER", Math::pow));
  }

  private static Overload whole(String name, LongUnaryOperator code) {
    return Overload.of(
        name, LONG, List.of(LONG), (in, out) -> out.setLong(code.applyAsLong(in.getLong(0))));
  }

  private static Overload whole2(String name, LongBinaryOperator code) {
    return Overload.of(
        name,
        LONG,
        List.of(LONG, LONG),
        (in, out) -> out.setLong(code.applyAsLong(in.getLong(0), in.getLong(1))));
  }

  private static Overload real(String name, DoubleUnaryOperator code) {
    return Overload.of(
        name,
        DOUBLE,
        List.of(DOUBLE),
        (in, out) -> out.setDouble(code.applyAsDouble(in.getDouble(0))));
  }

  private static Overload real2(String name, DoubleBinaryOperator code) {
    return Overload.of(
        name,
        DOUBLE,
        List.of(DOUBLE, DOUBLE),
        (in, out) -> out.setDouble(code.applyAsDouble(in.getDouble(0), in.getDouble(1))));
  }

  private static long absolute(long value) {
    if (value == Long.MIN_VALUE) {
      throw Functions.overflow("ABS");
    }
    return Math.abs(value);
  }

  private static List<Overload> rounding(String name, RoundingMode mode) {
    return List.of(
        Overload.of(
                name,
                LONG,
                List.of(LONG, LONG),
                (in, out) -> out.setLong(roundLong(in, mode, name)))
            .requiring(1),
        Overload.of(
                name,
                DOUBLE,
                List.of(DOUBLE, LONG),
                (in, out) -> out.setDouble(roundDouble(in, mode)))
            .requiring(1));
  }

  private static long roundLong(Arguments in, RoundingMode mode, String name) {
    try {
      return digits(in) >= 0
          ? in.getLong(0)
          : BigDecimal.valueOf(in.getLong(0)).setScale(digits(in), mode).longValueExact();
    } catch (ArithmeticException e) {
      throw Functions.overflow(name);
    }
  }

  /** Rounds the decimal that a person would read, so that 2.675 gives 2.68. */
  private static double roundDouble(Arguments in, RoundingMode mode) {
    double value = in.getDouble(0);
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).setScale(digits(in), mode).doubleValue()
        : value;
  }

  private static int digits(Arguments in) {
    return in.count() > 1 ? Math.clamp(in.getLong(1), -MAX_DIGITS, MAX_DIGITS) : 0;
  }

  private static void parseLong(Arguments in, Result out) {
    int radix = in.count() > 1 ? Math.clamp(in.getLong(1), 0, Character.MAX_RADIX + 1) : 10;
    String text = in.getString(0);
    boolean prefixed = radix == 16 && text.regionMatches(true, 0, "0x", 0, 2);
    try {
      out.setLong(Long.parseLong(prefixed ? text.substring(2) : text, radix));
    } catch (NumberFormatException notANumber) {
      // The result stays null.
    }
  }

  /** Nulls are skipped. {@code sign} is 1 for the greatest value and -1 for the least. */
  private static Overload extreme(String name, ColumnType type, int sign) {
    return Overload.of(name, type, List.of(type), (in, out) -> chooseExtreme(in, type, sign, out))
        .repeating()
        .acceptingNulls();
  }

  private static void chooseExtreme(Arguments in, ColumnType type, int sign, Result out) {
    int best = -1;
    for (int i = 0; i < in.count(); i++) {
      if (!in.isNull(i) && (best < 0 || sign * compare(in, type, i, best) > 0)) {
        best = i;
      }
    }
    if (best >= 0) {
      switch (type) {
        case STRING -> out.setString(in.getString(best));
        case DOUBLE -> out.setDouble(in.getDouble(best));
        default -> out.setLong(in.getLong(best));
      }
    }
  }

  private static int compare(Arguments in, ColumnType type, int left, int right) {
    return switch (type) {
      case STRING -> in.getString(left).compareTo(in.getString(right));
      case DOUBLE -> Double.compare(in.getDouble(left), in.getDouble(right));
      default -> Long.compare(in.getLong(left), in.getLong(right));
    };
  }
}
