package io.varve.query.function;

import static io.varve.schema.ColumnType.BOOLEAN;
import static io.varve.schema.ColumnType.LONG;
import static io.varve.schema.ColumnType.STRING;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.ScalarFunction.Arguments;
import io.varve.schema.ColumnType;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Functions of strings. As in Druid, lengths and positions count UTF-16 units, from 1. */
final class StringFunctions {
  /** The longest string that a function may build. A whole batch of them is held at once. */
  static final int MAX_LENGTH = 1 << 16;

  private static final int STEPS_BETWEEN_CHECKS = 1 << 20;

  private static final Pattern WIDE_FIELD = Pattern.compile("%[^a-zA-Z%]*\\d{5}");

  /** A field of a format: its argument's number, its flags and sizes, and its conversion. */
  private static final Pattern FIELD =
      Pattern.compile("%(?:(\\d{1,4})\\$)?([^a-zA-Z%]*)([a-zA-Z%])");

  private StringFunctions() {}

  static List<Overload> all() {
    return List.of(
        text("CONCAT", StringFunctions::concat, STRING).repeating(),
        text("LOWER", in -> lower(in.getString(0)), STRING),
        text("UPPER", in -> in.getString(0).toUpperCase(Locale.ROOT), STRING),
        text("REVERSE", in -> new StringBuilder(in.getString(0)).reverse().toString(), STRING),
        text("SUBSTRING", StringFunctions::substring, STRING, LONG, LONG).requiring(2),
        text("LEFT", in -> part(in.getString(0), 0, count(in, "LEFT")), STRING, LONG),
        text("RIGHT", StringFunctions::right, STRING, LONG),
        text("LPAD", in -> pad(in, true), STRING, LONG, STRING).requiring(2),
        text("RPAD", in -> pad(in, false), STRING, LONG, STRING).requiring(2),
        text("BTRIM", in -> trim(in, true, true), STRING, STRING).requiring(1),
        text("LTRIM", in -> trim(in, true, false), STRING, STRING).requiring(1),
        text("RTRIM", in -> trim(in, false, true), STRING, STRING).requiring(1),
        text("REPLACE", StringFunctions::replace, STRING, STRING, STRING),
        text("REPEAT", StringFunctions::repeat, STRING, LONG),
        text("DECODE_BASE64_UTF8", StringFunctions::decodeBase64, STRING),
        text("$FOLD_CASE", in -> folded(in.getString(0)), STRING),
        text("$ZEROS", in -> zeros(in.getLong(0)), LONG),
        text("$FORMAT", StringFunctions::format, STRING).acceptingNulls(),
        Overload.of("LENGTH", LONG, List.of(STRING), (in, out) -> out.setLong(in.getLength(0))),
        Overload.of(
                "STRPOS",
                LONG,
                List.of(STRING, STRING, LONG),
                (in, out) -> out.setLong(position(in)))
            .requiring(2),
        Overload.of(
            "CONTAINS_STRING",
            BOOLEAN,
            List.of(STRING, STRING),
            (in, out) -> out.setBoolean(indexOf(in, 0) >= 0)),
        Overload.of(
            "ICONTAINS_STRING",
            BOOLEAN,
            List.of(STRING, STRING),
            (in, out) -> out.setBoolean(containsInAnyCase(in))));
  }

  /** Each character by itself, so that a pattern and a text keep their lengths. */
  private static String folded(String text) {
    int[] lower = text.codePoints().map(Character::toLowerCase).toArray();
    return new String(lower, 0, lower.length);
  }

