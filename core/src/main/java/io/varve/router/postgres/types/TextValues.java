package io.varve.router.postgres.types;

import io.varve.base.Texts;
import io.varve.query.function.ExactNumbers;
import io.varve.query.function.Times;
import io.varve.query.sql.parse.SqlErrors;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Values in the protocol's text format. */
public final class TextValues {
  private static final Pattern NEEDS_QUOTES = Pattern.compile("(?i)^(null)?$|[{},\"\\\\\\s]");
  private static final Pattern FRACTION = Pattern.compile("\\.\\d{3}(\\d{1,6})");
  private static final Pattern LOCAL_AND_OFFSET =
      Pattern.compile(
          "(?i)(\\d++-\\d++-\\d++(?:[ T][0-9:.]++)?+) *+(?:Z|UTC|[+-][0-9:]++|[a-z]++/\\S++)");
  private static final Pattern DATE_AND_OFFSET =
      Pattern.compile("(\\d++-\\d++-\\d++) ++([+-][0-9:]++)");
  private static final int LEAST_PLAIN_EXPONENT = -4;
  private static final int LEAST_SCIENTIFIC_EXPONENT = 15;

  private TextValues() {}

  public static String spell(Object value, ZoneId zone) {
    return switch (value) {
      case String text -> text;
      case Boolean truth -> truth ? "t" : "f";
      case Double real -> real(real);
      case BigDecimal digits -> digits.toPlainString();
      case Instant time -> time(time, zone);
      case Named named -> named.name();
      case List<?> array ->
          array.stream()
              .map(each -> element(each, zone))
              .collect(Collectors.joining(",", "{", "}"));
      default -> value.toString();
    };
  }

  private static String element(@Nullable Object value, ZoneId zone) {
    if (value == null) {
      return "NULL";
    }
    String text = spell(value, zone);
    return NEEDS_QUOTES.matcher(text).find()
        ? '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
        : text;
  }

