package io.varve.query.sql.bind;

import io.varve.query.sql.parse.SqlErrors;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads an interval that names its units, such as {@code 1 month 2 days 03:30}. */
final class IntervalText {
  /** So many months if the finest unit has months, or else so many milliseconds. */
  record Part(long length, TimeUnits finest) {}

  private static final Pattern TERM =
      Pattern.compile(
          "\\G\\s*+(?<sign>[+-]?+)(?:(?<clock>\\d{1,9}:\\d\\d(?::\\d\\d(?:\\.\\d{1,9})?)?)"
              + "|(?<count>\\d{1,18}+(?:\\.\\d{1,9}+)?+)\\s*+(?<unit>[A-Z]++))");

  private static final Map<String, String> SHORT_NAMES =
      Map.of(
          "MS|MSECS?",
          "MILLISECOND",
          "S|SECS?",
          "SECOND",
          "M|MINS?",
          "MINUTE",
          "H|HRS?",
          "HOUR",
          "D",
          "DAY",
          "W",
          "WEEK",
          "MONS?",
          "MONTH",
          "Y|YRS?",
          "YEAR");

  private static final List<TimeUnits> OF_CLOCK =
      List.of(TimeUnits.HOUR, TimeUnits.MINUTE, TimeUnits.SECOND);

  private IntervalText() {}

  /** The months, if it has any, come first. */
  static List<Part> parse(String text) {
    NavigableMap<TimeUnits, BigDecimal> counts = countsIn(text);
    return Stream.of(counts.tailMap(TimeUnits.MONTH, true), counts.headMap(TimeUnits.MONTH, false))
        .filter(some -> !some.isEmpty())
        .map(some -> sum(some, text))
        .toList();
  }

  /** The same with its days apart from the shorter units, as Postgres keeps them. */
  static List<Part> parseWithDays(String text) {
    NavigableMap<TimeUnits, BigDecimal> counts = countsIn(text);
    return Stream.of(
            counts.tailMap(TimeUnits.MONTH, true),
            counts.subMap(TimeUnits.DAY, true, TimeUnits.MONTH, false),
            counts.headMap(TimeUnits.DAY, false))
        .filter(some -> !some.isEmpty())
        .map(some -> new Part(sum(some, text).length(), some.firstKey()))
        .toList();
  }

  private static NavigableMap<TimeUnits, BigDecimal> countsIn(String text) {
    NavigableMap<TimeUnits, BigDecimal> counts = new TreeMap<>();
    String upper = text.strip().toUpperCase(Locale.ROOT);
    Matcher term = TERM.matcher(upper);
    int end = 0;
    while (term.find()) {
      end = term.end();
      String clock = term.group("clock");
      String[] fields = (clock == null ? term.group("count") : clock).split(":", -1);
      for (int i = 0; i < fields.length; i++) {
        TimeUnits unit = clock == null ? unitNamed(term.group("unit")) : OF_CLOCK.get(i);
        counts.merge(unit, new BigDecimal(term.group("sign") + fields[i]), BigDecimal::add);
      }
    }
    if (counts.isEmpty() || end < upper.length()) {
      throw SqlErrors.invalid("'" + text + "' is not an INTERVAL like '7 days' or '1 day 02:30'");
    }
    return counts;
  }

  private static TimeUnits unitNamed(String name) {
    return TimeUnits.named(
        SHORT_NAMES.entrySet().stream()
            .filter(unit -> name.matches(unit.getKey()))
            .map(Map.Entry::getValue)
            .findAny()
            .orElse(name));
  }

  private static Part sum(NavigableMap<TimeUnits, BigDecimal> counts, String text) {
    BigDecimal total = BigDecimal.ZERO;
    for (var count : counts.entrySet()) {
      total = total.add(count.getValue().multiply(BigDecimal.valueOf(count.getKey().length())));
    }
    try {
      long length = total.longValueExact();
      TimeUnits finest = counts.firstKey();
      boolean splitsDay = finest.millis > 0 && length % TimeUnits.DAY.millis != 0;
      return new Part(length, splitsDay ? TimeUnits.MILLISECOND : finest);
    } catch (ArithmeticException _) {
      throw SqlErrors.invalid(
          "The INTERVAL '" + text + "' is too long, or has a fraction of a month or a millisecond");
    }
  }
}
