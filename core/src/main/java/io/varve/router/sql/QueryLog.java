package io.varve.router.sql;

import io.micrometer.core.instrument.MeterRegistry;
import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.Texts;
import io.varve.base.VarveException;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.ViewsRead;
import io.varve.timeline.Job;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One router's running and recent queries, for {@code sys.queries}, and the {@link QueryCosts} of
 * all. Thread-safe.
 *
 * <p>Every query enters a ring, which a busy router goes round in seconds. One that is running, was
 * slow or failed when its place is taken moves to a second ring, and so is kept for much longer.
 */
final class QueryLog {
  static final int RECENT = 2048;
  static final int NOTABLE = 1024;
  private static final int MAX_SQL_CHARS = 2000;

  /** In an overload every query is slow, and writing them all would add to it. */
  private static final long NANOS_BETWEEN_LINES = Duration.ofMillis(100).toNanos();

  private static final Logger LOG = LoggerFactory.getLogger(QueryLog.class);

  /**
   * Who sent a query, and the id that its answer carries.
   *
   * @param onTable is told the table, if the query is a plain scan of one
   * @param onScan is told each scan of a table, on any thread
   */
  record Caller(
      String queryId, String askedBy, Consumer<String> onTable, Consumer<PlannedQuery> onScan) {
    Caller(String queryId, String askedBy, Consumer<String> onTable) {
      this(queryId, askedBy, onTable, _ -> {});
    }

    Caller(String queryId, String askedBy) {
      this(queryId, askedBy, _ -> {});
    }
  }

  /** How a query ended. Without a failure, the other figures are those of its answer. */
  record Outcome(
      long nanos,
      @Nullable ErrorCode failure,
      @Nullable String message,
      long commit,
      long rows,
      long rowsRead,
      boolean stale,
      boolean partial,
      boolean lagging,
      long fetched) {}

  /**
   * Where a query's time went. The rest was the router's work on the stores' replies.
   *
   * @param planning until it first asked the stores
   * @param stores while it waited for any of them, or for its turn there
   */
  record Time(long total, long planning, long stores) {
    Time plus(Time other) {
      return new Time(total + other.total, planning + other.planning, stores + other.stores);
    }
  }

  /** One query. */
  static final class Entry {
    final Caller caller;
    final String tenant;
    final long startMillis;
    final long startNanos;
    volatile @Nullable Outcome outcome;

    /** Null after an erasure, and then its error is not shown either. */
    volatile @Nullable String sql;

    private volatile QueryCosts.@Nullable Shape shape;

    /** Those that it has scanned, in order and with commas between. */
    private volatile String tables = "";

    /** For a tenant, a view that its statement names. It is shown in the place of all tables. */
    private volatile @Nullable String view;

    private final Clock clock;
    private long planningNanos = -1;
    private long storesNanos;
    private long askedAtNanos;
    private int scans;

    private Entry(Caller caller, String tenant, String sql, Clock clock) {
      this.clock = clock;
      this.caller = caller;
      this.tenant = tenant;
      this.sql = Texts.abbreviate(sql, MAX_SQL_CHARS);
      this.startMillis = clock.wallMillis();
      this.startNanos = clock.nanos();
    }

    /** Counts the time until a scan ends as the stores'. Scans side by side count once. */
    <T> CompletableFuture<T> asking(Supplier<CompletableFuture<T>> scan) {
      synchronized (this) {
        if (scans++ == 0) {
          askedAtNanos = clock.nanos() - startNanos;
          planningNanos = planningNanos < 0 ? askedAtNanos : planningNanos;
        }
      }
      return scan.get().whenComplete((_, _) -> answered());
    }

    private synchronized void answered() {
      if (--scans == 0 && outcome == null) {
        storesNanos += clock.nanos() - startNanos - askedAtNanos;
      }
    }

    /** For a query that has taken so long. */
    synchronized Time timeOf(long total) {
      long planning = planningNanos < 0 ? total : Math.min(total, planningNanos);
      long stores = storesNanos + (scans > 0 ? total - askedAtNanos : 0);
      return new Time(total, planning, Math.clamp(stores, 0, total - planning));
    }

    private void forget() {
      sql = null;
      shape = null;
    }

    Lexed shaped(Lexed query) {
      shape = QueryCosts.Shape.of(query);
      return query;
    }

    void reads(ViewsRead views) {
      if (!views.isEmpty() && !tenant.isEmpty()) {
        view = views.views().getFirst().name();
      }
    }

    /** Whether its failure may quote what a view hides from its tenant. */
    boolean hidesValues() {
      return view != null;
    }

    synchronized void reads(String scanned) {
      String table = Objects.requireNonNullElse(view, scanned);
      tables =
          tables.isEmpty()
              ? table
              : Stream.concat(Stream.of(tables.split(",")), Stream.of(table))
                  .distinct()
                  .sorted()
                  .collect(Collectors.joining(","));
    }
  }

  private static final class Ring {
    private final AtomicReferenceArray<@Nullable Entry> entries;
    private final AtomicLong added = new AtomicLong();

    Ring(int size) {
      entries = new AtomicReferenceArray<>(size);
    }

    /** Gives the entry that made room. */
    @Nullable Entry add(Entry entry) {
      return entries.getAndSet((int) (added.getAndIncrement() % entries.length()), entry);
    }

    Stream<Entry> stream() {
      return IntStream.range(0, entries.length()).mapToObj(entries::get).filter(Objects::nonNull);
    }
  }

  final QueryCosts costs;
  private final CostMeters meters;