  private static String real(double value) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    if (value == 0) {
      return 1 / value < 0 ? "-0" : "0";
    }
    BigDecimal digits = BigDecimal.valueOf(value).stripTrailingZeros();
    int exponent = digits.precision() - digits.scale() - 1;
    if (exponent >= LEAST_PLAIN_EXPONENT && exponent < LEAST_SCIENTIFIC_EXPONENT) {
      return digits.toPlainString();
    }
    var out = new StringBuilder(digits.scaleByPowerOfTen(-exponent).toPlainString());
    return padded(out.append(exponent < 0 ? "e-" : "e+"), Math.abs(exponent), 2).toString();
  }

  private static String time(Instant instant, ZoneId zone) {
    ZoneOffset offset = zone.getRules().getOffset(instant);
    LocalDateTime time = LocalDateTime.ofInstant(instant, offset);
    var out = new StringBuilder(32);
    padded(out, time.getYear() > 0 ? time.getYear() : 1 - time.getYear(), 4).append('-');
    padded(out, time.getMonthValue(), 2).append('-');
    padded(out, time.getDayOfMonth(), 2).append(' ');
    padded(out, time.getHour(), 2).append(':');
    padded(out, time.getMinute(), 2).append(':');
    padded(out, time.getSecond(), 2);
    int micros = time.get(ChronoField.MICRO_OF_SECOND);
    if (micros > 0) {
      padded(out.append('.'), micros, 6);
      while (out.charAt(out.length() - 1) == '0') {
        out.setLength(out.length() - 1);
      }
    }
    String id = offset.getTotalSeconds() == 0 ? "+00:00" : offset.getId();
    out.append(id, 0, offset.getTotalSeconds() % 3_600 == 0 ? "+00".length() : id.length());
    return (time.getYear() > 0 ? out : out.append(" BC")).toString();
  }

  private static StringBuilder padded(StringBuilder out, int number, int width) {
    for (int limit = 10, digits = 1; digits < width; digits++, limit *= 10) {
      if (number < limit) {
        out.append('0');
      }
    }
    return out.append(number);
  }

  /** A time without an offset is in {@code zone}. The name of an object stays text. */
  public static Object parse(String text, PgType type, ZoneId zone) {
    try {
      return switch (type.kind) {
        case TEXT, NAMED -> type == PgType.UUID ? uuid(text) : text;
        case TRUTH -> truth(text);
        case WHOLE -> Long.parseLong(text.strip());
        case REAL -> real(text);
        case DECIMAL ->
            Objects.<Number>requireNonNullElseGet(ExactNumbers.parse(text), () -> special(text));
        case TIME ->
            type == PgType.TIMESTAMPTZ
                ? instant(text, zone)
                : type == PgType.DATE ? clock(text).toLocalDate() : clock(text);
        case ARRAY -> array(text.strip(), type.elementOrUnknown(), zone);
        case OTHER -> throw SqlErrors.unsupported("A value of the type " + type.sqlName);
      };
    } catch (IllegalArgumentException | DateTimeException | IndexOutOfBoundsException e) {
      throw SqlState.INVALID_TEXT.failure(
          "'%s' is not a value of the type %s"
              .formatted(Texts.abbreviate(text, 100), type.sqlName));
    }
  }

  private static boolean truth(String text) {
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "t", "true", "y", "yes", "on", "1" -> true;
      case "f", "false", "n", "no", "off", "0" -> false;
      default -> throw new IllegalArgumentException();
    };
  }

  private static Double real(String text) {
    return ExactNumbers.parse(text) == null ? special(text) : Double.valueOf(text);
  }

  private static Double special(String text) {
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "nan" -> Double.NaN;
      case "inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> throw new IllegalArgumentException();
    };
  }

  /** Postgres ignores the offset of a date or a timestamp, and pgjdbc sends that of its JVM. */
  public static String withoutOffset(String text) {
    Matcher offset = LOCAL_AND_OFFSET.matcher(text.strip());
    return offset.matches() ? offset.group(1) : text.strip();
  }

  /** In the spelling that the binary format gives. */
  private static String uuid(String text) {
    ByteBuffer bytes = ByteBuffer.wrap(HexFormat.of().parseHex(text.replaceAll("[-{}]", "")));
    if (bytes.remaining() != PgType.UUID.length) {
      throw new IllegalArgumentException();
    }
    return new UUID(bytes.getLong(), bytes.getLong()).toString();
  }

  private static LocalDateTime clock(String text) {
    String local = withoutOffset(text);
    Instant inUtc = instant(local, ZoneOffset.UTC);
    if (inUtc.equals(instant(local, ZoneOffset.MAX))) {
      throw new IllegalArgumentException(); // It names a zone in some other way.
    }
    return LocalDateTime.ofInstant(inUtc, ZoneOffset.UTC);
  }

  private static Instant instant(String given, ZoneId zone) {
    Matcher day = DATE_AND_OFFSET.matcher(given);
    String text = day.matches() ? day.group(1) + " 00:00" + day.group(2) : given;
    Instant millis =
        Instant.ofEpochMilli(Times.parse(text, zone).orElseThrow(IllegalArgumentException::new));
    Matcher finer = FRACTION.matcher(text);
    return finer.find()
        ? millis.plusNanos(Long.parseLong((finer.group(1) + "00000").substring(0, 6)))
        : millis;
  }

  private static List<@Nullable Object> array(String text, PgType type, ZoneId zone) {
    if (!text.startsWith("{") || !text.endsWith("}")) {
      throw new IllegalArgumentException();
    }
    List<@Nullable Object> elements = new ArrayList<>();
    if (text.substring(1, text.length() - 1).isBlank()) {
      return elements;
    }
    var element = new StringBuilder();
    boolean quoting = false;
    int literalUpTo = -1;
    for (int at = 1; at < text.length(); at++) {
      char c = text.charAt(at);
      if (c == '\\' || c == '"') {
        quoting ^= c == '"';
        literalUpTo = (c == '"' ? element : element.append(text.charAt(++at))).length();
      } else if (!quoting && (c == ',' || at == text.length() - 1)) {
        element.setLength(Math.max(literalUpTo, element.toString().stripTrailing().length()));
        boolean isNull = literalUpTo < 0 && element.toString().equalsIgnoreCase("NULL");
        elements.add(isNull ? null : parse(element.toString(), type, zone));
        element.setLength(0);
        literalUpTo = -1;
      } else if (!quoting && (c == '{' || c == '}')) {
        throw new IllegalArgumentException();
      } else if (quoting || !element.isEmpty() || !Character.isWhitespace(c)) {
        element.append(c);
      }
    }
    if (quoting || !element.isEmpty()) {
      throw new IllegalArgumentException();
    }
    return elements;
  }
}
