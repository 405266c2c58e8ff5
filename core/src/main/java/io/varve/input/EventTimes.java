package io.varve.input;

import io.varve.base.Interval;
import io.varve.schema.TimeRange;
import io.varve.schema.TimeSpec;
import io.varve.values.BadValue;
import io.varve.values.Numbers;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.Temporal;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Turns a time field's value into epoch milliseconds, rounding down, and checks its range. */
public final class EventTimes {
  private static final Interval PLAUSIBLE = TimeRange.OF_ROWS.interval();

  /**
   * The years 2000 to 2049 in epoch seconds. Read as milliseconds, they are 19 days of January
   * 1970, so refusing them costs almost no real time and none of the small numbers that tests use.
   */
  private static final Interval RECENT_SECONDS = new Interval(946_684_800L, 2_524_608_000L);

  /** The same years in days since 1970, as Debezium and others write dates. */
  private static final Interval RECENT_DAYS = new Interval(10_957, 29_220);

  /** Beyond this power of ten, rounding a decimal would take unbounded time. */
  private static final int MAX_SCALE = 100;

  private final TimeSpec.Format format;
  private final TimeWindow window;
  private final Interval plausible;
  private final Dates dates = new Dates();

  EventTimes(TimeSpec.Format format, TimeWindow window) {
    this(format, window, PLAUSIBLE);
  }

  /** For a column other than the row's time, where 9999-12-31 often stands for "never". */
  static EventTimes ofAnyYear(TimeSpec.Format format, boolean checksUnit) {
    TimeWindow any = checksUnit ? TimeWindow.ANY.checkingUnit() : TimeWindow.ANY;
    return new EventTimes(format, any, TimeRange.OF_COLUMNS.interval());
  }

  private EventTimes(TimeSpec.Format format, TimeWindow window, Interval plausible) {
    this.plausible = plausible;
    this.format = format;
    this.window = window;
  }

  long fromNumber(long number) {
    long millis =
        switch (format) {
          case SECONDS -> Math.clamp(number, plausible.start(), plausible.end()) * 1_000;
          case MILLIS -> number;
          case MICROS -> Math.floorDiv(number, 1_000);
          case NANOS -> Math.floorDiv(number, 1_000_000);
          case ISO -> fromText(Long.toString(number));
        };
    if (!plausible.contains(millis)) {
      throw implausible(Long.toString(number));
    }
    if (isSuspect(millis)) {
      requireDeclaredUnit(number);
    }
    return inWindow(millis);
  }

  long fromInstant(Instant time) {
    long millis =
        Math.clamp(time.getEpochSecond(), plausible.start(), plausible.end()) * 1_000
            + time.getNano() / 1_000_000;
    if (!plausible.contains(millis)) {
      throw BadValue.about(time.toString(), "is not in " + years());
    }
    return inWindow(millis);
  }

  /** Every number in too coarse a unit lands in January 1970, so other times cost one test. */
  private static boolean isSuspect(long millis) {
    return millis >= 0 && millis < RECENT_SECONDS.end();
  }

  /** For a type of 32 bits, in which days are how a date is stored. */
  long fromNarrowNumber(long number) {
    requireNoDays(number);
    return fromNumber(number);
  }

  /** Whether a time would be refused as a number of the table's format, though it is right. */
  public static boolean needsIso(TimeSpec.Format format, long millis) {
    if (!isSuspect(millis)) {
      return false;
    }
    long number =
        switch (format) {
          case ISO -> 0;
          case SECONDS -> millis / 1_000;
          case MILLIS -> millis;
          case MICROS -> millis * 1_000;
          case NANOS -> millis * 1_000_000;
        };
    return inCoarserUnit(format, number) != null || RECENT_DAYS.contains(number);
  }

  private record Reading(Instant time, TimeSpec.Format unit) {}

  /** The recent time that a number is in a coarser unit than the table's, if any. */
  private static @Nullable Reading inCoarserUnit(TimeSpec.Format format, long number) {
    long seconds = number;
    for (TimeSpec.Format unit : TimeSpec.Format.values()) {
      if (unit == format || format == TimeSpec.Format.ISO) {
        break;
      }
      if (RECENT_SECONDS.contains(seconds)) {
        return new Reading(Instant.ofEpochSecond(seconds), unit);
      }
      seconds /= 1_000;
    }
    return null;
  }

  private void requireDeclaredUnit(long number) {
    Reading other = window.checksUnit() ? inCoarserUnit(format, number) : null;
    if (other != null) {
      throw wrongUnit(number, other.time(), other.unit().name().toLowerCase(Locale.ROOT));
    }
    if (!plausible.equals(PLAUSIBLE)) {
      requireNoDays(number);
    }
  }

  private void requireNoDays(long number) {
    if (RECENT_DAYS.contains(number) && window.checksUnit() && format != TimeSpec.Format.ISO) {
      throw wrongUnit(number, LocalDate.ofEpochDay(number), "days");
    }
  }

  private BadValue wrongUnit(long number, Temporal meant, String unit) {
    return BadValue.about(
        Long.toString(number),
        "looks like %s in %s, but the table's time format is %s, which puts it in January 1970. If it is from then, write it in ISO 8601"
            .formatted(meant, unit, formatName()));
  }

  long fromText(String text) {
    if (format == TimeSpec.Format.ISO) {
      return checked(dates.toMillis(text), text);
    }
    // The numbers of some of that month's times are refused.
    if (text.startsWith("1970-01-")) {
      return checked(dates.toMillis(text), text);
    }
    if (!Numbers.isDecimal(text)) {
      throw BadValue.about(text, "is not a number, but the table's time format is " + formatName());
    }
    BigDecimal number = Numbers.toDecimal(text);
    if (number.scale() < 0) {
      throw BadValue.about(text, "may have lost digits in a spreadsheet: write the time in full");
    }
    return fromDecimal(number);
  }

  long fromDecimal(BigDecimal number) {
    String text = number.toString();
    if (Math.abs(number.scale()) > MAX_SCALE) {
      throw implausible(text);
    }
    try {
      long millis =
          switch (format) {
            case SECONDS -> floor(number, 3);
            case MILLIS -> floor(number, 0);
            case MICROS -> floor(number, -3);
            case NANOS -> floor(number, -6);
            case ISO -> dates.toMillis(text);
          };
      if (isSuspect(millis)) {
        requireDeclaredUnit(number.longValue());
      }
      return checked(millis, text);
    } catch (ArithmeticException _) {
      throw implausible(text);
    }
  }

  private static long floor(BigDecimal number, int powerOfTen) {
    return number.scaleByPowerOfTen(powerOfTen).setScale(0, RoundingMode.FLOOR).longValueExact();
  }

  private long checked(long millis, String text) {
    if (!plausible.contains(millis)) {
      throw implausible(text);
    }
    return inWindow(millis);
  }

  private long inWindow(long millis) {
    if (!window.interval().contains(millis)) {
      throw new BadValue(Instant.ofEpochMilli(millis) + " " + window.complaintAbout(millis));
    }
    return millis;
  }

  private BadValue implausible(String text) {
    return BadValue.about(
        text, "is not in " + years() + " when read in the time format " + formatName());
  }

  private String years() {
    return (plausible.equals(PLAUSIBLE) ? TimeRange.OF_ROWS : TimeRange.OF_COLUMNS).years();
  }

  private String formatName() {
    return format.name().toLowerCase(Locale.ROOT);
  }
}
