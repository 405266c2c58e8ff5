package io.varve.query.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.Period;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The division of time into the periods of a {@link Expr.TimeFloor}. Thread-safe.
 *
 * <p>A period with days or months follows the zone's calendar, so a day may last 23 or 25 hours. A
 * period that divides an hour follows the zone's clock face. Any other is a fixed length of elapsed
 * time. Without an origin, periods count from the zone's midnight of 1970-01-01, and weeks from the
 * Monday before.
 *
 * <p>Where clocks go back across the start of a calendar period, the one before it resumes for a
 * while. Each of the two is then several {@link Run runs}.
 */
public abstract sealed class TimeBuckets {
  private static final long HOUR = 3_600_000;
  private static final long DAY = 24 * HOUR;
  private static final long MEAN_MONTH = 2_629_746_000L;
  private static final LocalDateTime EPOCH = LocalDateTime.of(1970, 1, 1, 0, 0);
  private static final int MAX_SHARED = 1024;
  private static final Cache<Key, TimeBuckets> SHARED =
      Caffeine.newBuilder().maximumSize(MAX_SHARED).executor(Runnable::run).build();

  /** A longest unbroken span of time in one period, and that period's first instant. */
  public record Run(long start, long end, long floor) {}

  /** The run that holds a time. */
  public abstract Run runOf(long time);

  /** The first instant of the period that holds a time. */
  public long floor(long time) {
    return runOf(time).floor();
  }

  /** The first instant after a time that lies in another period. */
  public long next(long time) {
    return runOf(time).end();
  }

  /** The floor of a time that begins its period, and otherwise that of the following period. */
  public long ceil(long time) {
    return next(Math.decrementExact(time));
  }

  /** Whether every period is known to begin on a multiple of so many milliseconds. */
  public boolean liesOnGrid(long millis) {
    return false;
  }

  /** Whether a later time never has an earlier floor. */
  public boolean ordered() {
    return true;
  }

  /** The first instant after a time that no period lies on both sides of. */
  public long divideAfter(long time) {
    return next(time);
  }

  /** The division that an expression floors by, shared by all queries that use it. */
  public static TimeBuckets of(Expr.TimeFloor floor) {
    return of(floor.period(), floor.origin(), floor.zone());
  }

  private record Key(String period, @Nullable Long origin, String zone) {}

  /** Fails with {@code SQL_INVALID} for an unknown zone or a period that is not positive. */
  public static TimeBuckets of(String period, @Nullable Long origin, String zone) {
    try {
      return SHARED.get(
          new Key(period, origin, zone),
          _ -> parse(period.toUpperCase(Locale.ROOT), origin, ZoneId.of(zone)));
    } catch (DateTimeException | ArithmeticException e) {
      throw new VarveException(
          ErrorCode.SQL_INVALID,
          "Cannot divide time by period '%s' in zone '%s': %s"
              .formatted(period, zone, e.getMessage()),
          e);
    }
  }

  private static TimeBuckets parse(String period, @Nullable Long origin, ZoneId zone) {
    int split = period.indexOf('T');
    String datePart = split < 0 ? period : period.substring(0, split);
    Period date = split > 0 && datePart.equals("P") ? Period.ZERO : Period.parse(datePart);
    long millis = split < 0 ? 0 : Duration.parse("P" + period.substring(split)).toMillis();
    if (date.isNegative() || millis < 0 || (date.isZero() && millis == 0)) {
      throw new DateTimeException("a period must be at least a millisecond long");
    }
    boolean weeks = datePart.endsWith("W") && date.toTotalMonths() == 0 && millis == 0;
    LocalDateTime start = origin != null ? local(origin, zone) : EPOCH.minusDays(weeks ? 3 : 0);
    long anchor = origin != null ? origin : instant(start, zone);
    long length = Math.addExact(date.get(ChronoUnit.DAYS) * DAY, millis);
    boolean steady = zone.getRules().isFixedOffset();
    if (date.toTotalMonths() > 0 || (!steady && !date.isZero())) {
      long months = date.toTotalMonths();
      long usual = Math.addExact(Math.multiplyExact(months, MEAN_MONTH), length);
      return new Remembering(new Calendar(start, months, length, zone), usual);
    }
    return !steady && origin == null && HOUR % length == 0
        ? new Remembering(new ClockFace(length, zone.getRules()), length)
        : new Elapsed(length, Math.floorMod(anchor, length));
  }

