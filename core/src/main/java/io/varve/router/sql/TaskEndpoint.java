package io.varve.router.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.Texts;
import io.varve.base.VarveException;
import io.varve.cluster.FileCheck;
import io.varve.cluster.RetentionGuard;
import io.varve.cluster.SnapshotTables;
import io.varve.cluster.api.JobNames;
import io.varve.cluster.api.JobRequest;
import io.varve.cluster.metadata.Metadata;
import io.varve.cluster.metadata.Repeats;
import io.varve.cluster.metadata.Session;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.cluster.streams.UnreadRecords;
import io.varve.http.Access;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.objects.ObjectStore;
import io.varve.query.exec.MemoryPool;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.run.ReplacePlan;
import io.varve.timeline.Archives;
import io.varve.timeline.FileRef;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.RequestKey;
import io.varve.transport.Protocols;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a REPLACE, a DELETE or an UPDATE against the current tables, and queues it as a job. */
record TaskEndpoint(
    Metadata metadata,
    TimelineFeed feed,
    Session session,
    ObjectStore objects,
    Executor pool,
    MemoryPool memory,
    UnreadRecords unread,
    Protocols protocols) {

  /** Druid's clients read {@code taskId}. */
  private record Submitted(long job, String taskId) {}

  /** A statement, the tables it names, and those it may read beyond the interval it changes. */
  private record Planned(
      SnapshotTables read, ReplacePlan plan, List<String> sources, List<String> reads) {
    Timeline timeline() {
      return read.all();
    }

    /** Only a snapshot may have one of the sources. */
    List<TableView> tables() {
      return sources.stream().flatMap(name -> Stream.ofNullable(timeline().table(name))).toList();
    }
  }

  CompletableFuture<HttpResponse> submit(HttpRequest http) {
    SqlRequest request = SqlRequest.ofWrite(http);
    if (request.queryContext().isOn("final") && !http.access().includes(Access.ADMIN)) {
      throw new VarveException(ErrorCode.FORBIDDEN, "A final erasure needs ADMIN access");
    }
    long minCommit = request.queryContext().minCommit();
    String queryId =
        Objects.requireNonNullElseGet(request.queryContext().queryId(), QueryEndpoint::newQueryId);
    SqlQuery query = request.toQuery(System.currentTimeMillis());
    String requestId = request.givenRequestId();
    CompletableFuture<Long> job =
        requestId == null
            ? queue(request, query, minCommit, null, http)
            : CompletableFuture.supplyAsync(() -> keyOf(request, query, requestId), pool)
                .thenCompose(key ->
                    Repeats.once(metadata, key, () -> queue(request, query, minCommit, key, http)));
    return job.thenApply(id -> submitted(id, queryId));
  }

  private CompletableFuture<Long> queue(
      SqlRequest request,
      SqlQuery query,
      long minCommit,
      @Nullable RequestKey key,
      HttpRequest http) {
    String requestId = request.givenRequestId();
    long contents = key == null ? 0 : key.contents();
    return metadata
        .latest(feed)
        .thenCompose(
            timeline -> checked(query, request.queryContext(), reaching(minCommit, timeline)))
        .thenApplyAsync(
            planned ->
                new Command.SubmitJob(
                        ThreadLocalRandom.current().nextLong(),
                        job(planned, query, request.queryContext(), requestId, http.askedBy()),
                        contents,
                        planned.reads())
                    .meantFor(planned.tables())
                    .reopeningIf(request.queryContext().isOn("reopen"), http.askedBy()),
            Thread::startVirtualThread)
        .thenCompose(command -> metadata.submit(command.asTryOf(key), Outcome.Done.class))
        .thenApply(Outcome.Done::commit);
  }

  private CompletableFuture<Planned> checked(
      SqlQuery query, QueryContext context, Timeline timeline) {
    boolean acceptsLoss = context.isOn("acceptLoss");
    return CompletableFuture.completedFuture(query)
        .thenComposeAsync(
            text -> SnapshotTables.load(metadata, timeline, Lexed.ofJob(text).snapshots), pool)
        .thenApplyAsync(tables -> plan(query, tables), pool)
        .thenCompose(
            planned -> acceptsLoss ? CompletableFuture.completedFuture(planned) : guarded(planned))
        .thenCompose(planned -> {
          if (context.isOn("final") && !acceptsLoss) {
            requireNoRejects(planned.timeline().requireTable(planned.plan().target()));
          }
          return catchUp(planned, context).thenApply(_ -> planned);
        });
  }

  /** The commit checks again, and also knows the records of deleted streams. */
  private static void requireNoRejects(TableView table) {
    for (StreamView stream : table.streams()) {
      if (stream.rejecting() != null) {
        throw new VarveException(
            ErrorCode.CONFLICT, Job.Erasure.wouldDestroyRejectsOf(stream.name()));
      }
    }
  }

  /**
   * Waits for the command that queues a REPLACE into a table, which its own commit is to create.
   */
  Command filling(
      TableView created,
      SqlQuery replace,
      QueryContext context,
      Timeline timeline,
      String askedBy) {
    var tables =
        new Timeline(
            timeline.commit(),
            timeline.nextOrigin(),
            timeline.tableIndex().with(created),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            timeline.views());
    Planned planned = checked(replace, context, tables).join();
    if (planned.plan().rows().plan().presentTables().contains(created.name())) {
      throw SqlErrors.invalid("Table " + created.name() + " not found");
    }
    return new Command.SubmitJob(
            ThreadLocalRandom.current().nextLong(),
            job(planned, replace, context, null, askedBy),
            0,
            planned.reads())
        .meantFor(planned.tables().stream().filter(table -> table.id() != created.id()).toList());
  }

  /** A part's rows may narrow another part's scan, so only the worker can judge a compound plan. */
  private CompletableFuture<Planned> guarded(Planned planned) {
    ReplacePlan plan = planned.plan();
    TableView target = planned.timeline().requireTable(plan.target());
    var guard = new RetentionGuard();
    return plan.compound()
        ? CompletableFuture.completedFuture(planned)
        : guard
            .learn(metadata::retainedFrom, plan, planned.read())
            .thenRunAsync(() -> guard.checkLast(plan.query(), target, plan.interval()), pool)
            .thenApply(_ -> planned);
  }

  /**
   * A REPLACE from another table is a backfill or a rollup. What its own streams have yet to read
   * may count twice, and what its sources' streams have is missing. An erasure would miss it.
   */
  private static boolean awaitsStreams(Planned planned, QueryContext context) {
    if (context.text("caughtUp") != null) {
      return context.isOn("caughtUp");
    }
    boolean readsOthers =
        planned.plan().edit() == null
            && planned.sources().stream().anyMatch(name -> !name.equals(planned.plan().target()));
    return !context.isOn("dryRun") && (readsOthers || context.isOn("final"));
  }

  private CompletableFuture<?> catchUp(Planned planned, QueryContext context) {
    if (!awaitsStreams(planned, context)) {
      return CompletableFuture.completedFuture(true);
    }
    return unread
        .awaitAll(planned.tables())
        .thenAccept(found ->
            found.ifPresent(behind -> {
              throw new VarveException(
                  behind.stalled() ? ErrorCode.CONFLICT : ErrorCode.UNAVAILABLE,
                  "No job was started. %s What it has yet to read could be missing from the result, or be added to it a second time. To go ahead, give \"caughtUp\": false in the context."
                      .formatted(behind.why()));
            }));
  }

  /** The same for each sending of a request, whenever it is made. */
  private RequestKey keyOf(SqlRequest request, SqlQuery query, String requestId) {
    QueryContext context = request.queryContext();
    long contents =
        Digests.of(
            requestId,
            request.toQuery(0).toJson(),
            Boolean.toString(context.isOn("dryRun")),
            Boolean.toString(context.isOn("final")));
    try (QueryMemory account = memory.open()) {
      String table = SqlPlanner.targetOf(query, account);
      return RequestKey.inTable(RequestKey.Kind.JOB, table, requestId, contents);
    }
  }

  private static HttpResponse submitted(long job, String queryId) {
    HttpResponse json = HttpResponse.json(new Submitted(job, Long.toString(job)));
    return new HttpResponse(
        json.status(),
        json.contentType(),
        Map.of(QueryEndpoint.QUERY_ID_HEADER, queryId),
        json.body());
  }

  /** A job reads the latest commit, so it has none to wait for. */
  static Timeline reaching(long minCommit, Timeline latest) {
    if (minCommit > latest.commit()) {
      throw VarveException.badInput("The minCommit " + minCommit + " has not been made");
    }
    return latest;
  }

  private JobSpec job(
      Planned planned,
      SqlQuery query,
      QueryContext context,
      @Nullable String requestId,
      String askedBy) {
    ReplacePlan plan = planned.plan();
    ReplacePlan.Edit edit = plan.edit();
    boolean erases = context.isOn("final");
    if (erases && edit == null) {
      throw VarveException.badInput("Only a DELETE or an UPDATE can be final");
    }
    if (erases) {
      Archives.requireErasable(planned.timeline().requireTable(plan.target()), plan.interval());
    }
    JobSpec.Mode mode =
        context.isOn("dryRun")
            ? JobSpec.Mode.DRY_RUN
            : erases ? JobSpec.Mode.FINAL : JobSpec.Mode.COMMIT;
    return new JobSpec(
            plan.target(),
            // An erased row's bytes may share an object with a segment of any hour.
            mode == JobSpec.Mode.FINAL ? Interval.ALL : plan.interval(),
            null,
            requestId,
            edit == null
                ? JobSpec.Kind.REPLACE
                : edit.deletes() ? JobSpec.Kind.DELETE : JobSpec.Kind.UPDATE,
            mode,
            upload(
                new JobRequest(
                    query,
                    context.isOn("acceptLoss"),
                    protocols.finalized() >= 6,
                    JobNames.of(
                        plan.rows().plan(),
                        plan.target(),
                        planned.timeline(),
                        protocols.finalized()))),
            Texts.abbreviate(
                erases ? Lexed.withoutValues(query) : query.sql(), JobSpec.MAX_STATEMENT_CHARS),
            askedBy,
            planned.sources(),
            Footprints.of(plan))
        .awaitingStreams(awaitsStreams(planned, context))
        .reading(plan.rows().statement().snapshots);
  }

  private FileRef upload(JobRequest request) {
    return FileCheck.upload(objects, session.nextObjectKey(), request.toJson().getBytes(UTF_8));
  }

  private Planned plan(SqlQuery query, SnapshotTables tables) {
    try (QueryMemory account = memory.open()) {
      return checked(SqlPlanner.planReplace(query, tables.all(), account), tables);
    }
  }

  /** A column that is added later fails the job only if it has values by then. */
  private static Planned checked(ReplacePlan plan, SnapshotTables tables) {
    tables.check(plan.query());
    Timeline timeline = tables.all();
    List<String> sources =
        Stream.concat(Stream.of(plan.target()), plan.rows().plan().tables().stream())
            .distinct()
            .sorted()
            .toList();
    if (!plan.leftOut().isEmpty()) {
      throw VarveException.badInput(
          "The query leaves out the columns %s, whose values would be lost. To empty one, write NULL AS %s"
              .formatted(plan.leftOut(), plan.leftOut().getFirst()));
    }
    List<String> streamed =
        sources.stream()
            .flatMap(name -> Stream.ofNullable(timeline.table(name)))
            .filter(table -> !table.streams().isEmpty())
            .map(TableView::name)
            .filter(name -> !name.equals(plan.target()) || plan.readsTargetElsewhere())
            .toList();
    return new Planned(tables, plan, sources, streamed);
  }
}
