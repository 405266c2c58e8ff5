package io.varve.store.layout;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.varve.base.Interval;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.api.StoreApi;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.exec.read.RollupNeed;
import io.varve.query.plan.Params;
import io.varve.schema.Column;
import io.varve.schema.ShardRange;
import io.varve.schema.TableSchema;
import io.varve.segment.DerivedRollup;
import io.varve.segment.IndexedSegment;
import io.varve.segment.RowSet;
import io.varve.segment.Segment;
import io.varve.segment.TimeIndex;
import io.varve.store.cache.CachedSegment;
import io.varve.store.layout.JobQueue.Rank;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The layouts of a store. Once a second, while there are any, it reviews their queries and has a
 * few background threads derive what is missing. No query waits for that.
 */
public final class Layouts {
  private static final Logger LOG = LoggerFactory.getLogger(Layouts.class);

  /** Queries that would need another layout go without, until one of these falls idle. */
  private static final int MAX_LAYOUTS = 256;

  private static final Duration REVIEW_EVERY = Duration.ofSeconds(1);

  /** A store with no layout pays most for its queries. See journal/first-queries.md. */
  private static final Duration FIRST_REVIEW_AFTER = Duration.ofMillis(300);

  /** So many recent queries are run on a new file before it takes another's place. */
  private static final int REHEARSED = 16;

  /**
   * What layouts may take.
   *
   * @param bytes what they keep; 0 for none. A quarter is left for new versions of their files.
   * @param workBytes the most heap in which one thread derives
   * @param threads how many derive at once
   */
  public record Bounds(long bytes, long workBytes, int threads) {}

  private final Loop loop;
  private final Bounds bounds;
  private final JobQueue jobs;
  private final Map<Layout.Key, LayoutPlanner> planners = new ConcurrentHashMap<>();
  private final AtomicBoolean reviewing = new AtomicBoolean();
  private final LayoutBudget budget;

  /** The summaries of all layouts that are being written, or wait for a thread. */
  private final AtomicInteger unwritten = new AtomicInteger();

  private final AtomicLong ids = new AtomicLong();
  private final LayoutMemory memory = new LayoutMemory();
  private final LongAdder rowsRead = new LongAdder();

  public Layouts(Loop loop, Executor background, Bounds bounds) {
    this.loop = loop;
    this.bounds = bounds;
    jobs = new JobQueue(background, bounds.threads);
    budget = new LayoutBudget(bounds.bytes, planners.values(), memory::retiredBytes);
  }

  /** To be taken before asking for a layout, and closed once nothing of it is being read. */
  public LayoutMemory.Hold hold() {
    return memory.hold();
  }

  /**
   * The layout for a query, which may have nothing yet.
   *
   * @param range the rows that its rollups are to stand for
   */
  public @Nullable Layout of(long table, TableSchema schema, RollupNeed need, ShardRange range) {
    var key = new Layout.Key(table, need, schema.keyColumn(), range.slots(), range.stripes());
    LayoutPlanner planner = planners.get(key);
    if (planner == null && bounds.bytes > 0 && planners.size() < MAX_LAYOUTS) {
      planner =
          planners.computeIfAbsent(
              key,
              _ ->
                  new LayoutPlanner(
                      new Layout(key, memory, ids),
                      loop,
                      bounds.workBytes,
                      () -> unwritten.get() > bounds.threads));
      reviewAfter(FIRST_REVIEW_AFTER);
    }
    return planner == null ? null : planner.layout;
  }

  /** Ends once a loaded file that is about to join a table has what that table's layouts want. */
  public CompletableFuture<Void> prepare(long table, CachedSegment copy) {
    return jobs.add(
        Rank.SOON,
        copy,
        () -> {
          try (LayoutMemory.Hold _ = hold()) {
            List<LayoutPlanner> ofTable =
                inOrder().stream()
                    .filter(planner -> planner.layout.key().table() == table)
                    .filter(planner -> planner.layout.mayRead(copy))
                    .toList();
            derive(ofTable, copy);
            ofTable.forEach(planner -> rehearse(planner, copy));
          }
        });
  }

