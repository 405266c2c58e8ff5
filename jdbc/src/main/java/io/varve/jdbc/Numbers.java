package io.varve.jdbc;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.SQLDataException;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Converts a number by its digits, and fails where Avatica would wrap it around. */
final class Numbers {
  /** How the router sends an infinity. */
  private static final BigDecimal INFINITY = new BigDecimal("1E+999");

  private Numbers() {}

  static BigDecimal decimal(Object value) throws SQLException {
    if (value instanceof Boolean flag) {
      return flag ? BigDecimal.ONE : BigDecimal.ZERO;
    }
    try {
      return new BigDecimal(value.toString().strip());
    } catch (NumberFormatException e) {
      throw new SQLDataException("'" + value + "' is not a finite number", "22018", e);
    }
  }

  /** A fraction is cut off, as JDBC's drivers do. */
  static long whole(Object value, int bits) throws SQLException {
    BigDecimal exact =
        value instanceof Number real
                && (real instanceof Double || real instanceof Float)
                && Double.isFinite(real.doubleValue())
            ? new BigDecimal(real.doubleValue())
            : decimal(value);
    // An exponent of millions would take minutes to spell out.
    long digits = exact.signum() == 0 ? 0 : (long) exact.precision() - exact.scale();
    BigInteger number = digits <= 0 || digits > bits ? BigInteger.ZERO : exact.toBigInteger();
    if (digits > bits || number.bitLength() >= bits) {
      throw doesNotFit(value, bits + " bits");
    }
    return number.longValue();
  }

  static double real(Object value) throws SQLException {
    if (value instanceof Double real) {
      return real;
    }
    double real = decimal(value).doubleValue();
    if (Double.isInfinite(real)) {
      throw doesNotFit(value, "a double");
    }
    return real;
  }

  static float shortReal(Object value) throws SQLException {
    double real = real(value);
    if (Double.isFinite(real) && Float.isInfinite((float) real)) {
      throw doesNotFit(value, "a float");
    }
    return (float) real;
  }

  /** A number is true unless it is zero. */
  static boolean truth(Object value) throws SQLException {
    String text = value.toString().strip();
    return text.matches("(?i)true|false")
        ? Boolean.parseBoolean(text)
        : decimal(value).signum() != 0;
  }

  /** A cell as it was sent, or the infinity that it stands for. */
  static @Nullable Object received(@Nullable Object cell) {
    return cell instanceof BigDecimal number && number.abs().compareTo(INFINITY) == 0
        ? (Object) number.doubleValue()
        : cell;
  }

  private static SQLException doesNotFit(Object value, String room) {
    return new SQLDataException(value + " does not fit in " + room, "22003");
  }
}