  private static LocalDateTime local(long time, ZoneId zone) {
    return LocalDateTime.ofInstant(Instant.ofEpochMilli(time), zone);
  }

  private static long instant(LocalDateTime local, ZoneId zone) {
    return local.atZone(zone).toInstant().toEpochMilli();
  }

  private static final class Elapsed extends TimeBuckets {
    private final long length;
    private final long phase;

    Elapsed(long length, long phase) {
      this.length = length;
      this.phase = phase;
    }

    @Override
    public boolean liesOnGrid(long millis) {
      return length % millis == 0 && phase % millis == 0;
    }

    @Override
    public long floor(long time) {
      return Math.subtractExact(time, Math.floorMod(Math.subtractExact(time, phase), length));
    }

    @Override
    public long next(long time) {
      return Math.addExact(floor(time), length);
    }

    @Override
    public Run runOf(long time) {
      long start = floor(time);
      return new Run(start, Math.addExact(start, length), start);
    }
  }

  /**
   * Keeps recent periods, since a zone's rules are slow to consult. Threads share the array without
   * a lock: its entries are immutable, and losing one only repeats the work.
   */
  private static final class Remembering extends TimeBuckets {
    private static final int SIZE = 1024;

    private final TimeBuckets source;
    private final long usualLength;
    private final @Nullable Run[] recent = new Run[SIZE];

    Remembering(TimeBuckets source, long usualLength) {
      this.source = source;
      this.usualLength = usualLength;
    }

    @Override
    public Run runOf(long time) {
      int slot = slotOf(time);
      for (int back = 0; back < 2; back++) {
        Run known = recent[(slot - back) & (SIZE - 1)];
        if (known != null && known.start() <= time && time < known.end()) {
          return known;
        }
      }
      Run run = source.runOf(time);
      recent[slotOf(run.start())] = run;
      return run;
    }

    @Override
    public long ceil(long time) {
      return ordered() ? super.ceil(time) : source.ceil(time);
    }

    @Override
    public boolean ordered() {
      return source.ordered();
    }

    @Override
    public long divideAfter(long time) {
      return ordered() ? next(time) : source.divideAfter(time);
    }

    private int slotOf(long time) {
      return (int) Math.floorDiv(time, usualLength) & (SIZE - 1);
    }
  }

  /**
   * A period starts whenever the zone's clock shows a multiple of the length, or jumps into another
   * period.
   */
  private static final class ClockFace extends TimeBuckets {
    private final long length;
    private final ZoneRules rules;

    ClockFace(long length, ZoneRules rules) {
      this.length = length;
      this.rules = rules;
    }

    @Override
    public Run runOf(long time) {
      long start = floor(time);
      return new Run(start, next(time), start);
    }

    @Override
    public long floor(long time) {
      long start = floorAtOffsetOf(time);
      if (offset(start).equals(offset(time))) {
        return start;
      }
      long change = changeAfter(start);
      return startsPeriod(change) ? change : floor(change - 1);
    }

    @Override
    public long next(long time) {
      long end = Math.addExact(floorAtOffsetOf(time), length);
      if (offset(end).equals(offset(time))) {
        return end;
      }
      long change = changeAfter(time);
      return startsPeriod(change) ? change : next(change);
    }

    private long changeAfter(long time) {
      return rules.nextTransition(Instant.ofEpochMilli(time)).getInstant().toEpochMilli();
    }

    private boolean startsPeriod(long change) {
      return floorAtOffsetOf(change) == change
          || Math.floorDiv(shown(change), length) != Math.floorDiv(shown(change - 1), length);
    }

    private long floorAtOffsetOf(long time) {
      return Math.subtractExact(time, Math.floorMod(shown(time), length));
    }

    private long shown(long time) {
      return Math.addExact(time, offset(time).getTotalSeconds() * 1000L);
    }

    private ZoneOffset offset(long time) {
      return rules.getOffset(Instant.ofEpochMilli(time));
    }
  }

  /** Period n holds the times at which the clock shows n whole periods since the origin. */
  private static final class Calendar extends TimeBuckets {
    /** A year in which every zone follows its recurring rules, if it has any. */
    private static final int RULED_YEAR = 2200;