  /** By tenant, the time from which none of its queries has left the rings. */
  private final Map<String, AtomicLong> completeFrom = new ConcurrentHashMap<>();

  private final Clock clock;
  private final long slowNanos;
  private final Ring recent = new Ring(RECENT);
  private final Ring notable = new Ring(NOTABLE);
  private final AtomicLong lastLineNanos;
  private List<Job> jobs = List.of();

  private volatile Runnable onErasure = () -> {};

  QueryLog(Clock clock, Duration slow, MeterRegistry registry) {
    this.costs = new QueryCosts(clock);
    this.meters = new CostMeters(registry);
    this.clock = clock;
    this.slowNanos = slow.toNanos();
    this.lastLineNanos = new AtomicLong(clock.nanos() - NANOS_BETWEEN_LINES);
  }

  Entry start(Caller caller, String tenant, SqlQuery query) {
    Entry entry = new Entry(caller, tenant, query.sql(), clock);
    Entry oldest = recent.add(entry);
    Entry lost = oldest != null && isNotable(oldest.outcome) ? notable.add(oldest) : oldest;
    if (lost != null) {
      AtomicLong from = completeFrom.computeIfAbsent(lost.tenant, _ -> new AtomicLong());
      if (from.get() <= lost.startMillis) {
        from.accumulateAndGet(lost.startMillis + 1, Math::max);
      }
    }
    return entry;
  }

  /** Each query that a tenant may see, and that started at this time or later, is still here. */
  long completeFrom(String tenant) {
    return completeFrom.entrySet().stream()
        .filter(each -> tenant.isEmpty() || each.getKey().equals(tenant))
        .mapToLong(each -> each.getValue().get())
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /** Refusals come by the thousand, and would push out the queries that caused them. */
  private boolean isNotable(@Nullable Outcome outcome) {
    return outcome == null
        || outcome.nanos >= slowNanos
        || (outcome.failure != null && outcome.failure != ErrorCode.OVERLOADED);
  }

  void answered(Entry entry, SqlQuery query, SqlResult result) {
    end(
        entry,
        query,
        new Outcome(
            nanosOf(entry),
            null,
            null,
            result.commit(),
            result.rows().rows(),
            result.rowsRead(),
            result.stale(),
            result.partial(),
            result.lagging(),
            result.fetched()));
  }

  void failed(Entry entry, SqlQuery query, VarveException failure) {
    String message = Texts.abbreviate(failure.getMessage(), MAX_SQL_CHARS);
    end(
        entry,
        query,
        new Outcome(nanosOf(entry), failure.code(), message, 0, 0, 0, false, false, false, 0));
  }

  /** For whatever else may quote erased rows. */
  void onErasure(Runnable forget) {
    onErasure = forget;
  }

  /**
   * Forgets all queries' texts when an erasure commits, and again when it ends, since people check
   * it by asking for the value. One thread calls it.
   */
  @SuppressWarnings("ReferenceEquality") // Most timelines share their jobs with the last.
  void onTimeline(Timeline timeline) {
    if (timeline.jobs() != jobs) {
      if (!erasuresIn(jobs).containsAll(erasuresIn(timeline.jobs()))) {
        visibleTo("").forEach(Entry::forget);
        costs.forgetShapes();
        onErasure.run();
      }
      jobs = timeline.jobs();
    }
  }

  private static Set<Map.Entry<Long, Boolean>> erasuresIn(List<Job> jobs) {
    return jobs.stream()
        .filter(job -> job.erasure() != null)
        .map(job -> Map.entry(job.id(), job.purging()))
        .collect(Collectors.toSet());
  }

  /** How long a query ran, or has run so far. */
  long nanosOf(Entry entry) {
    Outcome outcome = entry.outcome;
    return outcome == null ? clock.nanos() - entry.startNanos : outcome.nanos;
  }

  /** A tenant sees only its own. The empty name is no tenant, and sees all. */
  Stream<Entry> visibleTo(String tenant) {
    return Stream.concat(recent.stream(), notable.stream())
        .distinct()
        .filter(entry -> tenant.isEmpty() || entry.tenant.equals(tenant));
  }

  /** A log outlives an erasure, so it gets none of a query's values. */
  private void end(Entry entry, SqlQuery query, Outcome outcome) {
    // One whose answer could not be sent ends a second time.
    if (entry.outcome == null) {
      boolean parsed = outcome.failure != ErrorCode.SQL_SYNTAX;
      var key = new QueryCosts.Key(entry.tenant, entry.tables, parsed ? entry.shape : null);
      var cost = QueryCosts.Cost.of(outcome, entry.timeOf(outcome.nanos));
      costs.add(key, cost);
      meters.add(key, cost);
    }
    entry.outcome = outcome;
    if (outcome.nanos >= slowNanos && outcome.failure != ErrorCode.SQL_SYNTAX && mayWriteLine()) {
      LOG.warn(
          "Slow query {} took {} ms and {}: {}",
          entry.caller.queryId,
          Duration.ofNanos(outcome.nanos).toMillis(),
          outcome.failure == null
              ? "read " + outcome.rowsRead + " rows"
              : "failed with " + outcome.failure,
          Texts.abbreviate(Lexed.withoutValues(query), MAX_SQL_CHARS));
    }
  }

  private boolean mayWriteLine() {
    long last = lastLineNanos.get();
    long now = clock.nanos();
    return now - last >= NANOS_BETWEEN_LINES && lastLineNanos.compareAndSet(last, now);
  }
}