  /**
   * Work on a layout. It is not done if that was forgotten meanwhile, and so may have been freed.
   */
  @SuppressWarnings("ReferenceEquality") // A layout that is chosen again has another planner.
  private Runnable holding(LayoutPlanner planner, Runnable work) {
    return () -> {
      try (LayoutMemory.Hold _ = hold()) {
        if (planners.get(planner.layout.key()) == planner) {
          work.run();
        }
      }
    };
  }

  /** Does nothing if a review is already to come. */
  private void reviewAfter(Duration wait) {
    if ((!planners.isEmpty() || budget.bytes() > 0) && reviewing.compareAndSet(false, true)) {
      loop.schedule(wait, () -> jobs.atOnce(this::review, this::reviewed));
    }
  }

  private void reviewed() {
    reviewing.set(false);
    reviewAfter(REVIEW_EVERY);
  }

  private void review() {
    long now = loop.nanos();
    List<LayoutPlanner> active = new ArrayList<>();
    for (LayoutPlanner planner : inOrder()) {
      if (planner.review(now)) {
        active.add(planner);
      } else if (planner.forgotten(now)) {
        planners.remove(planner.layout.key());
      }
    }
    budget.rebalance(inOrder(), now);
    memory.sweep(() -> planners.values().stream().flatMap(it -> it.layout.allRollups()));
    budget.recount();
    // Those with few dimensions are quick to derive.
    active.sort(Comparator.comparingInt(planner -> planner.layout.shape(1).groupedBy().size()));
    active.forEach(this::queueJobs);
  }

  /** The busiest first. */
  private List<LayoutPlanner> inOrder() {
    // The counts move on meanwhile, and a sort needs them to stay.
    record Ranked(LayoutPlanner planner, long queries, String name) {}
    return planners.values().stream()
        .map(planner -> new Ranked(planner, -planner.queries(), planner.layout.key().toString()))
        .sorted(Comparator.comparingLong(Ranked::queries).thenComparing(Ranked::name))
        .map(Ranked::planner)
        .toList();
  }

  private void queueJobs(LayoutPlanner planner) {
    LayoutPlanner.Goal goal = Objects.requireNonNull(planner.goal());
    List<CachedSegment> lacking = planner.lacking(goal, segment -> fits(planner, segment));
    for (CachedSegment copy : lacking) {
      var _ =
          jobs.add(
              Rank.LATER,
              List.of(planner, copy),
              holding(planner, () -> derive(List.of(planner), copy)));
    }
    // Sliding windows on all keys cannot wait for a rewrite's hundreds of files.
    Rank rank = !planner.layout.seeks() ? Rank.SLIDING : lacking.isEmpty() ? Rank.SOON : Rank.LATER;
    var _ = jobs.add(rank, planner, holding(planner, () -> summarize(planner, rank)));
  }

  private void summarize(LayoutPlanner planner, Rank rank) {
    LayoutPlanner.Goal goal = Objects.requireNonNull(planner.goal());
    List<Runnable> due =
        planner.summarizer.update(
            goal,
            () -> {
              budget.recount();
              return budget.mayGrow(planner, loop.nanos());
            });
    unwritten.addAndGet(due.size());
    for (Runnable work : due) {
      var _ = jobs.add(rank, work, holding(planner, work)).thenRun(unwritten::decrementAndGet);
    }
  }

  private boolean fits(LayoutPlanner planner, Segment segment) {
    return planner.isPaid(segment)
        ? budget.mayRenew(planner)
        : budget.mayGrow(planner, loop.nanos());
  }

  /** One pass over a file's pages serves all the layouts. */
  private void derive(List<LayoutPlanner> wanting, CachedSegment copy) {
    Segment segment = copy.opened();
    if (segment == null || wanting.stream().noneMatch(planner -> planner.lacks(copy, segment))) {
      return;
    }
    segment.readOnce(own -> {
      for (LayoutPlanner planner : wanting) {
        if (planner.lacks(copy, segment) && fits(planner, segment)) {
          derive(planner, copy, segment, own);
        }
      }
    });
  }

