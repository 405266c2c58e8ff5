package io.varve.router.sql;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;

/** Writes {@code 2027-01-05T10:00:00.000Z}, or the same with a zone's offset, digit by digit. */
final class TimestampWriter {
  private static final long DAY = 86_400_000;
  private static final long FIRST_USUAL = LocalDate.of(1, 1, 1).toEpochDay() * DAY;
  private static final long LAST_USUAL = LocalDate.of(9999, 1, 1).toEpochDay() * DAY;
  private static final DateTimeFormatter ANY_YEAR =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSXXXXX");

  private TimestampWriter() {}

  static void write(long millis, ZoneId zone, TextBuffer out) {
    Instant instant = Instant.ofEpochMilli(millis);
    if (millis < FIRST_USUAL || millis > LAST_USUAL) {
      out.put(ANY_YEAR.format(instant.atZone(zone)));
      return;
    }
    ZoneOffset offset = zone.getRules().getOffset(instant);
    long local = millis + offset.getTotalSeconds() * 1000L;
    LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(local, DAY));
    int ofDay = (int) Math.floorMod(local, DAY);
    out.putDigits(date.getYear(), 4);
    field(out, '-', date.getMonthValue(), 2);
    field(out, '-', date.getDayOfMonth(), 2);
    field(out, 'T', ofDay / 3_600_000, 2);
    field(out, ':', ofDay / 60_000 % 60, 2);
    field(out, ':', ofDay / 1000 % 60, 2);
    field(out, '.', ofDay % 1000, 3);
    if (offset.getTotalSeconds() == 0) {
      out.put('Z');
    } else {
      out.put(offset.getId());
    }
  }

  private static void field(TextBuffer out, char before, int value, int width) {
    out.put(before);
    out.putDigits(value, width);
  }
}
