package io.varve.input;

import io.varve.values.BadValue;
import io.varve.values.Numbers;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads ISO 8601 times, and the other spellings that can only mean one thing. A time without an
 * offset is in UTC. It remembers the last spelling that worked, so it belongs to one thread.
 */
final class Dates {
  private static final List<DateTimeFormatter> SPELLINGS =
      Stream.of(
              "uuuu-M-d",
              "uuuu/M/d",
              "uuuu.M.d",
              "d MMM uuuu",
              "d MMMM uuuu",
              "d-MMM-uuuu",
              "MMM d[,] uuuu",
              "MMMM d[,] uuuu")
          .flatMap(date -> Stream.of(spelling(date, 'H', ""), spelling(date, 'h', "[ ]a")))
          .toList();
  private static final Pattern YEAR_LAST = Pattern.compile("\\d\\d?[-/.]\\d\\d?[-/.]\\d\\d");

  private static final String TO_SECONDS = "0000-00-00T00:00:00Z";
  private static final String TO_MILLIS = "0000-00-00T00:00:00.000Z";

  private int lastSpelling;

  private static DateTimeFormatter spelling(String date, char hour, String halfOfDay) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(date)
        .optionalStart()
        .appendPattern("['T'][ ]" + hour + ":mm")
        .optionalStart()
        .appendPattern(":ss")
        .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
        .optionalEnd()
        .appendPattern(halfOfDay + "[ ]['UTC']['GMT']")
        .optionalStart()
        .parseLenient()
        .appendOffset("+HH", "Z")
        .toFormatter(Locale.ENGLISH)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  long toMillis(String text) {
    if (hasUsualShape(text)) {
      try {
        return usualMillis(text);
      } catch (DateTimeException _) {
        // The general way gives the reason.
      }
    }
    for (int i = 0; i < SPELLINGS.size(); i++) {
      int spelling = (lastSpelling + i) % SPELLINGS.size();
      try {
        long millis = millisOf(SPELLINGS.get(spelling).parse(text));
        lastSpelling = spelling;
        return millis;
      } catch (DateTimeException | ArithmeticException _) {
        // The next spelling may fit.
      }
    }
    throw BadValue.about(text, whyNot(text) + ": write it like 2027-01-31T09:30:00Z");
  }

  /** What programs write, with or without the milliseconds, needs no formatter. */
  private static boolean hasUsualShape(String text) {
    String shape = text.length() == TO_SECONDS.length() ? TO_SECONDS : TO_MILLIS;
    boolean fits = text.length() == shape.length();
    for (int i = 0; fits && i < shape.length(); i++) {
      char next = text.charAt(i);
      fits = shape.charAt(i) == '0' ? next >= '0' && next <= '9' : next == shape.charAt(i);
    }
    return fits;
  }

  private static long usualMillis(String text) {
    LocalDate date = LocalDate.of(digits(text, 0, 4), digits(text, 5, 7), digits(text, 8, 10));
    LocalTime time = LocalTime.of(digits(text, 11, 13), digits(text, 14, 16), digits(text, 17, 19));
    int millis = text.length() == TO_MILLIS.length() ? digits(text, 20, 23) : 0;
    return date.toEpochSecond(time, ZoneOffset.UTC) * 1_000 + millis;
  }

  private static int digits(String text, int from, int to) {
    return Integer.parseInt(text, from, to, 10);
  }

  private static long millisOf(TemporalAccessor parsed) {
    LocalTime time =
        Objects.requireNonNullElse(parsed.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT);
    ZoneOffset offset =
        Objects.requireNonNullElse(parsed.query(TemporalQueries.offset()), ZoneOffset.UTC);
    return LocalDate.from(parsed).atTime(time).toInstant(offset).toEpochMilli();
  }

  private static String whyNot(String text) {
    if (YEAR_LAST.matcher(text).lookingAt()) {
      return "is in a style that puts the day first in some countries and the month in others";
    }
    return Numbers.isDecimal(text)
        ? "is a number, but the table's time format is iso"
        : "is not a valid time";
  }
}
