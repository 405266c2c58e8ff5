package io.varve.store.choice;

import io.varve.base.Interval;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Rollups;
import io.varve.timeline.TableView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** What queries have spent on each day of a table. Any thread may add, and one takes. */
final class DailyCharges {
  /** A day's build costs at least this in commits and requests, however few its rows. */
  private static final long LEAST_COST = 20_000;

  /** The days are weighed again when the charges have grown by one part in so many. */
  private static final int GROWTH = 8;

  /** However much fewer queries cost, they may not come again. */
  private static final int LEAST_QUERIES = 8;

  private static final int SAMPLED_ENTRIES = 16;

  /** By the days that the queries touched. */
  private final Map<Interval, Long> recent = new ConcurrentHashMap<>();

  private final Map<Interval, Long> unspread = new HashMap<>();
  private final NavigableMap<Long, Double> byDay = new TreeMap<>();
  private final LongAdder queries = new LongAdder();
  private long total;
  private long weighedAt;

  void add(Interval window, long cost) {
    Interval days =
        new Interval(
            Rollups.spanOf(window.start(), Rollups.DAY).start(),
            Rollups.spanOf(window.end() - 1, Rollups.DAY).end());
    recent.merge(days, cost, Long::sum);
    queries.increment();
  }

  void clear() {
    recent.clear();
    unspread.clear();
    byDay.clear();
    total = 0;
    weighedAt = 0;
  }

  /**
   * The run of days whose charges exceed the cost of their rollups by most, if any does.
   *
   * @param chosen times that need not be paid for again
   * @param price what this store's queries must pay for each row. Other stores' pay the rest.
   */
  Optional<Interval> takePaidDays(TableView table, Interval chosen, double price) {
    for (Interval days : List.copyOf(recent.keySet())) {
      long cost = Objects.requireNonNull(recent.remove(days));
      unspread.merge(days, cost, Long::sum);
      total += cost;
    }
    if (queries.sum() < LEAST_QUERIES
        || total - weighedAt < Math.max(LEAST_COST, weighedAt / GROWTH)) {
      return Optional.empty();
    }
    weighedAt = total;
    NavigableMap<Long, Long> costs = costsOfDays(table, Interval.ALL);
    long bucketMillis = table.schema().segmentGranularity().millis();
    unspread.forEach((days, cost) -> {
      int buckets = table.buckets(days).size();
      // A window may be much longer than the table's history.
      if (2L * buckets * bucketMillis >= Rollups.DAY) {
        for (long day : costs.subMap(days.start(), days.end()).keySet()) {
          int own = table.buckets(Rollups.spanOf(day, Rollups.DAY)).size();
          byDay.merge(day, (double) cost * own / buckets, Double::sum);
        }
      }
    });
    unspread.clear();
    byDay.keySet().removeIf(day -> chosen.contains(day) || !costs.containsKey(day));
    total = weighedAt = (long) byDay.values().stream().mapToDouble(each -> each).sum();

    Interval best = null;
    double bestGain = 0;
    double gain = 0;
    long start = 0;
    for (Map.Entry<Long, Long> day : costs.entrySet()) {
      if (gain <= 0) {
        gain = 0;
        start = day.getKey();
      }
      if (!chosen.contains(day.getKey())) {
        gain += byDay.getOrDefault(day.getKey(), 0.0) - price * (double) day.getValue();
      }
      if (gain > bestGain) {
        bestGain = gain;
        best = new Interval(start, day.getKey() + Rollups.DAY);
      }
    }
    return Optional.ofNullable(best);
  }

  /** Of copying the rows of some whole days. */
  static long costOf(TableView table, Interval days) {
    return costsOfDays(table, days).values().stream().mapToLong(each -> each).sum();
  }

  /** For each day with rows. A dense day has 30,000 entries, so it goes by a sample. */
  private static NavigableMap<Long, Long> costsOfDays(TableView table, Interval days) {
    NavigableMap<Long, Long> costs = new TreeMap<>();
    for (List<Bucket> rest = table.buckets(days); !rest.isEmpty(); ) {
      Interval day = Rollups.spanOf(rest.getFirst().start(), Rollups.DAY);
      List<Bucket> buckets = table.buckets(day);
      List<Entry> entries = buckets.get(buckets.size() / 2).committed();
      double mean =
          entries.subList(0, Math.min(SAMPLED_ENTRIES, entries.size())).stream()
              .mapToLong(entry -> entry.stored().summary().rows())
              .average()
              .orElse(0);
      costs.put(day.start(), LEAST_COST + (long) (mean * entries.size() * buckets.size()));
      rest = table.buckets(new Interval(day.end(), days.end()));
    }
    return costs;
  }
}
