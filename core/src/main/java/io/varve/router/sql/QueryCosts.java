package io.varve.router.sql;

import static java.util.Comparator.comparingLong;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.Texts;
import io.varve.query.sql.parse.Lexed;
import io.varve.router.sql.QueryLog.Time;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What all of one router's queries cost, by the period in which they ended, and by tenant, tables
 * and shape. Thread-safe.
 *
 * <p>No query is left out. Where there are too many shapes, the cheapest are added up without one.
 */
final class QueryCosts {
  static final long PERIOD_MILLIS = Duration.ofSeconds(10).toMillis();
  static final long KEPT_MILLIS = Duration.ofMinutes(20).toMillis();
  static final int SHAPES_A_PERIOD = 100;

  /** While a period lasts, so that a shape has time to prove costly. */
  static final int OPEN_SHAPES = 2000;

  private static final int MAX_SHAPE_CHARS = 1000;

  /**
   * A statement without its values.
   *
   * @param hash of its whole text, which tells apart those that begin alike
   */
  record Shape(String beginning, int hash) {
    static Shape of(Lexed query) {
      String text = query.shape.text();
      return new Shape(Texts.abbreviate(text, MAX_SHAPE_CHARS), text.hashCode());
    }
  }

  /** The empty name is no tenant, or no table. */
  record Key(String tenant, String tables, @Nullable Shape shape) {}

  /** Refusals for overload count as failures too. */
  record Cost(
      long queries,
      long failed,
      long refused,
      Time time,
      Time slowest,
      long rowsRead,
      long fetched) {
    static Cost of(QueryLog.Outcome query, Time time) {
      return new Cost(
          1,
          query.failure() == null ? 0 : 1,
          query.failure() == ErrorCode.OVERLOADED ? 1 : 0,
          time,
          time,
          query.rowsRead(),
          query.fetched());
    }

    Cost plus(Cost other) {
      return new Cost(
          queries + other.queries,
          failed + other.failed,
          refused + other.refused,
          time.plus(other.time),
          slowest.total() >= other.slowest.total() ? slowest : other.slowest,
          rowsRead + other.rowsRead,
          fetched + other.fetched);
    }
  }

  record Row(long periodMillis, Key key, Cost cost) {}

  private static final class Period {
    final long startMillis;
    Map<Key, Cost> costs = new HashMap<>();
    int shapes;

    Period(long startMillis) {
      this.startMillis = startMillis;
    }

    void add(Key key, Cost cost) {
      int before = costs.size();
      costs.merge(key, cost, Cost::plus);
      if (key.shape != null && costs.size() > before && ++shapes > OPEN_SHAPES) {
        keepShapes(OPEN_SHAPES / 2);
      }
    }

    void keepShapes(int most) {
      if (shapes <= most) {
        return;
      }
      List<Map.Entry<Key, Cost>> all = new ArrayList<>(costs.entrySet());
      all.sort(comparingLong(entry -> -entry.getValue().time.total()));
      costs = new HashMap<>();
      shapes = 0;
      for (Map.Entry<Key, Cost> entry : all) {
        Key key = entry.getKey();
        add(shapes < most ? key : new Key(key.tenant, key.tables, null), entry.getValue());
      }
    }
  }

  private final Clock clock;
  private final Deque<Period> periods = new ArrayDeque<>();
  private long completeFrom = Long.MIN_VALUE;

  QueryCosts(Clock clock) {
    this.clock = clock;
  }

  void add(Key key, Cost cost) {
    long now = clock.wallMillis();
    synchronized (this) {
      periodAt(now).add(key, cost);
    }
  }

  private Period periodAt(long now) {
    Period last = periods.peekLast();
    if (last != null && now < last.startMillis + PERIOD_MILLIS) {
      return last;
    }
    if (last != null) {
      last.keepShapes(SHAPES_A_PERIOD);
    }
    Period next = new Period(now - Math.floorMod(now, PERIOD_MILLIS));
    periods.add(next);
    while (periods.getFirst().startMillis < next.startMillis - KEPT_MILLIS) {
      completeFrom = periods.removeFirst().startMillis + 1;
    }
    return next;
  }

  /** A mistyped statement may hold a value where a name belongs. */
  synchronized void forgetShapes() {
    periods.forEach(period -> period.keepShapes(0));
  }

  /** No period that starts at this time or later has been dropped. */
  synchronized long completeFrom() {
    return completeFrom;
  }

  /** A tenant sees only its own. The empty name is no tenant, and sees all. */
  List<Row> visibleTo(String tenant) {
    List<Period> all;
    synchronized (this) {
      var _ = periodAt(clock.wallMillis());
      all = List.copyOf(periods);
    }
    List<Row> rows = new ArrayList<>();
    for (Period period : all) {
      // Queries that end meanwhile wait for one period at most.
      synchronized (this) {
        period.costs.forEach((key, cost) -> {
          if (tenant.isEmpty() || key.tenant.equals(tenant)) {
            rows.add(new Row(period.startMillis, key, cost));
          }
        });
      }
    }
    return rows;
  }
}
