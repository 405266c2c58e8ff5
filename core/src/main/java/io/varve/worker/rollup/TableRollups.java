package io.varve.worker.rollup;

import io.varve.base.Interval;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Rollups;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.Run;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows how each span of one table changes, and tells which are due for a rollup. */
final class TableRollups {
  /** For each of {@link Rollups#LENGTHS}, how many times an hour's quiet it waits for. */
  private static final List<Integer> PATIENCE = List.of(1, 2, 20);

  /** Late rows never stop. A span is quiet while they add less than one to so many of its rows. */
  private static final int QUIET_SHARE = 1_024;

  /** Late rows are taken in as soon as it is quiet, once they are one to so many. */
  private static final int LATE_SHARE = 8;

  /** Fewer wait so many times as long, and until the wait has paid for rewriting the rollup. */
  private static final int LATE_PATIENCE = 20;

  private static final long ROWS_REWRITTEN_A_SECOND = 2_000;

  /** A month that lacks its last days is built again for so many. */
  private static final int DAYS_BESIDE_A_MONTH = 4;

  /**
   * The rows that queries read beside a rollup.
   *
   * @param widespread whether they lie in so many buckets that their files cost more than their
   *     rows
   */
  private record Late(long rows, boolean widespread) {}

  /** What is known of one span. */
  private static final class Watch {
    /** Those in archives too. */
    long rows;

    long rowsWhenStirred;
    long stirredAtNanos;
    long restsUntilNanos;

    /** The fingerprint of the plan from which it rests. */
    int restsFrom;

    /** When it was last seen with no late rows beside its rollup. */
    long coveredAtNanos;

    Watch(long now) {
      stirredAtNanos = now;
      restsUntilNanos = now;
      coveredAtNanos = now;
    }
  }

  private final Capacity capacity;
  private final Duration quiet;
  private final NavigableMap<Interval, Watch> watches = new TreeMap<>(Rollups.SPANS);
  private final Map<RollupPlan.Wish, RollupPlan> plans = new HashMap<>();
  private TableView table;
  private long wallMillis;

  TableRollups(TableView table, Capacity capacity, Duration quiet) {
    this.table = table.withBuckets(List.of());
    this.capacity = capacity;
    this.quiet = quiet;
  }

  /**
   * Takes a later view of the table. Gives the spans that are due, and the times to build of each.
   */
  Map<Interval, Interval> due(TableView next, long now, long wallMillis) {
    this.wallMillis = wallMillis;
    next.forEachChangedBucket(table, (before, after) -> note(before, after, now));
    table
        .rollups()
        .builtIndex()
        .compareWith(next.rollups().builtIndex(), (before, after) -> note(before, after, now));
    table = next;
    plans.clear();
    Map<Interval, Interval> due = new LinkedHashMap<>();
    // A longer span waits for those within it, or it would read their raw rows too.
    NavigableSet<Long> awaited = new TreeSet<>();
    watches.forEach((span, watch) -> {
      boolean lacks = lacks(span, watch);
      boolean byDays = goesByDays(span, watch);
      Interval times = byDays ? quietDaysOf(span, now) : span;
      boolean ready =
          byDays
              ? times.start() < times.end()
                  && due.keySet().stream().noneMatch(each -> waitsFor(span, each))
              : isQuiet(span, watch, now)
                  && awaited.subSet(span.start(), span.end()).isEmpty()
                  && !comesAfterItsMonth(span);
      if ((isBehind(span, times, watch, now) || lacks)
          && ready
          && (now - watch.restsUntilNanos >= 0 || planOf(span).fingerprint() != watch.restsFrom)) {
        due.put(span, times);
      }
      if (lacks) {
        awaited.add(span.start());
      }
    });
    return due;
  }

  private RollupPlan planOf(Interval span) {
    return plans.computeIfAbsent(
        RollupPlan.Wish.of(table, span, capacity), wish -> RollupPlan.of(table.schema(), wish));
  }

