package io.varve.query.function;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads zones, and times as SQL and ISO 8601 spell them.
 *
 * <p>Nearly every dashboard query holds two such times, so they are read by hand: a {@code
 * DateTimeFormatter} would cost more than all the rest of a cached plan.
 */
public final class Times {
  private static final Pattern STATED_ZONE = Pattern.compile("[Tt ][0-9:.,]*+\\s*+(\\S+)$");

  private final String text;
  private int at;

  private Times(String text) {
    this.text = text;
  }

  /** The zone with a name or an offset, or a 400. */
  public static ZoneId zone(String name) {
    try {
      return name.equals("UTC") ? ZoneOffset.UTC : ZoneId.of(name);
    } catch (DateTimeException e) {
      throw Functions.invalid(
          "Unknown time zone '" + name + "': give a name like Europe/Berlin, or an offset");
    }
  }

  /**
   * Reads {@code yyyy[-MM[-dd[(T| )HH[:mm[:ss[.fraction]]][offset]]]]}. Rarer forms of ISO 8601 go
   * to a library. A time without an offset is in {@code zone}.
   */
  public static OptionalLong parse(String text, ZoneId zone) {
    try {
      return OptionalLong.of(new Times(text.strip()).read(zone));
    } catch (DateTimeException e) {
      return TimePattern.ISO.parse(text.strip(), TimePattern.zone(zone));
    }
  }

  /** The offset or zone with which a valid time ends, or else {@code zone}. */
  static ZoneId zoneOf(String text, ZoneId zone) {
    Matcher stated = STATED_ZONE.matcher(text.strip());
    return stated.find() ? zone(stated.group(1).replaceFirst("^z$", "Z")) : zone;
  }

  public static boolean isFinerThanMillis(String text) {
    int point = Math.max(text.indexOf('.'), text.indexOf(','));
    for (int i = point + 1; point >= 0 && i < text.length() && isDigit(text.charAt(i)); i++) {
      if (i > point + 3 && text.charAt(i) != '0') {
        return true;
      }
    }
    return false;
  }

  /** As {@link #parse}, for a constant of the query, which is refused if it isn't a time. */
  public static long parseOrFail(String text, ZoneId zone) {
    return parse(text, zone)
        .orElseThrow(
            () -> Failures.mistypedTime("'" + text + "' is not a time like 2027-01-05 10:00:00"));
  }

  static ZonedDateTime in(long millis, ZoneId zone) {
    return Instant.ofEpochMilli(millis).atZone(zone);
  }

  /** A midnight that the clock skips stands for its day's first instant. */
  static ZonedDateTime at(LocalDateTime shown, ZoneId zone) {
    return shown.toLocalTime().equals(LocalTime.MIDNIGHT)
        ? shown.toLocalDate().atStartOfDay(zone)
        : shown.atZone(zone);
  }

  private long read(ZoneId zone) {
    int year = digits(4, 4);
    int month = skip('-') ? digits(1, 2) : 1;
    int day = skip('-') ? digits(1, 2) : 1;
    boolean timed = skip('T') || skip(' ');
    int hour = timed ? digits(1, 2) : 0;
    int minute = timed && skip(':') ? digits(1, 2) : 0;
    boolean seconds = timed && skip(':');
    int second = seconds ? digits(1, 2) : 0;
    int millis = seconds && skip('.') ? millis() : 0;
    LocalDateTime local = LocalDateTime.of(year, month, day, hour, minute, second);
    if (at < text.length() && !timed) {
      throw new DateTimeException(text);
    }
    ZoneId stated = at < text.length() ? ZoneId.of(text.substring(at).strip()) : zone;
    return at(local, stated).toEpochSecond() * 1000 + millis;
  }

  private int millis() {
    int start = at;
    int fraction = digits(1, 9);
    return (int) (fraction * 1000L / Math.powExact(10L, at - start));
  }

  private boolean skip(char expected) {
    boolean found = at < text.length() && text.charAt(at) == expected;
    at += found ? 1 : 0;
    return found;
  }

  private int digits(int least, int most) {
    int start = at;
    int value = 0;
    while (at < text.length() && at - start < most && isDigit(text.charAt(at))) {
      value = value * 10 + text.charAt(at++) - '0';
    }
    if (at - start < least) {
      throw new DateTimeException(text);
    }
    return value;
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }
}
