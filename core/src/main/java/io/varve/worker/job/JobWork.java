package io.varve.worker.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.Suspects;
import io.varve.base.VarveException;
import io.varve.cluster.ErasedRows;
import io.varve.cluster.FileCheck;
import io.varve.cluster.RetentionGuard;
import io.varve.cluster.SnapshotTables;
import io.varve.cluster.api.BackfillRequest;
import io.varve.cluster.api.ExportRequest;
import io.varve.cluster.api.JobNames;
import io.varve.cluster.api.JobRequest;
import io.varve.cluster.api.WorkerApi;
import io.varve.input.Provenance;
import io.varve.input.TimeWindow;
import io.varve.objects.Lake;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.run.ReplacePlan;
import io.varve.schema.TableSchema;
import io.varve.segment.Division;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Bucket;
import io.varve.timeline.Carry;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.JobSpec;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.Width;
import io.varve.worker.env.Grouping;
import io.varve.worker.env.Run;
import io.varve.worker.env.Team;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.lake.ExportFolder;
import io.varve.worker.lake.FileReader;
import io.varve.worker.rewrite.InputSplit;
import io.varve.worker.rewrite.Packer;
import io.varve.worker.rewrite.Passes;
import io.varve.worker.rewrite.Rewriter;
import io.varve.worker.rewrite.RowWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one worker does under a job's lock, whether it holds that lock or helps its holder. */
final class JobWork {
  private final WorkerContext context;
  private final Lake lake;
  private final Team team;
  private final Suspects.Work watched;
  private final long lock;

  /** With the names that its request has for its tables, as in all that it reads. */
  private final JobSpec spec;

  private final JobSpec present;
  private final CompletableFuture<SnapshotTables> read;
  private final CompletableFuture<Timeline> pinned;
  private @Nullable CompletableFuture<JobSource> source;
  private @Nullable CompletableFuture<FileReader> files;
  private @Nullable CompletableFuture<ExportQuery> export;

  /** Ends once no piece of another worker's export is being written. */
  private CompletableFuture<Void> drafting = CompletableFuture.allOf();

  private final RetentionGuard retention = new RetentionGuard();
  private volatile boolean cancelled;
  private volatile boolean ranParts;
  private volatile boolean leavesTombstones;
  private volatile boolean acceptsLoss;
  private volatile List<Integer> restated = List.of();
  private volatile long statement;

  /** {@code watched} counts what the context's threads for jobs allocate. */
  JobWork(
      WorkerContext context, Lake lake, Team team, JobSpec spec, long lock, Suspects.Work watched) {
    this.watched = watched;
    this.lake = lake;
    this.lock = lock;
    this.team = team;
    this.context = context;
    this.present = spec;
    this.spec = spec.asSubmitted();
    read =
        context
            .metadata()
            .input(lock)
            .thenCompose(own ->
                SnapshotTables.load(
                    context.metadata(), spec.asSubmitted(own), spec.snapshotsRead()));
    pinned = read.thenApply(SnapshotTables::all);
  }

  WorkerContext context() {
    return context;
  }

  /** Once this worker has no more to do for the lock. */
  void release() {
    watched.close();
  }

  /** An export's folder, without the planning of its query. */
  CompletableFuture<ExportFolder> exportFolder() {
    return context
        .fetches()
        .supply(() -> folderOf(Mappers.JSON.readValue(requestText(), ExportRequest.class)));
  }

  private ExportFolder folderOf(ExportRequest request) {
    return new ExportFolder(lake, request, lock, context.session().id());
  }

  /** For a compaction or a REPLACE. Call it on the loop. */
  CompletableFuture<JobSource> source() {
    if (source == null) {
      source =
          spec.compaction()
              ? pinned.thenApplyAsync(this::compaction, context.jobs().executor())
              : planned(this::sourceOf);
    }
    return source;
  }

  /** For a backfill or a load. Call it on the loop. */
  CompletableFuture<FileReader> files() {
    if (files == null) {
      files = pinned.thenApplyAsync(this::fileReader, context.jobs().executor());
    }
    return files;
  }

  private FileReader fileReader(Timeline tables) {
    BackfillRequest request = Mappers.JSON.readValue(requestText(), BackfillRequest.class);
    TableView table = tables.requireTable(spec.table());
    TableSchema schema = table.schema();
    TimeWindow window =
        spec.kind() == JobSpec.Kind.LOAD
            ? TimeWindow.retained(schema, request.millis()).upToMaxFuture(schema, request.millis())
            : TimeWindow.replacing(spec.interval());
    return new FileReader(context, lake, request, table, window, this::checkLock);
  }

