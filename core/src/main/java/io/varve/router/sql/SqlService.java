package io.varve.router.sql;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.cluster.api.QueryLimits;
import io.varve.query.exec.Limits;
import io.varve.query.exec.MemoryPool;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.LexedTexts;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Regrouping;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.relation.TimelineTables;
import io.varve.query.sql.relation.ViewsRead;
import io.varve.router.freshness.Age;
import io.varve.router.scatter.Answer;
import io.varve.router.scatter.PinnedSnapshot;
import io.varve.router.scatter.QueryOptions;
import io.varve.router.scatter.QueryRunner;
import io.varve.router.scatter.TableScan;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Timeline;
import io.varve.timeline.View;
import io.varve.timeline.index.Index;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Plans and runs queries. One whose plan is cached and has a single stage stays on I/O threads from
 * start to end; parsing, system tables and later stages go to the pool, and a {@link CompoundQuery}
 * gets a virtual thread.
 */
final class SqlService {
  private static final long MAX_STAGE_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private final SqlPlanner planner;
  private final LookupCache lookups;
  private final LexedTexts texts = new LexedTexts();
  private final CompoundPermits compounds = new CompoundPermits();
  private final QueryRunner runner;
  private final TenantCores cores;
  private final MemoryPool memory;
  private final QueryLog log;
  private final PeerCosts peers;

  final LongAdder planHits = new LongAdder();
  final LongAdder planMisses = new LongAdder();

  SqlService(
      QueryRunner runner, TenantCores cores, MemoryPool memory, QueryLog log, PeerCosts peers) {
    this(runner, cores, memory, log, peers, new SqlPlanner(), new LookupCache());
  }

  private SqlService(
      QueryRunner runner,
      TenantCores cores,
      MemoryPool memory,
      QueryLog log,
      PeerCosts peers,
      SqlPlanner planner,
      LookupCache lookups) {
    this.planner = planner;
    this.lookups = lookups;
    this.peers = peers;
    this.log = log;
    this.memory = memory;
    this.runner = runner;
    this.cores = cores;
  }

  /** One that fills the same caches. */
  SqlService loggingTo(QueryLog other) {
    return new SqlService(runner, cores, memory, other, peers, planner, lookups);
  }

  /** Runs a query and then {@code use}, until the end of which the query is charged for memory. */
  <T> CompletableFuture<T> execute(
      SqlQuery query,
      @Nullable Tenant tenant,
      QueryOptions given,
      QueryLog.Caller caller,
      BiFunction<SqlResult, QueryMemory, CompletableFuture<T>> use) {
    QueryOptions options = tenant == null ? given : given.withTenant(tenant.name());
    QueryLog.Entry entry = log.start(caller, options.tenant(), query);
    QueryMemory account = memory.open();
    return CompletableFuture.completedFuture(options.chargedTo(account))
        .thenCompose(charged -> execute(texts.of(query).limitedTo(tenant), charged, entry))
        .exceptionallyCompose(failure ->
            CompletableFuture.failedFuture(
                entry.hidesValues()
                    ? ViewsRead.withoutValues(VarveException.of(failure))
                    : failure))
        .thenCompose(result -> {
          log.answered(entry, query, result);
          return use.apply(result, account);
        })
        .whenComplete((_, failure) -> {
          account.close();
          if (failure != null) {
            log.failed(entry, query, VarveException.of(failure));
          }
        });
  }

  private CompletableFuture<SqlResult> execute(
      Lexed query, QueryOptions options, QueryLog.Entry entry) {
    Execution first = Execution.of(entry.shaped(query), options, entry);
    return first.readsThePast()
        ? knowingToday(first).thenCompose(this::widenedIfNeedBe)
        : widenedIfNeedBe(first);
  }

  /** The past has no views, and does not know what has become of its columns' names. */
  private CompletableFuture<Execution> knowingToday(Execution execution) {
    return runner.served(execution.options).thenApply(execution::knowing);
  }

