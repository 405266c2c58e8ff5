package io.varve.values;

import io.varve.schema.Decimal;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Reads numbers and booleans from text, and refuses any spelling with two possible meanings. */
public final class Numbers {
  private static final int MAX_CHARS = 1_000;
  public static final int DIGITS_THAT_ALWAYS_FIT = 18;
  private static final int DIGITS_OF_FIRST_ROUNDED = 16;
  private static final double[] POWERS_OF_TEN =
      IntStream.rangeClosed(0, Decimal.MAX_PRECISION).mapToDouble(n -> Math.pow(10, n)).toArray();
  private static final Pattern THOUSANDS = Pattern.compile("[+-]?[1-9]\\d{0,2}\\.\\d{3}");
  private static final Pattern WHOLE = Pattern.compile("([+-]?\\d++)(\\.0++)?");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d{1,9})?");

  private Numbers() {}

  /** Whether the text is digits alone, perhaps after a minus, and too few to overflow. */
  public static boolean isSmallInteger(char[] text, int offset, int length) {
    int end = offset + length;
    int start = length > 0 && text[offset] == '-' ? offset + 1 : offset;
    for (int i = start; i < end; i++) {
      if (text[i] < '0' || text[i] > '9') {
        return false;
      }
    }
    return start < end && end - start <= DIGITS_THAT_ALWAYS_FIT;
  }

  /** The value of text that {@link #isSmallInteger} accepts. */
  public static long smallInteger(char[] text, int offset, int length) {
    boolean negative = text[offset] == '-';
    long value = 0;
    for (int i = negative ? offset + 1 : offset; i < offset + length; i++) {
      value = value * 10 + (text[i] - '0');
    }
    return negative ? -value : value;
  }

  public static long toLong(String text) {
    Matcher whole = WHOLE.matcher(text);
    if (!whole.matches()) {
      BigDecimal value = toDecimal(text);
      throw value.stripTrailingZeros().scale() > 0
          ? BadValue.about(text, "is not a whole number, and the column's type is long")
          : cutBySpreadsheet(text);
    }
    if (".000".equals(whole.group(2)) && text.length() <= "-999.000".length()) {
      throw grouped(text);
    }
    return exactLong(toDecimal(text));
  }

  /** As {@link #units}, for text, which is held to a long's rules where it may mean another sum. */
  public static long toUnits(String text, Decimal type) {
    BigDecimal value = toDecimal(text);
    long units = units(value, type);
    if (value.scale() < type.scale() && hasExponent(text) && units != 0 && !isTiny(text)) {
      throw cutBySpreadsheet(text);
    }
    if (value.scale() > type.scale() && THOUSANDS.matcher(text).matches()) {
      throw grouped(text);
    }
    return units;
  }

  /** A program writes a double with an exponent, and past 2^53 its last digits are made up. */
  public static BigDecimal ofJson(String number) {
    BigDecimal value = toDecimal(number);
    if ((long) value.precision() - value.scale() >= DIGITS_OF_FIRST_ROUNDED
        && (long) value.precision() - value.scale() <= DIGITS_THAT_ALWAYS_FIT + 1
        && hasExponent(number)) {
      var _ = unrounded(value.doubleValue());
    }
    return value;
  }

  private static boolean hasExponent(String number) {
    return number.indexOf('E') >= 0 || number.indexOf('e') >= 0;
  }

  /** Programs write small amounts so, with all their digits. */
  private static boolean isTiny(String number) {
    return number.lastIndexOf('-') > 0;
  }

  private static BadValue cutBySpreadsheet(String text) {
    return BadValue.about(text, "may have lost digits in a spreadsheet: write the number in full");
  }

  private static BadValue grouped(String text) {
    return BadValue.about(
        text, "may have a thousands separator: leave it out, or else the zeros at the end");
  }

  public static double powerOfTen(int scale) {
    return POWERS_OF_TEN[scale];
  }

  public static long exactLong(BigDecimal value) {
    try {
      return value.longValueExact();
    } catch (ArithmeticException _) {
      throw value.stripTrailingZeros().scale() > 0
          ? BadValue.about(value.toString(), "is not a whole number, and the column's type is long")
          : BadValue.about(value.toString(), "does not fit in a long");
    }
  }

  /** The long that a decimal column stores. Money is not rounded unasked. */
  public static long units(BigDecimal value, Decimal type) {
    if (value.signum() != 0
        && (long) value.precision() - value.scale() > type.precision() - type.scale()) {
      throw BadValue.about(value.toString(), "does not fit in a " + type);
    }
    try {
      return value.scaleByPowerOfTen(type.scale()).longValueExact();
    } catch (ArithmeticException _) {
      throw BadValue.about(
          value.toString(), "has more digits after the point than a " + type + " keeps");
    }
  }

  /** Past 2^53 a double no longer holds every whole number, as when pandas widens a column. */
  public static BigDecimal unrounded(double value) {
    if (Math.abs(value) >= 0x1p53) {
      throw BadValue.about(
          Double.toString(value), "may have lost digits as a double: save it as an integer");
    }
    return BigDecimal.valueOf(value);
  }

  /** A decimal as Parquet and Avro hold it: a scale, and an integer with its high byte first. */
  public static BigDecimal unscaled(byte[] bytes, int offset, int length, int scale) {
    if (length > MAX_CHARS || Math.abs((long) scale) > MAX_CHARS) {
      throw new BadValue("the decimal has too many digits");
    }
    return new BigDecimal(new BigInteger(bytes, offset, length), scale);
  }

  public static BadValue notFinite(String text) {
    return BadValue.about(text, "is not a finite number: make it null");
  }

  public static double toDouble(String text) {
    requireDecimal(text);
    return finite(text);
  }

  /** The value of text that is known to be a decimal. */
  public static double finite(String text) {
    double value = Double.parseDouble(text);
    if (Double.isInfinite(value)) {
      throw BadValue.about(text, "does not fit in a double");
    }
    return value;
  }

  public static BigDecimal toDecimal(String text) {
    requireDecimal(text);
    return new BigDecimal(text);
  }

  public static boolean isDecimal(String text) {
    return text.length() <= MAX_CHARS && DECIMAL.matcher(text).matches();
  }

  private static void requireDecimal(String text) {
    if (!isDecimal(text)) {
      throw BadValue.about(
          text,
          "is not a number: write digits, with a point for decimals and no thousands separator or"
              + " unit, or leave it empty for null");
    }
  }

  public static boolean toBoolean(String text) {
    if (text.equalsIgnoreCase("true") || text.equals("1")) {
      return true;
    }
    if (text.equalsIgnoreCase("false") || text.equals("0")) {
      return false;
    }
    throw BadValue.about(text, "is not a boolean: write true, false, 1 or 0");
  }
}