  /** For an export. Call it on the loop. */
  CompletableFuture<ExportQuery> export() {
    if (export == null) {
      export =
          pinned.thenComposeAsync(
              tables -> {
                ExportRequest request = Mappers.JSON.readValue(requestText(), ExportRequest.class);
                ExportFolder folder = folderOf(request);
                var runner =
                    new JobScans(
                        context,
                        tables,
                        () -> cancelled,
                        part -> {
                          checkPart(part);
                          ranParts = true;
                        });
                CompletableFuture<?> guarded =
                    request.guarded()
                        ? retention.learn(this::retainedFrom, sources(), read.resultNow())
                        : CompletableFuture.allOf();
                return guarded.thenComposeAsync(
                    _ ->
                        ExportQuery.plan(
                            request,
                            folder,
                            Provenance.markOf(sources()),
                            runner,
                            read.resultNow(),
                            retention),
                    context.jobs().executor());
              },
              context.jobs().executor());
    }
    return export;
  }

  /** Runs queries on the rows that the job will hide, which are those of any lock that it fills. */
  CompletableFuture<JobScans> hidden() {
    return (spec.replace() == 0
            ? pinned
            : context.metadata().input(spec.replace()).thenApply(present::asSubmitted))
        .thenApply(this::runnerOn);
  }

  private JobScans runnerOn(Timeline tables) {
    return new JobScans(context, tables, () -> cancelled, _ -> {});
  }

  /** See {@link Carry#isNeededBy}. An erasure may have taken an export's table. */
  CompletableFuture<Boolean> needsCarry() {
    return pinned.thenApply(tables -> {
      TableView table = tables.table(spec.table());
      return table != null && Carry.isNeededBy(spec, table.schema());
    });
  }

  /** Whether the request of a backfill has asked for that. Call it on the loop. */
  CompletableFuture<Boolean> keepsUnmatched() {
    return spec.kind() == JobSpec.Kind.BACKFILL
        ? files().thenApply(reader -> reader.request().keepsUnmatched())
        : CompletableFuture.completedFuture(false);
  }

  CompletableFuture<Long> tableId() {
    return pinned.thenApply(tables -> tables.requireTable(spec.table()).id());
  }

  long lock() {
    return lock;
  }

  private Function<Packer, RowWriter> writers(TableView target) {
    return packer ->
        new SiftingWriter(target, spec.interval(), context.capacity().heldBytes(), packer);
  }

  /** For the commit: the columns that its statement gives other values, or null if it has none. */
  @Nullable List<Integer> restated() {
    return restated.isEmpty() ? null : restated;
  }

  /** For the commit: the digest of its statement, or 0 if it has none. */
  long statement() {
    return statement;
  }

  /** Whether it is an erasure whose statement came with that. Call it once that is planned. */
  boolean acceptsLoss() {
    return acceptsLoss;
  }

  private JobSource sourceOf(ReplacePlan plan, JobScans scans) {
    Timeline tables = scans.tables();
    ReplacePlan.Rows rows = plan.resolveRows(scans.schemas(), scans);
    PlannedQuery query = rows.query();
    read.resultNow().check(query);
    retention.checkLast(query, tables.requireTable(spec.table()), spec.interval());
    TableView table = tables.requireTable(spec.table());
    TableView target =
        plan.makesRowsAnew() ? table : ErasedRows.trustingItsRows(table, plan.restated());
    JobSource main =
        query.source() instanceof Source.Joined
            ? new JoinedSource(context, scans.flows(), query, table.schema(), writers(target))
            : PartitionedSource.keysOf(query).isEmpty()
                ? new SqlSource(context, tables, target, spec.interval(), query, () -> cancelled)
                : new PartitionedSource(context, tables, writers(target), query, () -> cancelled);
    RowBatch more = rows.more();
    return more == null ? main : new ExtendedSource(context, main, more, writers(target));
  }

  /**
   * Whether another worker would make the same {@link #source} or {@link #export}. It would run
   * subqueries again, and a sketch, a sum of doubles or a limit without an order may then give
   * something else.
   */
  boolean isRepeatable() {
    return !ranParts;
  }

