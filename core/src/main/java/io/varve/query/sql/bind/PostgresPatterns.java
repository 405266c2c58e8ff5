package io.varve.query.sql.bind;

import io.varve.query.sql.parse.SqlErrors;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Turns the patterns of Postgres's TO_CHAR and TO_TIMESTAMP into Joda-Time's. */
final class PostgresPatterns {
  private static final Pattern ISO_TIME =
      Pattern.compile("(?i)YYYY-MM-DD( |\"T\")HH24:MI:SS\\.(US|MS)");
  private static final Pattern PART =
      Pattern.compile(
          "(?s)\"[^\"]*+\"|FMMonth|FMDay|Mon(?!th)|Dy|AM|PM"
              + "|(?i:(?:FM)?(?:YYYY|IYYY|YY|MM|DDD|DD|IW|HH24|HH12|HH|MI|SS(?!S))|MS|US|ID)|.");
  private static final Map<String, String> FIELDS =
      Map.ofEntries(
          Map.entry("YYYY", "yyyy"),
          Map.entry("IYYY", "xxxx"),
          Map.entry("YY", "yy"),
          Map.entry("MM", "MM"),
          Map.entry("MON", "MMM"),
          Map.entry("FMMONTH", "MMMM"),
          Map.entry("IW", "ww"),
          Map.entry("DDD", "DDD"),
          Map.entry("DD", "dd"),
          Map.entry("ID", "e"),
          Map.entry("DY", "EEE"),
          Map.entry("FMDAY", "EEEE"),
          Map.entry("HH24", "HH"),
          Map.entry("HH12", "hh"),
          Map.entry("HH", "hh"),
          Map.entry("AM", "a"),
          Map.entry("PM", "a"),
          Map.entry("MI", "mm"),
          Map.entry("SS", "ss"),
          Map.entry("MS", "SSS"),
          Map.entry("US", "SSSSSS"),
          Map.entry("FMMM", "M"),
          Map.entry("FMDD", "d"),
          Map.entry("FMHH24", "H"),
          Map.entry("FMHH12", "h"));

  private PostgresPatterns() {}

  static boolean isIsoTime(String pattern) {
    return ISO_TIME.matcher(pattern).matches();
  }

  /** A letter that is no known field is refused, since Postgres may give it a meaning. */
  static String toJoda(String pattern) {
    var joda = new StringBuilder();
    for (MatchResult found : PART.matcher(pattern).results().toList()) {
      String part = found.group();
      String field = FIELDS.get(part.toUpperCase(Locale.ROOT));
      boolean quoted = part.length() > 2 && part.startsWith("\"") && !part.contains("'");
      String next = quoted ? "'" + part.substring(1, part.length() - 1) + "'" : field;
      if (next == null && part.matches("[^A-Za-z'\"\\\\]")) {
        joda.append(part);
      } else if (next == null
          || (!joda.isEmpty() && joda.charAt(joda.length() - 1) == next.charAt(0))) {
        throw SqlErrors.unsupported(
            "The part %s of the pattern '%s'".formatted(pattern.substring(found.start()), pattern));
      } else {
        joda.append(next);
      }
    }
    return joda.toString();
  }
}
