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
import io.varve.rpc.Empty;
import io.varve.rpc.Rpc;
import io.varve.rpc.RpcServer;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.timeline.Node;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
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
  private final ScatterContext context;
  private final SharedAnswers shared;
  private final LostShards lostShards;
  private final AskedLags askedLags;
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
    snapshots = new Snapshots(loop, rpc, zone, feed, metadata::latestCommit);
    shared = new SharedAnswers(metrics);
    lostShards = new LostShards(loop, snapshots);
    askedLags = new AskedLags(loop, rpc, feed);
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

  /** See {@link AskedLags}. */
  public void askWritersForLagsUntil(BooleanSupplier finalized) {
    loop.execute(() -> askedLags.askUntil(finalized));
  }

  /** From here on it {@link LostStores turns to} the nodes whose sessions have ended. */
  public void fallBackOn(Supplier<CompletableFuture<List<Node>>> gone) {
    new LostStores(loop, feed, snapshots.stores(), gone).lookLater();
  }

  @Override
  public CompletableFuture<Answer> run(
      QueryOptions options, Function<Timeline, TableScan> planner) {
    long deadline = loop.nanos() + options.timeout().toNanos();
    return first(options)
        .thenCompose(first ->
            runUntilWhole(
                options,
                () -> choose(first, options, deadline),
                chosen -> plan(chosen, options, options.live(), planner, deadline)));
  }

  /**
   * Runs a query once more if that may spare it a mark. If that fails, the marked answer stands.
   */
  private CompletableFuture<Answer> runUntilWhole(
      QueryOptions options,
      Supplier<ChosenSnapshot> latest,
      Function<ChosenSnapshot, ScanPlan> planner) {
    return start(options, latest, planner)
        .thenCompose(answer -> {
          CompletableFuture<Answer> first = CompletableFuture.completedFuture(answer);
          if (!answer.partial()) {
            return first;
          }
          return unlessCancelled(
              first
                  .thenCompose(_ -> lostShards.awaitReturn(planner.apply(latest.get())))
                  .thenCompose(closed -> closed ? start(options, latest, planner) : first)
                  .exceptionally(_ -> answer),
              options);
        });
  }

  @Override
  public CompletableFuture<PinnedSnapshot> pin(QueryOptions options) {
    long deadline = loop.nanos() + options.timeout().toNanos();
    return first(options)
        .thenApply(first -> pin(choose(first, options, deadline), options, deadline));
  }

  private PinnedSnapshot pin(ChosenSnapshot chosen, QueryOptions options, long deadline) {
    return new Pinned(
        chosen,
        (scan, live) ->
            start(
                options,
                () -> chosen,
                _ -> plan(chosen, options, live && options.live(), _ -> scan, deadline)),
        options.readsThePast() ? () -> {} : context.stores().pin(chosen.snapshot().commit()));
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
    // Any request on a lock keeps it alive. If it has ended, the input says so.
    var _ = metadata.submit(new Command.RenewReplace(replace));
    return metadata
        .input(replace)
        .thenCompose(pinned ->
            snapshots
                .await(replace, options.timeout())
                .thenApplyAsync(now -> hiddenBy(pinned, now.timeline()), context.mergers()));
  }

  @Override
  public CompletableFuture<Timeline> named(String snapshot) {
    return named.get(snapshot).thenApply(Snapshot::timeline);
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
  private static Snapshot hiddenBy(Timeline input, Timeline now) {
    ReplaceLock lock = now.lock(input.commit());
    if (lock == null) {
      throw new VarveException(
          ErrorCode.NOT_FOUND, "Replace " + input.commit() + " is not running");
    }
    List<TableView> tables =
        input.tables().stream()
            .map(table ->
                table.name().equals(lock.table()) ? table.restrictedTo(lock.interval()) : table)
            .toList();
    return Snapshot.EMPTY.advancedTo(Timeline.ofTables(input.commit(), input.nextOrigin(), tables));
  }

  private CompletableFuture<Answer> start(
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
    ScanPlan plan;
    try {
      plan = planner.apply(latest.get());
    } catch (RuntimeException failure) {
      return CompletableFuture.failedFuture(failure);
    }
    return options.readsThePast()
        ? query.start(plan, cancellation)
        : shared.get(plan, cancellation, () -> query.start(plan, cancellation));
  }

  private ChosenSnapshot choose(Snapshot first, QueryOptions options, long deadline) {
    long askedAt = deadline - options.timeout().toNanos();
    // Asked before the snapshot is taken, which can then only be newer.
    boolean stale = snapshots.freshness().staleFor(askedAt);
    Snapshot latest = snapshots.serving();
    return latest == null || options.readsThePast()
        ? new ChosenSnapshot(first, false, false, Set.of(), askedAt)
        : new ChosenSnapshot(
            latest,
            stale,
            snapshots.freshness().missedLeaderShortlyBefore(askedAt),
            askedLags.tables(),
            askedAt);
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
            select.keys.hash(scan.params(), select.shape));
    Interval range = select.compiled.timeRange(scan.params());
    long slots = askedSlots.of(table, select.compiled, query, range);
    return new ScanPlan(
        chosen,
        table,
        select.compiled,
        query,
        Flow.of(query, select.shape),
        range,
        // When no row can match, any one store gives the empty answer its shape.
        slots == 0 ? Slots.only(0) : slots,
        deadline);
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