  private boolean lacks(Interval span, Watch watch) {
    StoredRollup built = table.rollups().builtIndex().find(span);
    RollupPlan plan = planOf(span);
    return built == null
        ? !plan.shapes().isEmpty() && deservesOne(span, plan, watch)
        : !built.isArchive()
            && (built.plan() != plan.fingerprint()
                || built.staleSlots() != 0
                || (awaitsArchive(span) && !built.forArchive()));
  }

  private long patienceOf(Interval span) {
    return quiet.toNanos() * PATIENCE.get(Rollups.LENGTHS.indexOf(Rollups.lengthOf(span)));
  }

  private boolean isQuiet(Interval span, Watch watch, long now) {
    return now - watch.stirredAtNanos >= patienceOf(span);
  }

  /** A month of rows does not wait for its end, since most queries read the newest. */
  private boolean goesByDays(Interval span, Watch watch) {
    return Rollups.lengthOf(span) == Rollups.MONTH
        && watch.rows <= capacity.keptRows()
        && planOf(span).keepsRows();
  }

  /** From a month's start to the end of its last day that is quiet. */
  private Interval quietDaysOf(Interval month, long now) {
    for (long end = month.end(); end > month.start(); end -= Rollups.DAY) {
      Interval day = new Interval(end - Rollups.DAY, end);
      Watch watch = watches.get(day);
      if (watch != null && isQuiet(day, watch, now)) {
        return new Interval(month.start(), end);
      }
    }
    return new Interval(month.start(), month.start());
  }

  private boolean waitsFor(Interval month, Interval due) {
    return month.encloses(due) && Rollups.lengthOf(due) == Rollups.DAY;
  }

  /** A small month takes its rows straight from the segments, and its days then need none. */
  private boolean comesAfterItsMonth(Interval span) {
    if (Rollups.lengthOf(span) != Rollups.DAY) {
      return false;
    }
    Interval month = Rollups.spanOf(span.start(), Rollups.MONTH);
    Watch watch = Objects.requireNonNull(watches.get(month));
    return watch.rows <= capacity.rowsCopiedAtOnce()
        && goesByDays(month, watch)
        && lacks(month, watch);
  }

  /**
   * Notes that a span's build has ended. It then rests, unless it gets another plan, and after a
   * failure for some time more.
   */
  void ended(Interval span, int plan, long now, Duration rest) {
    Watch watch = watches.get(span);
    if (watch != null) {
      watch.coveredAtNanos = now;
      watch.restsFrom = plan;
      watch.restsUntilNanos =
          now + rest.toNanos() + (goesByDays(span, watch) ? 0 : patienceOf(span));
    }
  }

  private void note(@Nullable Bucket before, @Nullable Bucket after, long now) {
    long[] added = {0};
    Bucket.compare(
        before, after, lost -> added[0] -= rowsOf(lost), gained -> added[0] += rowsOf(gained));
    boolean replaced = before != null && (after == null || before.version() != after.version());
    note(
        Rollups.LENGTHS,
        Objects.requireNonNullElse(after, before).start(),
        added[0],
        replaced,
        now);
  }

  private void note(@Nullable StoredRollup before, @Nullable StoredRollup after, long now) {
    long added = archivedBy(after) - archivedBy(before);
    if (added != 0) {
      long day = Objects.requireNonNullElse(after, before).span().start();
      note(List.of(Rollups.DAY, Rollups.MONTH), day, added, true, now);
    }
  }

  private static long archivedBy(@Nullable StoredRollup rollup) {
    return rollup != null && rollup.isArchive() ? rollup.coveredRows() : 0;
  }

  private void note(List<Long> lengths, long time, long added, boolean replaced, long now) {
    for (long length : lengths) {
      Interval span = Rollups.spanOf(time, length);
      Watch watch = watches.computeIfAbsent(span, _ -> new Watch(now));
      watch.rows += added;
      if (replaced || Math.abs(watch.rows - watch.rowsWhenStirred) > watch.rows / QUIET_SHARE) {
        watch.rowsWhenStirred = watch.rows;
        watch.stirredAtNanos = now;
      }
      if (watch.rows == 0) {
        watches.remove(span);
      }
    }
  }

