package io.varve.query.exec.kernel;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.ScalarFunction;
import io.varve.schema.ColumnType;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.function.LongUnaryOperator;
import java.util.regex.Pattern;

/** Conversions between types. As in Druid, a double becomes a long by truncation. */
final class Casts {
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(\\d{1,400}(\\.\\d{0,400})?|\\.\\d{1,400})([eE][+-]?\\d{1,3})?");
  private static final DateTimeFormatter TIMESTAMP_OUT =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuu-MM-dd HH:mm:ss")
          .appendFraction(ChronoField.MILLI_OF_SECOND, 0, 3, true)
          .toFormatter(Locale.ROOT)
          .withZone(ZoneOffset.UTC);
  private static final DateTimeFormatter TIMESTAMP_IN =
      new DateTimeFormatterBuilder()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .optionalStart()
          .appendLiteral('T')
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .appendPattern("[XXX][X]")
          .optionalEnd()
          .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT)
          .withZone(ZoneOffset.UTC);

  private Casts() {}

  /** Whether the cast leaves a value's bits as they are. */
  static boolean isFree(ColumnType from, ColumnType to) {
    boolean whole = from != ColumnType.STRING && from != ColumnType.DOUBLE;
    return from == to || (whole && (to == ColumnType.LONG || to == ColumnType.TIMESTAMP));
  }

  /** A cast that is not free, between two types other than STRING. */
  static LongUnaryOperator numeric(ColumnType from, ColumnType to) {
    if (to == ColumnType.DOUBLE) {
      return value -> Double.doubleToRawLongBits((double) value);
    }
    if (to != ColumnType.BOOLEAN) {
      return bits -> truncate(Double.longBitsToDouble(bits));
    }
    return from == ColumnType.DOUBLE
        ? bits -> Double.longBitsToDouble(bits) != 0 ? 1 : 0
        : value -> value != 0 ? 1 : 0;
  }

  private static long truncate(double value) {
    if (value >= -0x1p63 && value < 0x1p63) {
      return (long) value;
    }
    throw new VarveException(ErrorCode.ARITHMETIC, "Cannot cast " + value + " to BIGINT");
  }

  static ScalarFunction toText(ColumnType from) {
    return (arguments, result) ->
        result.setString(
            switch (from) {
              case LONG -> Long.toString(arguments.getLong(0));
              case DOUBLE -> Double.toString(arguments.getDouble(0));
              case BOOLEAN -> Boolean.toString(arguments.getLong(0) != 0);
              case TIMESTAMP -> TIMESTAMP_OUT.format(Instant.ofEpochMilli(arguments.getLong(0)));
              case STRING -> arguments.getString(0);
            });
  }

  static ScalarFunction fromText(ColumnType to) {
    return (arguments, result) -> {
      try {
        parse(arguments.getString(0).strip(), to, result);
      } catch (DateTimeException | ArithmeticException _) {
        // Not a time, or too big for a long: the result stays null.
      }
    };
  }

  private static void parse(String text, ColumnType to, ScalarFunction.Result result) {
    switch (to) {
      case LONG -> {
        if (DECIMAL.matcher(text).matches()) {
          result.setLong(new BigDecimal(text).toBigInteger().longValueExact());
        }
      }
      case DOUBLE -> {
        if (DECIMAL.matcher(text).matches()) {
          result.setDouble(Double.parseDouble(text));
        }
      }
      case BOOLEAN -> {
        switch (text.toLowerCase(Locale.ROOT)) {
          case "true", "1" -> result.setBoolean(true);
          case "false", "0" -> result.setBoolean(false);
          default -> {}
        }
      }
      case TIMESTAMP ->
          result.setLong(TIMESTAMP_IN.parse(text.replace(' ', 'T'), Instant::from).toEpochMilli());
      case STRING -> result.setString(text);
    }
  }
}
