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

  /** So many recent queries are run on a new file before it takes another's place. */
  private static final int REHEARSED = 16;

  /** When memory is short, a layout that has been idle for this long makes way. */
  private static final Duration IDLE_WHEN_FULL = Duration.ofSeconds(30);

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
  private final Runnable collect;
  private final JobQueue jobs;
  private final Map<Layout.Key, Keeper> keepers = new ConcurrentHashMap<>();
  private final AtomicBoolean reviewing = new AtomicBoolean();
  private final AtomicLong bytes = new AtomicLong();

  /** The summaries of all layouts that are being written, or wait for a thread. */
  private final AtomicInteger unwritten = new AtomicInteger();

  private final AtomicLong ids = new AtomicLong();
  private final LongAdder freedBytes = new LongAdder();
  private final LongAdder rowsRead = new LongAdder();

  /** {@code collect} has the collector free what layouts have let go. */
  public Layouts(Loop loop, Executor background, Bounds bounds, Runnable collect) {
    this.loop = loop;
    this.bounds = bounds;
    this.collect = collect;
    jobs = new JobQueue(background, bounds.threads);
  }

  /**
   * The layout for a query, which may have nothing yet.
   *
   * @param range the rows that its rollups are to stand for
   */
  public @Nullable Layout of(long table, TableSchema schema, RollupNeed need, ShardRange range) {
    var key = new Layout.Key(table, need, schema.keyColumn(), range.slots(), range.stripes());
    Keeper keeper = keepers.get(key);
    if (keeper == null && bounds.bytes > 0 && keepers.size() < MAX_LAYOUTS) {
      keeper =
          keepers.computeIfAbsent(
              key,
              _ ->
                  new Keeper(
                      new Layout(key, freedBytes, ids),
                      loop,
                      bounds.workBytes,
                      () -> unwritten.get() > bounds.threads));
      reviewSoon();
    }
    return keeper == null ? null : keeper.layout;
  }

  /** Ends once a loaded file that is about to join a table has what that table's layouts want. */
  public CompletableFuture<Void> prepare(long table, CachedSegment copy) {
    List<Keeper> ofTable =
        inOrder().stream().filter(keeper -> keeper.layout.key().table() == table).toList();
    return jobs.add(
        Rank.SOON,
        copy,
        () -> {
          derive(ofTable, copy);
          ofTable.forEach(keeper -> rehearse(keeper, copy));
        });
  }

  private void reviewSoon() {
    if (!keepers.isEmpty() && reviewing.compareAndSet(false, true)) {
      loop.schedule(REVIEW_EVERY, () -> jobs.atOnce(this::review, this::reviewed));
    }
  }

  private void reviewed() {
    reviewing.set(false);
    reviewSoon();
  }

  private void review() {
    long now = loop.nanos();
    List<Keeper> active = new ArrayList<>();
    for (Keeper keeper : inOrder()) {
      if (keeper.review(now)) {
        active.add(keeper);
      } else if (keeper.forgotten(now)
          || (!hasRoomForMore() && keeper.idle(now).compareTo(IDLE_WHEN_FULL) > 0)) {
        keepers.remove(keeper.layout.key());
        freedBytes.add(keeper.layout.bytes());
      }
    }
    recount();
    if (freedBytes.sum() > bounds.bytes / 4) {
      freedBytes.reset();
      collect.run();
    }
    // Those with few dimensions are quick to derive.
    active.sort(Comparator.comparingInt(keeper -> keeper.layout.shape(1).groupedBy().size()));
    active.forEach(this::queueJobs);
  }

  /** The busiest first. */
  private List<Keeper> inOrder() {
    // The counts move on meanwhile, and a sort needs them to stay.
    record Ranked(Keeper keeper, long queries, String name) {}
    return keepers.values().stream()
        .map(keeper -> new Ranked(keeper, -keeper.queries(), keeper.layout.key().toString()))
        .sorted(Comparator.comparingLong(Ranked::queries).thenComparing(Ranked::name))
        .map(Ranked::keeper)
        .toList();
  }

  private void queueJobs(Keeper keeper) {
    Keeper.Goal goal = Objects.requireNonNull(keeper.goal());
    List<CachedSegment> lacking = keeper.lacking(goal);
    for (CachedSegment copy : lacking) {
      var _ = jobs.add(Rank.LATER, List.of(keeper, copy), () -> derive(List.of(keeper), copy));
    }
    // Sliding windows on all keys cannot wait for a rewrite's hundreds of files.
    Rank rank = !keeper.layout.seeks() ? Rank.SLIDING : lacking.isEmpty() ? Rank.SOON : Rank.LATER;
    var _ = jobs.add(rank, keeper, () -> summarize(keeper, rank));
  }

  private void summarize(Keeper keeper, Rank rank) {
    Keeper.Goal goal = Objects.requireNonNull(keeper.goal());
    List<Runnable> due =
        keeper.summarizer.update(
            goal,
            () -> {
              recount();
              return hasRoomForMore();
            });
    unwritten.addAndGet(due.size());
    for (Runnable work : due) {
      var _ = jobs.add(rank, work, work).thenRun(unwritten::decrementAndGet);
    }
  }

  private void recount() {
    bytes.set(keepers.values().stream().mapToLong(keeper -> keeper.layout.bytes()).sum());
  }

  private boolean hasRoomForMore() {
    return bytes.get() < bounds.bytes / 4 * 3;
  }

  /** One pass over a file's pages serves all the layouts. */
  private void derive(List<Keeper> wanting, CachedSegment copy) {
    Segment segment = copy.segment;
    if (segment == null) {
      return;
    }
    segment.readOnce(own -> {
      for (Keeper keeper : wanting) {
        boolean fits = keeper.isPaid(segment) ? bytes.get() < bounds.bytes : hasRoomForMore();
        if (fits && keeper.lacks(copy, segment)) {
          derive(keeper, copy, segment, own);
        }
      }
    });
  }

  private void derive(Keeper keeper, CachedSegment copy, Segment segment, Segment own) {
    Layout layout = keeper.layout;
    FileExtras.Plan plan = keeper.planFor(segment);
    TableSchema schema = Objects.requireNonNull(keeper.goal()).table().schema();
    FileDeriver deriver = new FileDeriver(layout, schema, own, bounds.workBytes);
    List<DerivedRollup> rollups = deriver.derive(plan, layout.files().get(copy));
    TimeIndex index = null;
    if (plan.indexed() && own.raw().sortColumn(0) != 0) {
      index =
          keepers.values().stream()
              .map(other -> other.layout.rowsOf(copy, segment).timeIndex())
              .filter(Objects::nonNull)
              .findAny()
              .orElseGet(() -> new TimeIndex(own.raw()));
    }
    FileExtras extras = new FileExtras(plan, rollups, new IndexedSegment(segment, rollups, index));
    layout.setExtras(copy, extras);
    layout.charge(keeper.isPaid(segment) ? 0 : deriver.rowsRead());
    bytes.addAndGet(extras.bytes());
    rowsRead.add(deriver.rowsRead());
  }

  /**
   * Brings in the pages that the next queries are likely to read. It reads no more than the file's
   * rows.
   */
  private void rehearse(Keeper keeper, CachedSegment copy) {
    Segment segment = copy.segment;
    Keeper.Goal goal = keeper.goal();
    if (segment == null || goal == null) {
      return;
    }
    RowSet file = keeper.layout.rowsOf(copy, segment);
    Interval times = new Interval(file.minTime(), file.maxTime() + 1);
    Set<Params> seen = new HashSet<>();
    long rowsLeft = segment.rows();
    for (Ask ask : goal.recent().subList(0, Math.min(REHEARSED, goal.recent().size()))) {
      if (rowsLeft > 0
          && ask.window().overlaps(times)
          && seen.add(ask.select().paramsBesidesWindow(ask.params()))) {
        try {
          Limits limits = Limits.within(REVIEW_EVERY).withMaxBytes(bounds.workBytes);
          Scan scan = ask.select().open(ask.params(), limits);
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
    for (Keeper keeper : inOrder()) {
      Keeper.Goal goal = keeper.goal();
      if (goal != null && keeper.layout.key().table() == table) {
        Layout layout = keeper.layout;
        List<Column> columns = goal.table().schema().columns();
        uses.add(
            new StoreApi.LayoutUse(
                layout.shape(1).groupedBy().stream().map(i -> columns.get(i).name()).toList(),
                layout.need().measures().stream().map(i -> columns.get(i).name()).toList(),
                keeper.queries(),
                keeper.idle(loop.nanos()).toSeconds(),
                goal.wants().size(),
                layout.files().values().stream().filter(file -> file.bytes() > 0).count(),
                layout.summaries().size(),
                layout.bytes()));
      }
    }
    return uses;
  }

  public void export(MeterRegistry metrics) {
    Gauge.builder("varve.store.layouts.bytes", bytes::get).register(metrics);
    Gauge.builder(
            "varve.store.layouts.chosen",
            () -> keepers.values().stream().filter(keeper -> keeper.goal() != null).count())
        .register(metrics);
    Gauge.builder("varve.store.layouts.waiting", jobs::waiting).register(metrics);
    FunctionCounter.builder("varve.store.layouts.rows.read", rowsRead, LongAdder::sum)
        .register(metrics);
  }
}