  /** For a DELETE or an UPDATE. */
  CompletableFuture<SegmentEditor> editor(OldCarries carries) {
    return planned((plan, scans) ->
        new SegmentEditor(
            context,
            scans.tables().requireTable(spec.table()),
            plan.resolveEdit(scans.schemas(), scans),
            carries,
            leavesTombstones,
            () -> cancelled));
  }

  /** Stops the work soon. It is for a lock that has ended, so nothing could be committed anyway. */
  void cancel() {
    cancelled = true;
  }

  /** The folder of the export that it has helped with, once it writes no more there. */
  Optional<CompletableFuture<ExportFolder>> folderWhenQuiet() {
    return Optional.ofNullable(export)
        .map(planned -> planned.thenCombine(drafting, (query, _) -> query.folder()));
  }

  void checkLock() {
    if (cancelled) {
      throw new VarveException(ErrorCode.CANCELLED, "The job's lock has ended");
    }
  }

  /** Uploads a piece's output, and leaves the staging to the lock's holder. */
  CompletableFuture<WorkerApi.Uploaded> help(WorkerApi.Split piece) {
    Set<Long> origins = Set.copyOf(piece.origins());
    if (spec.kind() == JobSpec.Kind.EXPORT) {
      CompletableFuture<List<WorkerApi.ExportedFile>> writing =
          export()
              .thenCompose(query ->
                  query.write(
                      query.input().stream()
                          .filter(entry -> origins.contains(entry.origin()))
                          .toList()));
      drafting = CompletableFuture.allOf(drafting, writing).exceptionally(_ -> null);
      return writing.thenApply(written -> new WorkerApi.Uploaded(List.of(), List.of(), written));
    }
    if (piece.digests()) {
      return files()
          .thenCompose(reader -> reader.digest(piece.files()))
          .thenApply(digests -> new WorkerApi.Uploaded(List.of(), List.of(), List.of(), digests));
    }
    List<StoredSegment> output = new ArrayList<>();
    Rewriter.Sink sink =
        segments ->
            CompletableFuture.runAsync(
                () -> {
                  checkLock();
                  output.addAll(segments);
                },
                context.loop());
    if (!piece.files().isEmpty()) {
      return files()
          .thenCompose(reader -> reader.read(piece.files(), sink))
          .thenApply(findings -> new WorkerApi.Uploaded(output, findings, List.of()));
    }
    return source()
        .thenCompose(
            from -> rewrite(from, new InputSplit(bucketsOf(from, origins), piece.slots()), sink))
        .thenApply(_ -> new WorkerApi.Uploaded(output, List.of(), List.of()));
  }

  private static List<List<Entry>> bucketsOf(JobSource from, Set<Long> origins) {
    return from.input().stream()
        .map(bucket -> bucket.stream().filter(entry -> origins.contains(entry.origin())).toList())
        .filter(bucket -> !bucket.isEmpty())
        .toList();
  }

  CompletableFuture<?> rewrite(JobSource from, InputSplit piece, Rewriter.Sink sink) {
    checkLock();
    Map<Long, Integer> groups = groupsByBucket(from);
    return new Passes(context, context.jobs(), context.fetches(), from.keyColumn(), false)
        .run(
            piece,
            (pass, fetched, buffers) -> {
              checkLock();
              List<Rewriter.Input> buckets = new ArrayList<>();
              for (List<Entry> bucket : pass.buckets()) {
                int apart = groups.getOrDefault(Run.bucketOf(from.schema(), bucket), 1);
                buckets.add(
                    new Rewriter.Input(
                        bucket.stream().map(fetched::get).toList(),
                        new Division(pass.slots(), apart)));
              }
              return from.process(buckets, buffers, sink);
            });
  }

  /** A bucket is divided as merges would divide it, so a store fetches only its own part. */
  private Map<Long, Integer> groupsByBucket(JobSource from) {
    Width width = pinned.resultNow().requireTable(spec.table()).width();
    var grouping = new Grouping(from.schema(), width, context.capacity(), team);
    return from.input().stream()
        .collect(
            Collectors.toMap(
                bucket -> Run.bucketOf(from.schema(), bucket),
                bucket -> grouping.groupsFor(bucket, bucket),
                Math::max));
  }

  private JobSource compaction(Timeline tables) {
    TableView table = tables.requireTable(spec.table());
    return JobSource.Compaction.of(
        table, spec.interval(), Rewriter.merging(context, context.jobs(), table.schema()));
  }

