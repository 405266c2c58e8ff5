package io.varve.router.postgres.dialect;

import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.postgres.types.PgType;
import io.varve.router.postgres.types.TextValues;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** Respells the quoted constants that Postgres and Varve would read differently. */
public final class Constants {
  private static final Pattern OFFSET =
      Pattern.compile("(?i)(?:UTC|GMT)?([+-]?)(\\d\\d?)(:\\d\\d)?");

  private static final Pattern TIME_FROM_GMT =
      Pattern.compile("(?i)\\s*+\\d++-\\d++-\\d++[ T][0-9:.]++ *+(?:GMT|UTC)[+-].*");
  private static final Map<String, String> ABBREVIATIONS =
      Map.of("WET", "+00:00", "CET", "+01:00", "MET", "+01:00", "EET", "+02:00");

  private Constants() {}

  static void refuseOffsetFromGmt(String text) {
    if (TIME_FROM_GMT.matcher(text).matches()) {
      throw SqlErrors.invalid(
          "Postgres counts the offset of '%s' west, and most others east: leave out GMT or UTC"
              .formatted(text));
    }
  }

  /** After AT TIME ZONE, Postgres takes a name for an abbreviation first, with no summer time. */
  static String zoneOfAClock(String name) {
    return ABBREVIATIONS.getOrDefault(name.toUpperCase(Locale.ROOT), zone(name));
  }

  static String quoted(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  static String time(String text, boolean zoned) {
    refuseOffsetFromGmt(text);
    return zoned
        ? " TIMESTAMP WITH TIME ZONE " + quoted(text)
        : " TIMESTAMP " + quoted(TextValues.withoutOffset(text));
  }

  /** A zone as Varve names it. Postgres counts an offset in hours west. */
  public static String zone(String name) {
    Matcher offset = OFFSET.matcher(name);
    if (!offset.matches()) {
      return name;
    }
    return (offset.group(1).equals("-") ? "+" : "-")
        + StringUtils.leftPad(offset.group(2), 2, '0')
        + StringUtils.defaultString(offset.group(3));
  }

  /** A constant that needs no cast to have a type, if that is one of times. */
  static String ofType(String text, @Nullable PgType type) {
    return switch (type) {
      case DATE -> " DATE " + quoted(TextValues.parse(text, type, ZoneOffset.UTC).toString());
      case TIMESTAMP, TIMESTAMPTZ -> time(text, type == PgType.TIMESTAMPTZ);
      case null, default -> toCast(text, type);
    };
  }

  /** What to cast to a type, where Varve would make null or another value of the text itself. */
  static String toCast(String text, @Nullable PgType type) {
    if (type == null) {
      return quoted(text);
    }
    return switch (type.kind) {
      case TRUTH -> " " + TextValues.parse(text, type, ZoneOffset.UTC) + " ";
      case REAL, DECIMAL ->
          TextValues.parse(text, type, ZoneOffset.UTC) instanceof Double real
                  && !Double.isFinite(real)
              ? "(%d * EXP(999))".formatted(real.isNaN() ? 0 : real > 0 ? 1 : -1)
              : quoted(text);
      case TIME -> quoted(type == PgType.TIMESTAMPTZ ? text : TextValues.withoutOffset(text));
      default -> quoted(text);
    };
  }
}
