package io.varve.router.api;

import io.varve.base.Interval;
import io.varve.base.VarveException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Reads ISO 8601 intervals: a start, a slash, and an end or a length. */
public final class Intervals {
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuu-MM-dd['T'HH[:mm[:ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .appendPattern("]][XXX][X]]")
          .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
          .parseDefaulting(ChronoField.OFFSET_SECONDS, ZoneOffset.UTC.getTotalSeconds())
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private Intervals() {}

  /** A time with no offset is in UTC. */
  public static Interval parse(@Nullable String text) {
    if (text == null) {
      throw VarveException.badInput("'interval' is required");
    }
    // In a URL, an offset's unescaped plus arrives as a space.
    String[] ends = text.strip().replaceAll("(T[0-9:.]+) ", "$1+").split("/", -1);
    try {
      if (ends.length != 2) {
        throw new DateTimeException("it needs one slash");
      }
      OffsetDateTime start = OffsetDateTime.parse(ends[0], TIME);
      Instant end = endOf(start, ends[1]).toInstant();
      if (!start.toInstant().isBefore(end)) {
        throw VarveException.badInput("The interval " + text + " must start before it ends");
      }
      return new Interval(start.toInstant().toEpochMilli(), end.toEpochMilli());
    } catch (DateTimeException | ArithmeticException e) {
      throw VarveException.badInput(
          "The interval '%s' is not like 2027-01-05T10:00:00Z/2027-01-05T12:00:00Z: %s"
              .formatted(text, e.getMessage()));
    }
  }

  /** One time, in UTC if it has no offset. */
  static long time(String text, String field) {
    try {
      return OffsetDateTime.parse(text.strip(), TIME).toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException e) {
      throw VarveException.badInput(
          "'%s' must be a time like 2027-01-01T00:00:00Z, not '%s'".formatted(field, text));
    }
  }

  private static OffsetDateTime endOf(OffsetDateTime start, String text) {
    if (!text.startsWith("P")) {
      return OffsetDateTime.parse(text, TIME);
    }
    return start.plus(text.contains("T") ? Duration.parse(text) : Period.parse(text));
  }
}
