package io.varve.audit;

import static io.varve.audit.Events.HOUR;
import static io.varve.audit.Events.MINUTE;

import java.time.Instant;
import java.time.ZoneId;
import java.util.Locale;
import java.util.random.RandomGenerator;

/**
 * A query for the count, spend and gen of the rows in a window, by time and one more column.
 *
 * @param advertiser one advertiser, or {@link #ANY}
 * @param only the one value of {@code by} that is asked for, or {@link #ANY}
 */
record Question(int advertiser, long from, long to, Grain grain, By by, int only) {
  static final int ANY = -1;

  /** Every row, by hour and lane. */
  static final Question CENSUS =
      new Question(ANY, Events.FIRST_HOUR, Events.START + 24 * HOUR, Grain.HOURS, By.LANE, ANY);

  enum By {
    NOTHING,
    LANE,
    CAMPAIGN,
    COUNTRY
  }

  enum Grain {
    MINUTES("PT1M", "UTC"),
    HOURS("PT1H", "UTC"),
    NEW_YORK_DAYS("P1D", "America/New_York"),
    KOLKATA_DAYS("P1D", "Asia/Kolkata"),
    WHOLE("", "UTC");

    private final String period;
    private final ZoneId zone;

    Grain(String period, String zone) {
      this.period = period;
      this.zone = ZoneId.of(zone);
    }

    long floor(long time) {
      return switch (this) {
        case MINUTES -> Events.floor(time, MINUTE);
        case HOURS -> Events.floor(time, HOUR);
        case NEW_YORK_DAYS, KOLKATA_DAYS -> midnight(time, 0);
        case WHOLE -> 0;
      };
    }

    long next(long time) {
      return switch (this) {
        case MINUTES -> floor(time) + MINUTE;
        case HOURS -> floor(time) + HOUR;
        case NEW_YORK_DAYS, KOLKATA_DAYS -> midnight(time, 1);
        case WHOLE -> Long.MAX_VALUE;
      };
    }

    private long midnight(long time, int daysLater) {
      var day = Instant.ofEpochMilli(time).atZone(zone).toLocalDate().plusDays(daysLater);
      return day.atStartOfDay(zone).toInstant().toEpochMilli();
    }
  }

  /** Draws from a dashboard's mix, in which a third of the windows cut a minute. */
  static Question draw(RandomGenerator random, long now) {
    int key = Events.skewed(random.nextDouble(), Events.ADVERTISERS);
    long start = random.nextInt(3) == 0 ? now : Events.floor(now, HOUR);
    // The checker scans an hour that a window cuts, which is too slow for the largest keys.
    long hourEnd = Events.floor(now, HOUR) + HOUR;
    long end = key < 30 ? hourEnd : now;
    long day = start - 24 * HOUR;
    long all = start - 90 * HOUR;
    Grain days = key % 2 == 0 ? Grain.NEW_YORK_DAYS : Grain.KOLKATA_DAYS;
    int share = random.nextInt(100);
    if (share < 20) {
      return new Question(key, now - HOUR, end, Grain.MINUTES, By.NOTHING, ANY);
    } else if (share < 35) {
      return new Question(key, day, end, Grain.HOURS, By.NOTHING, ANY);
    } else if (share < 47) {
      return new Question(key, all, end, days, By.NOTHING, ANY);
    } else if (share < 60) {
      return new Question(key, day, end, Grain.WHOLE, By.CAMPAIGN, ANY);
    } else if (share < 68) {
      return new Question(key, all, end, days, By.CAMPAIGN, random.nextInt(Events.CAMPAIGNS));
    } else if (share < 70) {
      return new Question(key, start - 6 * HOUR, end, Grain.WHOLE, By.COUNTRY, ANY);
    } else if (share < 75) {
      return new Question(key, now - random.nextInt(1, 90_000), now, Grain.MINUTES, By.LANE, ANY);
    } else if (share < 98) {
      return new Question(key, start - 2 * HOUR, end, Grain.HOURS, By.LANE, ANY);
    }
    return new Question(ANY, Events.floor(now, HOUR) - HOUR, hourEnd, Grain.HOURS, By.LANE, ANY);
  }

  /** Some light questions also count repeated rows, which works even in a partial answer. */
  boolean countsRepeats() {
    return by == By.LANE && advertiser > 30 && advertiser % 2 == 1;
  }

  /** Its rows are: the time unless the grain is whole, the column if any, and the aggregates. */
  String sql(String table) {
    String column = by.name().toLowerCase(Locale.ROOT);
    String bucket =
        "TIMESTAMP_TO_MILLIS(TIME_FLOOR(__time, '%s', NULL, '%s'))"
            .formatted(grain.period, grain.zone);
    String keys =
        grain == Grain.WHOLE ? column : by == By.NOTHING ? bucket : bucket + ", " + column;
    return "SELECT "
        + keys
        + ", COUNT(*), SUM(spend), SUM(gen)"
        + (countsRepeats() ? ", COUNT(*) - COUNT(DISTINCT n)" : "")
        + " FROM "
        + table
        + " WHERE "
        + window(from, to)
        + (advertiser == ANY ? "" : " AND advertiser = " + advertiser)
        + (only == ANY ? "" : " AND " + column + " = " + only)
        + (grain == Grain.WHOLE || by == By.NOTHING ? " GROUP BY 1" : " GROUP BY 1, 2");
  }

  static String window(long from, long to) {
    return "__time >= MILLIS_TO_TIMESTAMP("
        + from
        + ") AND __time < MILLIS_TO_TIMESTAMP("
        + to
        + ")";
  }
}