  private static long rowsOf(Entry entry) {
    return entry.data() == null ? 0 : Run.rowsOf(entry);
  }

  /**
   * An hour of one small segment gains nothing over that segment's own projections. A span that
   * retention has begun on would lose its rollup with every bucket.
   */
  private boolean deservesOne(Interval span, RollupPlan plan, Watch watch) {
    boolean hour = Rollups.lengthOf(span) == Rollups.LENGTHS.getFirst();
    if (!plan.archived().isEmpty()) {
      return true;
    }
    if (!table.rollups().archivesIn(span).isEmpty()) {
      return !hour && retentions().noneMatch(each -> span.contains(wallMillis - each.toMillis()));
    }
    long least = hour ? capacity.outputRows(table.schema()) / 2 : capacity.packRows(table.schema());
    boolean expiring =
        table.schema().retention() != null && span.start() < table.buckets().getFirst().start();
    return (plan.keepsRows() || watch.rows >= least) && !expiring;
  }

  private Stream<Duration> retentions() {
    return Stream.concat(
        Stream.ofNullable(table.schema().retention()),
        table.schema().projections().stream().flatMap(it -> Stream.ofNullable(it.retention())));
  }

  /** Whether a span is a day whose rows are due to go into an archive. */
  boolean awaitsArchive(Interval span) {
    return isPastRetention(span) && !planOf(span).archived().isEmpty();
  }

  private boolean isPastRetention(Interval span) {
    Duration retention = table.schema().retention();
    return retention != null && span.end() <= wallMillis - retention.toMillis();
  }

  private boolean holdsUpRetention(StoredRollup built) {
    return built.isArchive() || awaitsArchive(built.span());
  }

  /** {@code times} are those that a build would have now. */
  private boolean isBehind(Interval span, Interval times, Watch watch, long now) {
    StoredRollup built = table.rollups().builtIndex().find(span);
    if (built == null || (built.isArchive() && !isPastRetention(span))) {
      watch.coveredAtNanos = now;
      return false;
    }
    boolean byBuckets = built.keepsRows() || built.until() != null;
    Late late = byBuckets ? lateBeside(built) : new Late(watch.rows - built.coveredRows(), false);
    if (late.rows == 0 && built.holes().isEmpty()) {
      watch.coveredAtNanos = now;
    }
    Duration waited = Duration.ofNanos(now - watch.coveredAtNanos);
    long rewritten = built.layers().stream().mapToLong(StoredRollup.Layer::rows).sum();
    return late.rows * LATE_SHARE >= built.coveredRows()
        || ((late.rows > 0 || !built.holes().isEmpty()) && holdsUpRetention(built))
        || times.end() - built.times().end() >= DAYS_BESIDE_A_MONTH * Rollups.DAY
        || (late.widespread && waited.toNanos() / LATE_PATIENCE >= quiet.toNanos())
        || ((late.rows > 0 || !built.holes().isEmpty())
            && waited.toNanos() / LATE_PATIENCE >= patienceOf(span)
            && waited.toSeconds() * ROWS_REWRITTEN_A_SECOND >= rewritten);
  }

  private Late lateBeside(StoredRollup built) {
    List<Bucket> buckets = table.buckets(built.times());
    long rows = 0;
    int touched = 0;
    for (Bucket bucket : buckets) {
      List<Entry> late = bucket.committedAfter(built.cutOf(bucket.start()));
      rows += Run.rowsOf(late);
      touched += late.isEmpty() ? 0 : 1;
    }
    return new Late(rows, touched * LATE_SHARE >= buckets.size() && !hasRowsInItsMonth(built));
  }

  /** Queries then read the month's. */
  private boolean hasRowsInItsMonth(StoredRollup day) {
    return table.rollups().over(day.span().start()).stream()
        .anyMatch(each ->
            each.cut() != day.cut() && each.keepsRows() && each.times().encloses(day.span()));
  }
}