    /** No two offsets differ by this much, so only a change this near to an end can end a run. */
    private static final long MARGIN = 2 * DAY;

    private final LocalDateTime origin;
    private final long months;
    private final long millis;
    private final ZoneId zone;
    private final ZoneRules rules;
    private final long firstStart;
    private @Nullable Boolean ordered;

    Calendar(LocalDateTime origin, long months, long millis, ZoneId zone) {
      this.origin = origin;
      this.months = months;
      this.millis = millis;
      this.zone = zone;
      this.rules = zone.getRules();
      this.firstStart = instant(origin, zone);
    }

    @Override
    public Run runOf(long time) {
      long n = number(time);
      return new Run(startOfRun(n, time), endOfRun(n, time), start(n));
    }

    @Override
    public long ceil(long time) {
      long n = number(time);
      return start(time == start(n) || local(time, zone).equals(localStart(n)) ? n : n + 1);
    }

    @Override
    public boolean ordered() {
      Boolean known = ordered;
      if (known == null) {
        // A recurring change meets the periods' time of day in every year or in none.
        Calendar days = new Calendar(origin, 0, DAY, zone);
        Stream<ZoneOffsetTransition> recurring =
            rules.getTransitionRules().stream().map(rule -> rule.createTransition(RULED_YEAR));
        known =
            rules.getTransitions().stream().noneMatch(this::resumesPeriod)
                && recurring.noneMatch(change -> millis % DAY != 0 || days.resumesPeriod(change));
        ordered = known;
      }
      return known;
    }

    @Override
    public long divideAfter(long time) {
      long end = next(time);
      ZoneOffsetTransition change = rules.nextTransition(Instant.ofEpochMilli(end));
      boolean divides = floor(end) == end && (change == null || floor(timeOf(change)) >= end);
      return divides ? end : divideAfter(end);
    }

    private boolean resumesPeriod(ZoneOffsetTransition change) {
      return change.isOverlap() && number(timeOf(change)) < number(timeOf(change) - 1);
    }

    private long startOfRun(long n, long time) {
      long start = atOffsetOf(time, localStart(n));
      ZoneOffsetTransition change =
          rules.previousTransition(Instant.ofEpochMilli(time).plusMillis(1));
      if (change == null || timeOf(change) < start) {
        return start;
      }
      long before = timeOf(change) - 1;
      if (number(before) != n) {
        return timeOf(change);
      }
      return startOfRun(n, isWellInside(n, before) ? start + MARGIN : before);
    }

    private long endOfRun(long n, long time) {
      long end = atOffsetOf(time, localStart(n + 1));
      ZoneOffsetTransition change = rules.nextTransition(Instant.ofEpochMilli(time));
      if (change == null || change.getInstant().isAfter(Instant.ofEpochMilli(end))) {
        return end;
      }
      long after = timeOf(change);
      if (number(after) != n) {
        return after;
      }
      return endOfRun(n, isWellInside(n, after) ? end - MARGIN : after);
    }

    /** Whether the run of such a time surely reaches to the margins at both ends of its period. */
    private boolean isWellInside(long n, long time) {
      return time - 2 * MARGIN > start(n) && time + 2 * MARGIN < start(n + 1);
    }

    private long number(long time) {
      LocalDateTime shown = local(time, zone);
      long n = Math.floorDiv(Math.subtractExact(time, firstStart), months * MEAN_MONTH + millis);
      while (localStart(n).isAfter(shown)) {
        n--;
      }
      while (!localStart(n + 1).isAfter(shown)) {
        n++;
      }
      return n;
    }

    /** If the clock skips a period's start, the period begins with that jump. */
    private long start(long n) {
      LocalDateTime shown = localStart(n);
      ZoneOffsetTransition change = rules.getTransition(shown);
      return change != null && change.isGap() ? timeOf(change) : instant(shown, zone);
    }

    private LocalDateTime localStart(long n) {
      return origin.plusMonths(n * months).plus(Duration.ofMillis(Math.multiplyExact(n, millis)));
    }

    private long atOffsetOf(long time, LocalDateTime shown) {
      return shown.toInstant(rules.getOffset(Instant.ofEpochMilli(time))).toEpochMilli();
    }

    private static long timeOf(ZoneOffsetTransition change) {
      return change.getInstant().toEpochMilli();
    }
  }
}