  private CompletableFuture<SqlResult> widenedIfNeedBe(Execution first) {
    return CompletableFuture.completedFuture(first)
        .thenCompose(this::execute)
        .exceptionallyCompose(failure ->
            first.query.gainsFromWidening(VarveException.of(failure))
                ? execute(first.afterWaiting().widened())
                : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<SqlResult> execute(Execution execution) {
    Lexed query = execution.query;
    QueryOptions options = execution.options;
    if (!query.snapshots.isEmpty()) {
      return runCompound(execution);
    }
    Timeline serving = runner.serving();
    PlannedQuery known =
        serving == null ? null : planner.cached(query, schemasOf(serving, execution));
    (known == null ? planMisses : planHits).increment();
    if (known != null && known.source() instanceof Source.Table && suffices(serving, options)) {
      return new TableQuery(execution, known).run();
    }
    if (known != null && known.source() instanceof Source.Compound) {
      return runCompound(execution);
    }
    return plan(execution)
        .thenComposeAsync(
            planned -> run(execution, planned.plan, planned.timeline),
            cores.poolOf(query.tenant()));
  }

  private static boolean suffices(@Nullable Timeline serving, QueryOptions options) {
    return serving != null && serving.commit() >= options.minCommit() && options.snapshot() == null;
  }

  /** Loads Calcite and the binder, which would otherwise hold up a new router's first queries. */
  void warmUp() {
    String sql =
        "SELECT TIME_FLOOR(MILLIS_TO_TIMESTAMP(size), 'P1D'), SUM(num_rows) FROM sys.segments"
            + " WHERE datasource = '' AND size >= 0 GROUP BY 1 ORDER BY 2 DESC LIMIT 1";
    Lexed query = Lexed.of(new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0));
    Execution execution = Execution.of(query, QueryOptions.within(Duration.ofMinutes(1)));
    Schemas schemas = schemasOf(Timeline.EMPTY, execution);
    cores
        .poolOf(null)
        .execute(
            () -> runLocally(execution, planner.plan(execution.query, schemas), Timeline.EMPTY));
  }

  /** See {@link QueryRunner#awaitVisible}. */
  CompletableFuture<Void> awaitVisible(long commit) {
    return runner.awaitVisible(commit);
  }

  /** Plans without running. */
  CompletableFuture<PlannedQuery> plan(
      SqlQuery query, @Nullable Tenant tenant, QueryOptions options) {
    return planning(query, tenant, options).thenCompose(this::plan).thenApply(Planned::plan);
  }

  private CompletableFuture<Execution> planning(
      SqlQuery query, @Nullable Tenant tenant, QueryOptions options) {
    return CompletableFuture.completedFuture(query)
        .thenApply(text -> Execution.of(Lexed.of(text, tenant), options))
        .thenCompose(first ->
            first.readsThePast() ? knowingToday(first) : CompletableFuture.completedFuture(first));
  }

  private record Planned(PlannedQuery plan, Timeline timeline) {}

  /** Gives {@code binder} the query, and the tables that it would be planned on. */
  <T> CompletableFuture<T> bind(
      SqlQuery query,
      @Nullable Tenant tenant,
      QueryOptions options,
      BiFunction<Lexed, TimelineTables, T> binder) {
    return planning(query, tenant, options)
        .thenCompose(
            execution -> onTimeline(execution, timeline -> bind(execution, timeline, binder)));
  }

  /** A query's operators, found without running it. */
  CompletableFuture<Plan> operators(SqlQuery query, @Nullable Tenant tenant, QueryOptions options) {
    return bind(query, tenant, options, planner::operators);
  }

  /** Whether a plan suits the tables that a query would be planned on, if that is known at once. */
  boolean surelyFits(Plan plan, @Nullable Tenant tenant, QueryOptions options) {
    Timeline settled = options.settledTimeline();
    Timeline timeline = settled == null ? runner.serving() : settled;
    return timeline != null
        && suffices(timeline, options)
        && plan.fits(new TimelineTables(timeline, table -> SystemTables.columns(table, tenant)));
  }

  private CompletableFuture<Planned> plan(Execution execution) {
    return onTimeline(
        execution,
        timeline ->
            bind(
                execution,
                timeline,
                (query, tables) -> new Planned(planner.plan(query, tables), timeline)));
  }

  private <T> CompletableFuture<T> onTimeline(
      Execution execution, Function<Timeline, CompletableFuture<T>> planning) {
    QueryOptions options = execution.options;
    if (options.snapshot() != null) {
      return runner.named(options.snapshot()).thenCompose(planning);
    }
    Timeline settled = options.settledTimeline();
    if (settled != null) {
      return planning.apply(settled);
    }
    CompletableFuture<?> chanceToCatchUp =
        runner.stale() ? runner.observe(0) : CompletableFuture.completedFuture(null);
    // A lock keeps the columns of its time, which may have been renamed or dropped since.
    return chanceToCatchUp
        .thenCompose(_ -> onLastKnown(execution, planning))
        .exceptionallyCompose(failure ->
            options.replace() != null && VarveException.of(failure).code() == ErrorCode.SQL_INVALID
                ? runner.locked(options).thenCompose(planning)
                : CompletableFuture.failedFuture(failure));
  }

  /**
   * System tables answer even while scans must wait. A snapshot that scans would not run on may
   * lack a table or a column, though, so it proves no query wrong.
   */
  private <T> CompletableFuture<T> onLastKnown(
      Execution execution, Function<Timeline, CompletableFuture<T>> planning) {
    boolean stale = runner.stale();
    Timeline last = runner.serving();
    Supplier<CompletableFuture<T>> onServed =
        () -> runner.served(execution.afterWaiting().options).thenCompose(planning);
    if (last == null || !suffices(last, execution.options)) {
      return onServed.get();
    }
    CompletableFuture<T> planned = planning.apply(last);
    return stale ? planned.exceptionallyCompose(_ -> onServed.get()) : planned;
  }

  private <T> CompletableFuture<T> bind(
      Execution execution, Timeline timeline, BiFunction<Lexed, TimelineTables, T> binder) {
    return withSnapshots(timeline, execution.query)
        .thenApplyAsync(
            all -> binder.apply(execution.query, schemasOf(all, execution)),
            cores.poolOf(execution.query.tenant()));
  }

  private CompletableFuture<Timeline> withSnapshots(Timeline timeline, Lexed query) {
    CompletableFuture<Timeline> tables = CompletableFuture.completedFuture(timeline);
    for (String name : query.snapshots) {
      tables = tables.thenCombine(runner.named(name), (all, past) -> all.withTablesAt(name, past));
    }
    return tables;
  }

  /** Waits for the tables that a query would be planned on. */
  Schemas schemasOf(SqlQuery query, QueryOptions options, Timeline latest) {
    Execution execution = Execution.of(Lexed.of(query), options).knowing(latest);
    Timeline own = options.snapshot() == null ? latest : runner.named(options.snapshot()).join();
    return schemasOf(withSnapshots(own, execution.query).join(), execution);
  }

  private CompletableFuture<SqlResult> run(
      Execution execution, PlannedQuery plan, Timeline timeline) {
    if (plan.source() instanceof Source.Table) {
      return new TableQuery(execution.afterWaiting(), plan).run();
    }
    // Only a pinned snapshot is waited for until it is young enough, or is a transaction's.
    if (plan.source() instanceof Source.Compound
        || execution.options.maxAge() != null
        || execution.options.settledTimeline() != null) {
      return runCompound(execution.afterWaiting());
    }
    if (plan.source().equals(RouterTables.COSTS.name())) {
      // It waits for the other routers.
      return CompletableFuture.supplyAsync(
          () -> runLocally(execution, plan, timeline), cores.shareOf(execution.query.tenant()));
    }
    return CompletableFuture.completedFuture(runLocally(execution, plan, timeline));
  }

  private SqlResult runLocally(Execution execution, PlannedQuery plan, Timeline planned) {
    execution.reads(plan.views());
    boolean past = execution.options.snapshot() != null;
    Age age = past ? Age.UNKNOWN : runner.age();
    boolean stale = runner.stale();
    Timeline timeline = past ? planned : Objects.requireNonNullElse(runner.serving(), planned);
    RowBatch input = systemRows(plan.source(), timeline, execution);
    RouterTables.requireComplete(plan, true, log, execution.options.tenant());
    RowBatch rows = LocalStages.run(plan, 0, input, execution.limits());
    SqlResult result =
        new SqlResult(plan.columns(), plan.stages(), rows, timeline.commit(), stale, age);
    return plan.explain()
        ? Explanation.of(
            operatorsOf(execution, timeline),
            plan,
            result,
            List.of(),
            execution.query,
            execution.startNanos)
        : result;
  }

  private Plan operatorsOf(Execution execution, Timeline timeline) {
    return planner.operators(execution.query, schemasOf(timeline, execution));
  }

  private CompletableFuture<SqlResult> runCompound(Execution execution) {
    compounds.acquire(execution.query.tenant());
    return CompletableFuture.completedFuture(execution.options)
        .thenCompose(options -> PinnedTables.pin(runner, options, execution.query.snapshots))
        .thenCompose(tables -> runCompound(execution, tables))
        .whenComplete((_, _) -> compounds.release(execution.query.tenant()));
  }

  private CompletableFuture<SqlResult> runCompound(Execution execution, PinnedTables tables) {
    PinnedSnapshot snapshot = tables.own();
    TenantCores.Share share = cores.shareOf(execution.query.tenant());
    CompoundQuery query =
        new CompoundQuery(
            tables,
            lookups,
            share,
            execution.limits(),
            table -> systemRows(table, snapshot.timeline(), execution),
            part -> reading(part, execution),
            execution::asking);
    return CompletableFuture.completedFuture(execution.query)
        .thenApplyAsync(
            lexed -> {
              Schemas schemas = schemasOf(tables.timeline(), execution);
              Plan plan = planner.operators(lexed, schemas);
              execution.reads(plan.views());
              return query.answer(plan, schemas, lexed, execution.startNanos);
            },
            share)
        .whenComplete((_, _) -> snapshot.close())
        .exceptionallyCompose(failure -> {
          CompletableFuture<PinnedSnapshot> younger = snapshot.successor();
          return younger == null
              ? CompletableFuture.failedFuture(failure)
              : younger.thenCompose(next -> runCompound(execution, tables.withOwn(next)));
        });
  }

  private RowBatch systemRows(Source table, Timeline timeline, Execution execution) {
    String tenant = execution.options.tenant();
    if (table.equals(RouterTables.COSTS.name())) {
      return cores.shareOf(execution.query.tenant()).join(peers.all(log, tenant, timeline));
    }
    return table.equals(RouterTables.QUERIES.name())
        ? QueriesTable.rows(log, tenant)
        : SystemTables.rows(
            table, timeline.through(execution.viewsFor(timeline)), execution.query.tenant());
  }

  /** Hears of each part of a compound query. */
  private void reading(PlannedQuery part, Execution execution) {
    RouterTables.requireComplete(part, false, log, execution.options.tenant());
    if (execution.entry != null && part.source() instanceof Source.Table table) {
      execution.entry.reads(table.table());
      execution.entry.caller.onScan().accept(part);
    }
  }

  private static TimelineTables schemasOf(Timeline timeline, Execution execution) {
    return new TimelineTables(
        timeline,
        table -> SystemTables.columns(table, execution.query.tenant()),
        execution.viewsFor(timeline));
  }

  /** Every scan of a table that a query makes is made here. */
  static TableScan scanOf(PlannedQuery plan) {
    return new TableScan(
        ((Source.Table) plan.source()).table(),
        Regrouping.of(plan).stages().getFirst(),
        plan.params());
  }

  /** {@code today} is set before a query that reads the past is planned. */
  private record Execution(
      Lexed query,
      QueryOptions options,
      long startNanos,
      long deadlineNanos,
      QueryLog.@Nullable Entry entry,
      @Nullable Timeline today) {
    static Execution of(Lexed query, QueryOptions options) {
      return of(query, options, null);
    }

    static Execution of(Lexed query, QueryOptions options, QueryLog.@Nullable Entry entry) {
      long now = Clock.SYSTEM.nanos();
      Execution plain =
          new Execution(query, options, now, now + options.timeout().toNanos(), entry, null);
      return new Execution(
          query.within(plain.limits()), options, now, plain.deadlineNanos, entry, null);
    }

    boolean readsThePast() {
      return options.readsThePast() || !query.snapshots.isEmpty();
    }

    Execution knowing(Timeline present) {
      Tenant tenant = query.tenant();
      Lexed checked =
          tenant == null
              ? query
              : Lexed.of(query.query, SnapshotFilters.checked(tenant, present))
                  .within(query.limits());
      return new Execution(
          checked, options.withTimeout(left()), startNanos, deadlineNanos, entry, present);
    }

    /** The past is read through today's views, so that none shows what has since been hidden. */
    Index<String, View> viewsFor(Timeline read) {
      return (options.readsThePast() ? Objects.requireNonNull(today) : read).views();
    }

    void reads(ViewsRead views) {
      if (entry != null) {
        entry.reads(views);
      }
    }

    CompletableFuture<Answer> asking(Supplier<CompletableFuture<Answer>> scan) {
      return entry == null ? scan.get() : entry.asking(scan);
    }

    Duration left() {
      return Duration.ofNanos(Math.max(1, deadlineNanos - Clock.SYSTEM.nanos()));
    }

    /** With a timeout of what is left. */
    Execution afterWaiting() {
      return new Execution(
          query, options.withTimeout(left()), startNanos, deadlineNanos, entry, today);
    }

    Execution widened() {
      return new Execution(query.widened(), options, startNanos, deadlineNanos, entry, today);
    }

    Limits limits() {
      return QueryLimits.of(
          Clock.SYSTEM,
          left(),
          MAX_STAGE_BYTES,
          options.memory(),
          options.cancellation()::isDone,
          options.fastPaths());
    }
  }

  /**
   * The runner chooses the snapshot, in which the table may have other columns than planned for.
   */
  private final class TableQuery {
    private final Execution execution;
    private final long sentNanos = Clock.SYSTEM.nanos();
    private volatile PlannedQuery plan;
    private volatile Timeline read = Timeline.EMPTY;

    TableQuery(Execution execution, PlannedQuery plan) {
      this.execution = execution;
      this.plan = plan;
    }

    /** The snapshot's own plan may have several parts, if a view has been replaced. */
    CompletableFuture<SqlResult> run() {
      return scan()
          .exceptionallyCompose(failure ->
              plan.source() instanceof Source.Table
                  ? CompletableFuture.failedFuture(failure)
                  : runCompound(execution.afterWaiting()));
    }

    private CompletableFuture<SqlResult> scan() {
      execution.reads(plan.views());
      if (execution.entry != null) {
        String table = ((Source.Table) plan.source()).name();
        execution.entry.reads(table);
        execution.entry.caller.onTable().accept(table);
        execution.entry.caller.onScan().accept(plan);
      }
      CompletableFuture<Answer> answer =
          execution.asking(() -> runner.run(execution.options, this::scanAt));
      return plan.stages().size() == 1 && !plan.explain()
          ? answer.thenApply(this::finish)
          : answer
              .exceptionallyCompose(this::failed)
              .thenApplyAsync(this::finish, cores.poolOf(execution.query.tenant()));
    }

    private CompletableFuture<Answer> failed(Throwable failure) {
      return CompletableFuture.failedFuture(plan.failureOfFirst(VarveException.of(failure)));
    }

    private TableScan scanAt(Timeline timeline) {
      read = timeline;
      Schemas schemas = schemasOf(timeline, execution);
      if (!plan.fits(schemas)) {
        plan = planner.plan(execution.query, schemas);
        execution.reads(plan.views());
        if (!(plan.source() instanceof Source.Table)) {
          throw new VarveException(ErrorCode.CONFLICT, "The query is no longer one scan");
        }
      }
      return scanOf(plan);
    }

    private SqlResult finish(Answer answer) {
      long answeredNanos = plan.explain() ? Clock.SYSTEM.nanos() : 0;
      RowBatch rows = LocalStages.run(Regrouping.of(plan), 1, answer.rows(), execution.limits());
      SqlResult result =
          new SqlResult(
              plan.columns(),
              plan.stages(),
              rows,
              answer.commit(),
              answer.stale(),
              answer.partial(),
              answer.age(),
              SqlResult.rowsRead(answer),
              answer.stats().fetched());
      if (!plan.explain()) {
        return result;
      }
      TableSchema table = read.requireTable(plan.source().toString()).schema();
      return Explanation.of(
          operatorsOf(execution, read),
          plan,
          result,
          List.of(new Explanation.Part(plan, table, answer, sentNanos, answeredNanos)),
          execution.query,
          execution.startNanos);
    }
  }
}