  /** A compound plan waits for its parts, which need the pool's threads, so it leaves the pool. */
  private <T> CompletableFuture<T> planned(BiFunction<ReplacePlan, JobScans, T> use) {
    return pinned.thenComposeAsync(
        tables -> {
          JobRequest request = JobRequest.fromJson(requestText());
          ReplacePlan plan =
              JobNames.rebind(
                  request.names(),
                  spec.table(),
                  tables,
                  named -> SqlPlanner.planReplace(request.query(), named, QueryMemory.UNCOUNTED),
                  bound -> bound.rows().plan());
          statement = digestOf(request.query(), tables);
          acceptsLoss = request.acceptsLoss() && spec.mode() == JobSpec.Mode.FINAL;
          if (request.usesTombstones()) {
            leavesTombstones = spec.mode() == JobSpec.Mode.FINAL;
            restated =
                Stream.concat(
                        plan.makesRowsAnew() ? Stream.of(0) : Stream.of(), plan.restated().stream())
                    .toList();
          }
          var runner = new JobScans(context, tables, () -> cancelled, this::checkPart);
          CompletableFuture<?> guarded =
              request.acceptsLoss()
                  ? CompletableFuture.allOf()
                  : retention.learn(this::retainedFrom, plan, read.resultNow());
          return guarded
              .thenComposeAsync(_ -> requireNoValueLost(plan, runner), context.jobs().executor())
              .thenCompose(_ ->
                  plan.compound()
                      ? CompletableFuture.supplyAsync(
                          () -> withParts(plan, runner, use), Thread::startVirtualThread)
                      : CompletableFuture.completedFuture(use.apply(plan, runner)));
        },
        context.jobs().executor());
  }

  /** A statement does the same again only while the other tables that it reads stay the same. */
  private long digestOf(SqlQuery query, Timeline tables) {
    List<String> others =
        sources().stream()
            .filter(name -> !name.equals(spec.table()))
            .sorted()
            .flatMap(name -> Stream.ofNullable(tables.table(name)))
            .map(JobWork::stateOf)
            .toList();
    return Digests.of(Long.toString(Lexed.ofJob(query).digestFor(spec.table())), others.toString());
  }

  /** No merge changes it. */
  private static String stateOf(TableView table) {
    long sum = table.id();
    for (Bucket bucket : table.buckets()) {
      long last = bucket.committed().stream().mapToLong(Entry::lastCommit).max().orElse(0);
      long rows =
          bucket.committed().stream().mapToLong(each -> each.stored().summary().rows()).sum();
      sum +=
          rows == 0
              ? 0
              : Digests.of(List.of(bucket.start(), bucket.version(), last, rows).toString());
    }
    return Long.toString(sum);
  }

  private CompletableFuture<Long> retainedFrom(String submittedName) {
    return context.metadata().retainedFrom(present.presentName(submittedName));
  }

  private void checkPart(PlannedQuery part) {
    read.resultNow().check(part);
    retention.check(part);
  }

  private List<String> sources() {
    return Objects.requireNonNullElse(spec.sources(), List.of());
  }

  /** A statement gives every column when it is submitted, but more may be added while it waits. */
  private static CompletableFuture<?> requireNoValueLost(ReplacePlan plan, JobScans runner) {
    if (plan.leftOut().isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return runner
        .start(SqlPlanner.planLostRows(plan, runner.tables()))
        .thenAccept(counted -> {
          long rows = counted.column(0).values()[0];
          if (rows > 0) {
            throw VarveException.badInput(
                "The columns %s were added while the job waited, and %d rows would lose their values. Submit it again with them."
                    .formatted(plan.leftOut(), rows));
          }
        });
  }

  /** A query is told to narrow its filter or add a LIMIT, which in a REPLACE would lose rows. */
  private <T> T withParts(
      ReplacePlan plan, JobScans runner, BiFunction<ReplacePlan, JobScans, T> use) {
    ranParts = true;
    try {
      return use.apply(plan, runner);
    } catch (VarveException failure) {
      throw failure.code() != ErrorCode.TOO_LARGE
          ? failure
          : new VarveException(
              ErrorCode.TOO_LARGE,
              "A job holds a union, a subquery or the smaller side of a join without an equality in memory, up to %,d rows, and this one's is too large. So it does a window's input, unless the window has a PARTITION BY and follows no union or grouping"
                  .formatted(runner.limits().maxRows()),
              failure);
    }
  }

  private String requestText() {
    FileRef file = spec.request();
    return file == null
        ? Objects.requireNonNull(spec.sql())
        : new String(FileCheck.read(context.objects(), file), UTF_8);
  }
}
