package io.varve.query.function;

import static java.time.temporal.ChronoField.AMPM_OF_DAY;
import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.DAY_OF_WEEK;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.YEAR;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A Joda-Time pattern, as Druid takes them. Several letters mean something else in java.time. */
final class TimePattern {
  private static final Pattern TOKEN = Pattern.compile("'[^']*+(?:''[^']*+)*+'|([a-zA-Z])\\1*+|.");

  private final DateTimeFormatter formatter;

  TimePattern(String pattern) {
    DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
    try {
      for (Matcher tokens = TOKEN.matcher(pattern); tokens.find(); ) {
        append(tokens.group(), builder);
      }
    } catch (IllegalArgumentException e) {
      throw Functions.invalid("Bad time pattern '" + pattern + "': " + e.getMessage());
    }
    formatter = builder.toFormatter(Locale.ENGLISH).withResolverStyle(ResolverStyle.STRICT);
  }

  private static void append(String token, DateTimeFormatterBuilder builder) {
    int width = token.length();
    switch (token.charAt(0)) {
      case 'y', 'Y' -> builder.appendPattern("u".repeat(width));
      case 'x' -> builder.appendValue(IsoFields.WEEK_BASED_YEAR, width, 19, SignStyle.NORMAL);
      case 'w' ->
          builder.appendValue(IsoFields.WEEK_OF_WEEK_BASED_YEAR, width, 2, SignStyle.NORMAL);
      case 'e' -> builder.appendValue(DAY_OF_WEEK, width);
      case 'Z' -> builder.appendPattern(width == 1 ? "xx" : width == 2 ? "xxx" : "VV");
      case 'M', 'E', 'z' -> builder.appendPattern(token.substring(0, Math.min(width, 4)));
      case '\'', 'G', 'D', 'd', 'a', 'K', 'h', 'H', 'k', 'm', 's', 'S' ->
          builder.appendPattern(token);
      default -> {
        if (token.charAt(0) < 128 && Character.isLetter(token.charAt(0))) {
          throw new IllegalArgumentException("unknown letter " + token.charAt(0));
        }
        builder.appendLiteral(token);
      }
    }
  }

  String format(long millis, ZoneId zone) {
    try {
      return formatter.format(Times.in(millis, zone));
    } catch (DateTimeException e) {
      throw Functions.invalid("TIME_FORMAT failed: " + e.getMessage());
    }
  }

  /** Fields that the pattern lacks are those of 1970-01-01 00:00 in {@code zone}. */
  OptionalLong parse(String text, ZoneId zone) {
    try {
      TemporalAccessor fields = formatter.parse(text);
      ZoneId stated = Objects.requireNonNullElse(fields.query(TemporalQueries.zone()), zone);
      return OptionalLong.of(
          ZonedDateTime.of(date(fields), time(fields), stated).toInstant().toEpochMilli());
    } catch (DateTimeException e) {
      return OptionalLong.empty();
    }
  }

  private static LocalDate date(TemporalAccessor fields) {
    return LocalDate.of(
        field(fields, YEAR, 1970), field(fields, MONTH_OF_YEAR, 1), field(fields, DAY_OF_MONTH, 1));
  }

  private static LocalTime time(TemporalAccessor fields) {
    LocalTime whole = fields.query(TemporalQueries.localTime());
    return whole != null
        ? whole
        : LocalTime.of(
            field(fields, ChronoField.HOUR_OF_AMPM, 0) + 12 * field(fields, AMPM_OF_DAY, 0),
            field(fields, ChronoField.MINUTE_OF_HOUR, 0),
            field(fields, ChronoField.SECOND_OF_MINUTE, 0),
            field(fields, ChronoField.NANO_OF_SECOND, 0));
  }

  private static int field(TemporalAccessor fields, ChronoField field, int otherwise) {
    return fields.isSupported(field) ? fields.get(field) : otherwise;
  }
}
