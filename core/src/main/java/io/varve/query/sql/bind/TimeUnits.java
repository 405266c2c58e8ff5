package io.varve.query.sql.bind;

import io.varve.query.sql.parse.SqlErrors;
import java.util.Locale;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlNode;

/** SQL's units of time. Each is a number of months or a number of milliseconds. */
enum TimeUnits {
  MILLISECOND("PT0.001S", 0, 1),
  SECOND("PT1S", 0, 1_000),
  MINUTE("PT1M", 0, 60_000),
  HOUR("PT1H", 0, 3_600_000),
  DAY("P1D", 0, 86_400_000),
  WEEK("P1W", 0, 604_800_000),
  MONTH("P1M", 1, 0),
  QUARTER("P3M", 3, 0),
  YEAR("P1Y", 12, 0),
  DECADE("P10Y", 120, 0),
  CENTURY("P100Y", 1_200, 0),
  MILLENNIUM("P1000Y", 12_000, 0);

  final String period;
  final long months;
  final long millis;

  TimeUnits(String period, long months, long millis) {
    this.period = period;
    this.months = months;
    this.millis = millis;
  }

  /** The unit's length, in whichever measure it has. */
  long length() {
    return months + millis;
  }

  static TimeUnits named(String name) {
    String upper = name.toUpperCase(Locale.ROOT).replace("SQL_TSI_", "");
    for (TimeUnits unit : values()) {
      if (upper.equals(unit.name()) || upper.equals(unit.name() + "S")) {
        return unit;
      }
    }
    throw SqlErrors.unsupported("The time unit " + name);
  }

  /** The unit that a keyword or a string constant names. */
  static String nameOf(SqlNode node, ExprBinder exprs) {
    return switch (node) {
      case SqlIntervalQualifier unit when unit.timeFrameName != null -> unit.timeFrameName;
      case SqlIntervalQualifier unit -> unit.getStartUnit().name();
      case SqlIdentifier name -> name.names.getLast();
      default -> exprs.constantText(node, DAY.name(), "A time unit");
    };
  }
}