  private void derive(LayoutPlanner planner, CachedSegment copy, Segment segment, Segment own) {
    Layout layout = planner.layout;
    FileExtras.Plan plan = planner.planFor(segment);
    TableSchema schema = Objects.requireNonNull(planner.goal()).table().schema();
    FileDeriver deriver =
        new FileDeriver(layout, schema, own, layout.slotsOf(copy), bounds.workBytes);
    List<DerivedRollup> rollups = deriver.derive(plan, layout.files().get(copy));
    TimeIndex index = null;
    if (plan.indexed() && own.raw().sortColumn(0) != 0) {
      index =
          planners.values().stream()
              .map(other -> other.layout.rowsOf(copy, segment).timeIndex())
              .filter(Objects::nonNull)
              .findAny()
              .orElseGet(() -> new TimeIndex(own.raw()));
    }
    FileExtras extras = new FileExtras(plan, rollups, new IndexedSegment(segment, rollups, index));
    layout.setExtras(copy, extras);
    layout.charge(planner.isPaid(segment) ? 0 : deriver.rowsRead());
    budget.add(extras.bytes());
    rowsRead.add(deriver.rowsRead());
  }

  /**
   * Brings in the pages that the next queries are likely to read. It reads no more than the file's
   * rows.
   */
  private void rehearse(LayoutPlanner planner, CachedSegment copy) {
    Segment segment = copy.segment;
    LayoutPlanner.Goal goal = planner.goal();
    if (segment == null || goal == null) {
      return;
    }
    RowSet file = planner.layout.rowsOf(copy, segment);
    Interval times = new Interval(file.minTime(), file.maxTime() + 1);
    Set<Params> seen = new HashSet<>();
    long rowsLeft = segment.rows();
    for (LayoutQuery query : goal.recent().subList(0, Math.min(REHEARSED, goal.recent().size()))) {
      if (rowsLeft > 0
          && query.reads(times)
          && seen.add(query.select().paramsBesidesWindow(query.params()))) {
        try {
          Limits limits = Limits.within(REVIEW_EVERY).withMaxBytes(bounds.workBytes);
          Scan scan = query.select().open(query.params(), limits);
          scan.add(file);
          scan.finish();
          rowsLeft -= scan.stats().rawRows();
        } catch (VarveException e) {
          LOG.debug("A query failed in rehearsal, as it may when it is asked", e);
        }
      }
    }
  }

  /** A table's chosen layouts, busiest first. */
  public List<StoreApi.LayoutUse> describe(long table) {
    List<StoreApi.LayoutUse> uses = new ArrayList<>();
    for (LayoutPlanner planner : inOrder()) {
      LayoutPlanner.Goal goal = planner.goal();
      if (goal != null && planner.layout.key().table() == table) {
        Layout layout = planner.layout;
        List<Column> columns = goal.table().schema().columns();
        uses.add(
            new StoreApi.LayoutUse(
                layout.shape(1).groupedBy().stream().map(i -> columns.get(i).name()).toList(),
                layout.need().measures().stream().map(i -> columns.get(i).name()).toList(),
                planner.queries(),
                planner.idle(loop.nanos()).toSeconds(),
                goal.wants().size(),
                layout.files().values().stream().filter(file -> file.bytes() > 0).count(),
                layout.summaries().size(),
                layout.bytes()));
      }
    }
    return uses;
  }

  public void export(MeterRegistry metrics) {
    Gauge.builder("varve.store.layouts.bytes", budget::bytes).register(metrics);
    Gauge.builder(
            "varve.store.layouts.chosen",
            () -> planners.values().stream().filter(planner -> planner.goal() != null).count())
        .register(metrics);
    Gauge.builder("varve.store.layouts.waiting", jobs::waiting).register(metrics);
    FunctionCounter.builder("varve.store.layouts.rows.read", rowsRead, LongAdder::sum)
        .register(metrics);
  }
}
