package io.varve.query.plan;

import io.varve.schema.ColumnType;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * One typed constant, held the way kernels hold it.
 *
 * @param bits a long, epoch milliseconds, 0 or 1 for a boolean, or a double's bits
 * @param text the value of a string
 */
public record Value(ColumnType type, boolean missing, long bits, @Nullable String text) {
  private static final String DATE = "DATE";

  public static Value nullOf(ColumnType type) {
    return new Value(type, true, 0, null);
  }

  public static Value ofLong(long value) {
    return new Value(ColumnType.LONG, false, value, null);
  }

  public static Value ofTimestamp(long millis) {
    return new Value(ColumnType.TIMESTAMP, false, millis, null);
  }

  /** A statement's parameter that is a DATE. Its text tells the lexer so. */
  public static Value ofDate(long midnight) {
    return new Value(ColumnType.TIMESTAMP, false, midnight, DATE);
  }

  /** A statement's parameter that is a time finer than a millisecond, which only its text holds. */
  public static Value ofFineTime(long millis, String text) {
    return new Value(ColumnType.TIMESTAMP, false, millis, text);
  }

  /** Whether this came from {@link #ofDate}. */
  public boolean standsForDate() {
    return type == ColumnType.TIMESTAMP && DATE.equals(text);
  }

  public static Value ofDouble(double value) {
    return new Value(ColumnType.DOUBLE, false, Double.doubleToLongBits(value), null);
  }

  /** A statement's parameter that is a DECIMAL. Its text tells the lexer so, and the digits. */
  public static Value ofDecimal(BigDecimal value) {
    return new Value(
        ColumnType.DOUBLE, false, Double.doubleToLongBits(value.doubleValue()), value.toString());
  }

  public static Value ofBoolean(boolean value) {
    return new Value(ColumnType.BOOLEAN, false, value ? 1 : 0, null);
  }

  public static Value ofString(String value) {
    return new Value(ColumnType.STRING, false, 0, value);
  }

  public double asDouble() {
    return type == ColumnType.DOUBLE ? Double.longBitsToDouble(bits) : (double) bits;
  }
}