  /** An array with an element for each copy of a row, of which there is at least one. */
  private static String zeros(long copies) {
    if (copies >= MAX_LENGTH / 2) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "EXCEPT ALL and INTERSECT ALL give fewer than %d copies of a row: count the rows instead"
              .formatted(MAX_LENGTH / 2));
    }
    return "[" + "0,".repeat((int) copies - 1) + "0]";
  }

  private static Overload text(
      String name, Function<Arguments, @Nullable String> code, ColumnType... parameters) {
    return Overload.of(
        name,
        STRING,
        List.of(parameters),
        (in, out) -> {
          String result = code.apply(in);
          if (result != null) {
            out.setString(result);
          }
        });
  }

  static void checkLength(double length, String function) {
    if (length > MAX_LENGTH) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          function + " would build a string longer than the limit of " + MAX_LENGTH);
    }
  }

  private static String lower(String text) {
    return text.toLowerCase(Locale.ROOT);
  }

  private static String concat(Arguments in) {
    StringBuilder all = new StringBuilder();
    for (int i = 0; i < in.count(); i++) {
      checkLength(all.append(in.getString(i)).length(), "CONCAT");
    }
    return all.toString();
  }

  /** Null for a start past the end. A negative length is no limit. */
  private static @Nullable String substring(Arguments in) {
    String text = in.getString(0);
    double start = in.getLong(1) - 1.0;
    if (start >= text.length()) {
      return null;
    }
    double end = in.count() > 2 && in.getLong(2) >= 0 ? start + in.getLong(2) : text.length();
    int from = (int) Math.clamp(start, 0, text.length());
    return part(text, from, (int) Math.clamp(end, from, text.length()));
  }

  private static String right(Arguments in) {
    String text = in.getString(0);
    return part(text, text.length() - count(in, "RIGHT"), text.length());
  }

  /** An emoji goes with its first unit, so the parts of a text can be joined again. */
  private static String part(String text, int from, int to) {
    return text.substring(afterCharacter(text, from), afterCharacter(text, to));
  }

  private static int afterCharacter(String text, int at) {
    return at > 0 && at < text.length() && Character.isLowSurrogate(text.charAt(at)) ? at + 1 : at;
  }

  private static int count(Arguments in, String function) {
    return (int) Math.min(nonNegative(in.getLong(1), function), in.getString(0).length());
  }

  private static long nonNegative(long length, String function) {
    if (length < 0) {
      throw Functions.invalid(function + " was given the negative length " + length);
    }
    return length;
  }

  /** As in Druid, a length of 0 gives null, and a negative one the empty string. */
  private static @Nullable String pad(Arguments in, boolean left) {
    if (in.getLong(1) <= 0) {
      return in.getLong(1) == 0 ? null : "";
    }
    String function = left ? "LPAD" : "RPAD";
    String text = in.getString(0).substring(0, count(in, function));
    String filler = in.count() > 2 ? in.getString(2) : " ";
    if (filler.isEmpty()) {
      return text;
    }
    checkLength((double) in.getLong(1), function);
    int missing = (int) in.getLong(1) - text.length();
    String padding = filler.repeat(Math.ceilDiv(missing, filler.length())).substring(0, missing);
    return left ? padding + text : text + padding;
  }

  private static String trim(Arguments in, boolean leading, boolean trailing) {
    String text = in.getString(0);
    String unwanted = in.count() == 1 ? " " : in.getString(1);
    int start = 0;
    int end = text.length();
    int trimmed = 0;
    while (leading && start < end && unwanted.indexOf(text.codePointAt(start)) >= 0) {
      checkInAt(trimmed++, unwanted, in);
      start = text.offsetByCodePoints(start, 1);
    }
    while (trailing && start < end && unwanted.indexOf(text.codePointBefore(end)) >= 0) {
      checkInAt(trimmed++, unwanted, in);
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }

  private static String replace(Arguments in) {
    String text = in.getString(0);
    String target = in.getString(1);
    if (target.isEmpty()) {
      checkLength(text.length() + (text.length() + 1.0) * in.getString(2).length(), "REPLACE");
      String filler = in.getString(2);
      return text.codePoints()
          .mapToObj(point -> Character.toString(point) + filler)
          .collect(Collectors.joining("", filler, ""));
    }
    StringBuilder result = new StringBuilder();
    int from = 0;
    for (int at; (at = indexOf(in, from)) >= 0; from = at + target.length()) {
      checkLength(result.append(text, from, at).append(in.getString(2)).length(), "REPLACE");
    }
    return result.append(text, from, text.length()).toString();
  }

  private static @Nullable String repeat(Arguments in) {
    int times = Math.clamp(in.getLong(1), 0, Integer.MAX_VALUE);
    checkLength((double) times * in.getString(0).length(), "REPEAT");
    return times == 0 ? null : in.getString(0).repeat(times);
  }

  /** Where the first argument holds the second, from a position on, or -1. */
  private static int indexOf(Arguments in, int from) {
    String text = in.getString(0);
    String part = in.getString(1);
    int stride = strideFor(part);
    int start = from;
    for (; text.length() - start > stride + part.length(); start += stride) {
      int found = text.indexOf(part, start, start + stride + part.length());
      if (found >= 0) {
        return found;
      }
      in.checkIn();
    }
    return text.indexOf(part, start);
  }

  /** How many positions may be tried between checks, if each may take a pass over some text. */
  private static int strideFor(String part) {
    return Math.ceilDiv(STEPS_BETWEEN_CHECKS, part.length() + 1);
  }

  private static void checkInAt(int position, String part, Arguments in) {
    if ((position + 1) % strideFor(part) == 0) {
      in.checkIn();
    }
  }

  private static boolean containsInAnyCase(Arguments in) {
    String text = in.getString(0);
    String part = in.getString(1);
    for (int at = 0; at <= text.length() - part.length(); at++) {
      if (text.regionMatches(true, at, part, 0, part.length())) {
        return true;
      }
      checkInAt(at, part, in);
    }
    return false;
  }

  private static String decodeBase64(Arguments in) {
    try {
      return new String(Base64.getDecoder().decode(in.getString(0)), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException e) {
      throw Functions.invalid("DECODE_BASE64_UTF8 was given text that is not Base64");
    }
  }

  /**
   * Takes a pattern, and then each value with its form, as {@link ExactNumbers} does, and with its
   * scale, or -1 if it is no decimal.
   */
  private static String format(Arguments in) {
    String pattern = in.getString(0);
    if (WIDE_FIELD.matcher(pattern).find()) {
      throw Functions.invalid("STRING_FORMAT takes widths of up to four digits");
    }
    List<@Nullable Object> values = new ArrayList<>();
    String fields = fieldsInTurn(pattern, in, values);
    try {
      return new Formatter(new Formatted(), Locale.ENGLISH)
          .format(fields, values.toArray())
          .toString();
    } catch (IllegalArgumentException e) {
      throw Functions.invalid("STRING_FORMAT cannot use '" + pattern + "': " + e.getMessage());
    }
  }

  /** Checks the length as it grows, since a pattern may use one long argument many times. */
  private static final class Formatted implements Appendable {
    private final StringBuilder text = new StringBuilder();

    @Override
    public Appendable append(CharSequence more) {
      return append(more, 0, more.length());
    }

    @Override
    public Appendable append(CharSequence more, int start, int end) {
      checkLength(text.append(more, start, end).length(), "STRING_FORMAT");
      return this;
    }

    @Override
    public Appendable append(char more) {
      return append(String.valueOf(more));
    }

    @Override
    public String toString() {
      return text.toString();
    }
  }

  /** The pattern with a value of its own for each field, in the form that the field needs. */
  private static String fieldsInTurn(String pattern, Arguments in, List<@Nullable Object> values) {
    StringBuilder fields = new StringBuilder();
    Matcher field = FIELD.matcher(pattern);
    int unnumbered = 0;
    int argument = -1;
    while (field.find()) {
      String conversion = field.group(3);
      if ("%n".contains(conversion)) {
        continue;
      }
      if (!field.group(2).contains("<")) {
        argument = field.group(1) == null ? unnumbered++ : Integer.parseInt(field.group(1)) - 1;
      }
      int index = 1 + 3 * argument;
      if (argument < 0 || index >= in.count()) {
        throw Functions.invalid(
            "STRING_FORMAT cannot use '" + pattern + "': " + field.group() + " has no value");
      }
      String flags = field.group(2).replace("<", "");
      if (in.isNull(index) && flags.contains(".")) {
        flags = flags.substring(0, flags.indexOf('.')); // A precision would cut the word null.
      }
      values.add(in.isNull(index) ? null : boxed(in, index, conversion));
      field.appendReplacement(fields, Matcher.quoteReplacement("%" + flags + conversion));
    }
    return field.appendTail(fields).toString();
  }

  /** A whole decimal suits %d, %f and %s, for which Java needs three types. */
  private static Object boxed(Arguments in, int index, String conversion) {
    if (in.getLong(index + 2) >= 0) {
      Number value = ExactNumbers.decimal(in, index);
      if (!(value instanceof BigDecimal digits) || "eEfgG".contains(conversion)) {
        return value;
      }
      return "sS".contains(conversion)
          ? digits.toPlainString()
          : digits.scale() == 0 ? digits.toBigInteger() : digits;
    }
    return switch ((int) in.getLong(index + 1)) {
      case ExactNumbers.TEXT -> in.getString(index);
      case ExactNumbers.REAL -> Double.valueOf(in.getDouble(index));
      default -> Long.valueOf(in.getLong(index));
    };
  }

  private static long position(Arguments in) {
    int from = in.count() > 2 ? Math.clamp(in.getLong(2), 1, Integer.MAX_VALUE) : 1;
    return indexOf(in, from - 1) + 1L;
  }
}
