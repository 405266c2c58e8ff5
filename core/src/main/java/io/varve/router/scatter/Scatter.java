package io.varve.router.scatter;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.micrometer.core.instrument.MeterRegistry;
import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.Loop;
import io.varve.base.Mappers;
import io.varve.base.Suspects;
import io.varve.base.VarveException;
import io.varve.cluster.api.QueryLimits;
import io.varve.cluster.api.ScanRequest;
import io.varve.cluster.api.SuspectApi;
import io.varve.cluster.api.Timeouts;
import io.varve.cluster.metadata.Metadata;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.function.Functions;
import io.varve.query.plan.Select;
import io.varve.router.freshness.Age;
import io.varve.router.freshness.Ages;
import io.varve.router.freshness.Demand;
import io.varve.router.freshness.Served;
import io.varve.rpc.Empty;
import io.varve.rpc.Rpc;
import io.varve.rpc.RpcServer;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Plans each query on one snapshot, and runs it on stores. */
public final class Scatter implements QueryRunner {
  private static final long MERGE_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private static final int MAX_SUSPECTS = 65_536;

  private record Prepared(
      TableSchema schema, CompiledSelect compiled, byte[] encoded, int shape, KeyParams keys) {}

  private final Loop loop;
  private final TimelineFeed feed;
  private final Metadata metadata;
  private final Snapshots snapshots;
  private final NamedSnapshots named;
  private final LockInputs lockInputs;
  private final ScatterContext context;
  private final SharedAnswers shared;
  private final LostShards lostShards;
  private final Ages ages;
  private final AtomicLong nextId;
  private final AskedSlots askedSlots = new AskedSlots();
  private final Cache<Select, Prepared> prepared =
      Caffeine.newBuilder()
          .weakKeys()
          .maximumWeight(CompiledSelect.MAX_CACHED_BYTES)
          .<Select, Prepared>weigher((_, stage) -> CompiledSelect.weigh(stage.encoded.length))
          .executor(Runnable::run)
          .build();

  /** {@code mergers} merge the replies of a query that needs several stores. */
  public Scatter(
      Loop loop,
      Rpc rpc,
      @Nullable String zone,
      TimelineFeed feed,
      Metadata metadata,
      Executor mergers,
      RandomGenerator random,
      MeterRegistry metrics) {
    this.loop = loop;
    this.feed = feed;
    this.metadata = metadata;
    named = new NamedSnapshots(metadata, mergers);
    lockInputs = new LockInputs(metadata, mergers);
    // It must hear of a stream before any snapshot with that stream is served.
    ages = new Ages(loop, rpc, feed, this::served);
    snapshots = new Snapshots(loop, rpc, zone, feed, metadata::latestCommit);
    shared = new SharedAnswers(metrics);
    lostShards = new LostShards(loop, snapshots);

    nextId = new AtomicLong(random.nextLong());
    context =
        new ScatterContext(
            loop,
            snapshots,
            new Brake(snapshots.stores(), metrics),
            mergers,
            Collections.newSetFromMap(
                Caffeine.newBuilder()
                    .maximumSize(MAX_SUSPECTS)
                    .expireAfterWrite(Suspects.BLAMED_FOR)
                    .executor(Runnable::run)
                    .<SuspectApi.SuspectScan, Boolean>build()
                    .asMap()));
  }

  /** Lets stores say which scans take much of their memory. See {@link Casualties}. */
  public void hearSuspicions(RpcServer server) {
    server.serve(
        SuspectApi.SUSPECT_SCAN,
        scan -> {
          context.suspects().add(scan);
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
  }

  /** From here on it {@link LostStores turns to} the nodes whose sessions have ended. */
  public void fallBackOn(Supplier<CompletableFuture<List<Node>>> gone) {
    new LostStores(loop, feed, snapshots.stores(), gone).lookLater();
  }

  @Override
  public CompletableFuture<Answer> run(
      QueryOptions options, Function<Timeline, TableScan> planner) {
    long deadline = loop.nanos() + options.timeout().toNanos();
    return first(options).thenCompose(first -> run(first, options, planner, deadline));
  }

  private CompletableFuture<Answer> run(
      Snapshot first, QueryOptions options, Function<Timeline, TableScan> planner, long deadline) {
    Supplier<ChosenSnapshot> latest = () -> choose(first, options, deadline);
    Function<ChosenSnapshot, ScanPlan> plans =
        chosen -> plan(chosen, options, options.live(), planner, deadline);
    return whenYoungEnough(
        plans.apply(latest.get()),
        options,
        plan -> runUntilWhole(plan, options, latest, plans),
        wait -> wait.thenCompose(_ -> run(first, options, planner, deadline)));
  }

  /** Runs a plan, or gives {@code later} a wait after which another has a younger answer. */
  private CompletableFuture<Answer> whenYoungEnough(
      ScanPlan plan,
      QueryOptions options,
      Function<ScanPlan, CompletableFuture<Answer>> now,
      Function<CompletableFuture<Void>, CompletableFuture<Answer>> later) {
    if (options.settled() != null) {
      return now.apply(plan); // No wait makes a held commit younger. Its holder judges the age.
    }
    if (!plan.snapshot().olderMarks().applyTo(plan.table())
        && ages.worthWaiting(plan.chosen().served(), plan.table(), plan.demand(), plan.age())) {
      return later.apply(
          unlessCancelled(ages.await(plan.table(), plan.demand(), Duration.ZERO), options));
    }
    CompletableFuture<Answer> answer = now.apply(plan);
    // Stores may yet lack live rows, and a repeat may read a commit at which a stream starts again.
    return answer.thenCompose(found -> {
      if (!plan.demand().accepts(found.age())) {
        return later.apply(
            unlessCancelled(ages.await(plan.table(), plan.demand(), Timeouts.PAUSE), options));
      }
      return found.lagging() && !found.partial() && !found.age().known() && plan.age().known()
          ? later.apply(CompletableFuture.completedFuture(null))
          : answer;
    });
  }

  /**
   * Runs a query once more if that may spare it a mark. If that fails, the marked answer stands.
   */
  private CompletableFuture<Answer> runUntilWhole(
      ScanPlan plan,
      QueryOptions options,
      Supplier<ChosenSnapshot> latest,
      Function<ChosenSnapshot, ScanPlan> planner) {
    return start(plan, options, latest, planner)
        .thenCompose(answer -> {
          CompletableFuture<Answer> first = CompletableFuture.completedFuture(answer);
          if (!answer.partial()) {
            return first;
          }
          return unlessCancelled(
              first
                  .thenCompose(_ -> lostShards.awaitReturn(planner.apply(latest.get())))
                  .thenCompose(closed ->
                      closed ? start(planner.apply(latest.get()), options, latest, planner) : first)
                  .exceptionally(_ -> answer),
              options);
        });
  }

  @Override
  public CompletableFuture<PinnedSnapshot> pin(QueryOptions options) {
    long deadline = loop.nanos() + options.timeout().toNanos();
    return first(options).thenCompose(first -> pin(first, options, deadline));
  }

  private CompletableFuture<PinnedSnapshot> pin(
      Snapshot first, QueryOptions options, long deadline) {
    ChosenSnapshot chosen = choose(first, options, deadline);
    Demand demand = demandOf(options, false, deadline);
    Age age = chosen.served().ageAt(demand.askedAtNanos());
    return demand.accepts(age) || options.settled() != null
        ? CompletableFuture.completedFuture(new Pinned(chosen, age, options, deadline))
        : unlessCancelled(ages.await(null, demand, Duration.ZERO), options)
            .thenCompose(_ -> pin(first, options, deadline));
  }

  /** Holds one query's snapshot. */
  private final class Pinned implements PinnedSnapshot {
    private final ChosenSnapshot chosen;
    private final Age age;
    private final QueryOptions options;
    private final long deadline;
    private final Runnable release;
    private volatile @Nullable CompletableFuture<Void> outdated;

    Pinned(ChosenSnapshot chosen, Age age, QueryOptions options, long deadline) {
      this.chosen = chosen;
      this.age = age;
      this.options = options;
      this.deadline = deadline;
      release =
          options.readsThePast() ? () -> {} : context.stores().pin(chosen.snapshot().commit());
    }

    @Override
    public Timeline timeline() {
      return chosen.snapshot().timeline();
    }

    @Override
    public boolean stale() {
      return chosen.stale();
    }

    @Override
    public Age age() {
      return age;
    }

    @Override
    public CompletableFuture<Answer> run(TableScan scan, boolean live) {
      Function<ChosenSnapshot, ScanPlan> plans =
          _ -> plan(chosen, options, live && options.live(), _ -> scan, deadline);
      return CompletableFuture.completedFuture(chosen)
          .thenCompose(_ ->
              whenYoungEnough(
                  plans.apply(chosen),
                  options,
                  plan -> start(plan, options, () -> chosen, plans),
                  this::giveUpFor));
    }

    private CompletableFuture<Answer> giveUpFor(CompletableFuture<Void> wait) {
      outdated = wait;
      return CompletableFuture.failedFuture(
          new VarveException(ErrorCode.UNAVAILABLE, "The query's snapshot is too old."));
    }

    @Override
    public @Nullable CompletableFuture<PinnedSnapshot> successor() {
      CompletableFuture<Void> wait = outdated;
      return wait == null ? null : wait.thenCompose(_ -> pin(chosen.snapshot(), options, deadline));
    }

    @Override
    public void close() {
      release.run();
    }
  }

  /** The oldest snapshot that will do. */
  private CompletableFuture<Snapshot> first(QueryOptions options) {
    if (options.readsThePast()) {
      CompletableFuture<Snapshot> input = past(options);
      loop.schedule(options.timeout(), () -> input.completeExceptionally(timedOut(options)));
      return unlessCancelled(input, options);
    }
    return present(options);
  }

  @Override
  public CompletableFuture<Timeline> served(QueryOptions options) {
    return present(options).thenApply(Snapshot::timeline);
  }

  private CompletableFuture<Snapshot> present(QueryOptions options) {
    boolean unstarted = snapshots.serving() == null;
    Duration wait =
        unstarted && options.timeout().compareTo(Timeouts.PATIENCE) > 0
            ? Timeouts.PATIENCE
            : options.timeout();
    return unlessCancelled(snapshots.await(options.minCommit(), wait), options);
  }

  /** The answer names that commit, and no later one from here may name a lower. */
  private CompletableFuture<Snapshot> past(QueryOptions options) {
    String name = options.snapshot();
    if (name != null) {
      return named
          .get(name)
          .thenCompose(
              past -> snapshots.await(past.commit(), options.timeout()).thenApply(_ -> past));
    }
    long replace = Objects.requireNonNull(options.replace());
    // Any request on a lock keeps it alive.
    var _ = metadata.submit(new Command.RenewReplace(replace));
    return metadata
        .latest(feed)
        .thenCompose(now -> lockInputs.get(replace, now))
        .thenCompose(past -> snapshots.await(replace, options.timeout()).thenApply(_ -> past));
  }

  @Override
  public CompletableFuture<Timeline> named(String snapshot) {
    return named.get(snapshot).thenApply(Snapshot::timeline);
  }

  @Override
  public CompletableFuture<Timeline> locked(QueryOptions options) {
    return past(options).thenApply(Snapshot::timeline);
  }

  @Override
  public @Nullable Timeline serving() {
    Snapshot snapshot = snapshots.serving();
    return snapshot == null ? null : snapshot.timeline();
  }

  /** Whether it has a timeline, and is not cut off from the whole cluster. */
  public boolean ready() {
    return snapshots.serving() != null && !snapshots.freshness().cutOff();
  }

  @Override
  public boolean stale() {
    return snapshots.freshness().staleFor(loop.nanos());
  }

  @Override
  public Age age() {
    long now = loop.nanos();
    Served served = served();
    return served == null ? Age.UNKNOWN : served.ageAt(now);
  }

  private @Nullable Served served() {
    return snapshots.served();
  }

  @Override
  public CompletableFuture<Void> observe(long commit) {
    return snapshots.await(commit, Timeouts.STALE_AFTER).handle((_, _) -> null);
  }

  @Override
  public CompletableFuture<Void> awaitVisible(long commit) {
    return snapshots
        .await(commit, Timeouts.PATIENCE)
        .handle((_, _) -> {
          Timeline serving = serving();
          if (serving == null || serving.commit() < commit) {
            throw new VarveException(
                ErrorCode.UNAVAILABLE,
                "That was committed as commit %d, but this router's queries cannot see it yet. It may be cut off from the rest of the cluster."
                    .formatted(commit));
          }
          return null;
        });
  }

  private static <T> CompletableFuture<T> unlessCancelled(
      CompletableFuture<T> awaited, QueryOptions options) {
    if (!awaited.isDone()) {
      var _ =
          options
              .cancellation()
              .thenRun(() -> awaited.completeExceptionally(RunningQuery.cancelled()));
    }
    return awaited;
  }

  private static VarveException timedOut(QueryOptions options) {
    return new VarveException(
        ErrorCode.TIMEOUT, "The query ran past its " + options.timeout().toMillis() + " ms.");
  }

  /** A replace's input, with its own table cut down to the locked interval. */
  private CompletableFuture<Answer> start(
      ScanPlan plan,
      QueryOptions options,
      Supplier<ChosenSnapshot> latest,
      Function<ChosenSnapshot, ScanPlan> planner) {
    CompletableFuture<?> cancellation = options.cancellation();
    Limits limits =
        QueryLimits.of(
            loop,
            options.timeout(),
            MERGE_BYTES,
            options.memory(),
            cancellation::isDone,
            options.fastPaths());
    RunningQuery query = new RunningQuery(context, latest, planner, limits, options.readsThePast());

    return options.readsThePast()
        ? query.start(plan, cancellation)
        : shared.get(plan, cancellation, () -> query.start(plan, cancellation));
  }

  private ChosenSnapshot choose(Snapshot first, QueryOptions options, long deadline) {
    HeldCommit.Choice settled = options.settled();
    if (settled != null) {
      return settled.chosen();
    }
    long askedAt = deadline - options.timeout().toNanos();
    // Asked before the snapshot is taken, which can then only be newer.
    boolean stale = snapshots.freshness().staleFor(askedAt);
    long currentAt = snapshots.freshness().confirmedAtNanos();
    Snapshot latest = snapshots.serving();
    if (latest == null || options.readsThePast()) {
      return new ChosenSnapshot(first, false, Served.NEVER);
    }
    var chosen = new ChosenSnapshot(latest, stale, currentAt);
    if (options.held() != null) {
      options.held().note(chosen, askedAt, context.stores()::pin);
    }
    return chosen;
  }

  /** A query keeps a quarter of its time for running. */
  private static Demand demandOf(QueryOptions options, boolean live, long deadline) {
    long timeout = options.timeout().toNanos();
    return new Demand(
        deadline - timeout, deadline - timeout / 4, live, options.maxAge(), options.tenant());
  }

  private ScanPlan plan(
      ChosenSnapshot chosen,
      QueryOptions options,
      boolean live,
      Function<Timeline, TableScan> planner,
      long deadline) {
    long millisLeft = Duration.ofNanos(deadline - loop.nanos()).toMillis() + 1;
    if (millisLeft <= 0) {
      throw timedOut(options);
    }
    if (snapshots.freshness().cutOff()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "This router hears neither the stores nor metadata. Try another.");
    }
    Snapshot snapshot = chosen.snapshot();
    TableScan scan = planner.apply(snapshot.timeline());
    TableView table = snapshot.timeline().requireTable(scan.table());
    Prepared select = prepare(scan.select(), table.schema());
    Interval range = select.compiled.timeRange(scan.params());
    snapshot.requireCovers(table, range);
    int shape = Flow.shapeOf(select.shape, range, loop.wallMillis());
    ScanRequest.Query query =
        new ScanRequest.Query(
            nextId.incrementAndGet(),
            table.id(),
            snapshot.commit(),
            select.encoded,
            scan.params(),
            live && !options.readsThePast(),
            options.fastPaths(),
            millisLeft,
            options.tenant(),
            shape,
            select.keys.hash(scan.params(), shape),
            List.of());
    long slots = askedSlots.of(table, select.compiled, query, range);
    Demand demand = demandOf(options, query.live(), deadline);
    Age age =
        snapshot.olderMarks().applyTo(table)
            ? snapshot.olderMarks().of(table, demand, snapshots.freshness().missedLeaderAtNanos())
            : ages.of(chosen.served(), options.readsThePast() ? null : table, demand);
    return new ScanPlan(
        chosen,
        table,
        select.compiled,
        query,
        Flow.of(query),
        range,
        // When no row can match, any one store gives the empty answer its shape.
        slots == 0 ? Slots.only(0) : slots,
        deadline,
        demand,
        age);
  }

  private Prepared prepare(Select select, TableSchema schema) {
    Prepared known = prepared.getIfPresent(select);
    if (known == null || !known.schema.equals(schema)) {
      CompiledSelect compiled = CompiledSelect.compile(select, schema.types(), Functions.LIBRARY);
      byte[] encoded = Mappers.BINARY.writeValueAsBytes(select);
      KeyParams keys = KeyParams.of(select.filter(), schema.keyColumn());
      known = new Prepared(schema, compiled, encoded, Arrays.hashCode(encoded), keys);
      prepared.put(select, known);
    }
    return known;
  }
}
