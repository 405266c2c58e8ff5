package io.varve.router.sql;

import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.base.Tenant;
import io.varve.base.Texts;
import io.varve.base.VarveException;
import io.varve.cluster.FileCheck;
import io.varve.cluster.SnapshotTables;
import io.varve.cluster.api.ExportRequest;
import io.varve.cluster.api.JobNames;
import io.varve.cluster.metadata.Metadata;
import io.varve.cluster.metadata.Repeats;
import io.varve.cluster.metadata.Session;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.http.Access;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.input.DataFiles;
import io.varve.input.ReadersFiles;
import io.varve.objects.Lake;
import io.varve.objects.LakeFolder;
import io.varve.objects.ObjectStore;
import io.varve.query.exec.MemoryPool;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.relation.TimelineTables;
import io.varve.query.sql.run.JobPlan;
import io.varve.schema.Column;
import io.varve.schema.Decimal;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.RequestKey;
import io.varve.transport.Protocols;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a query and a folder of the lake, and queues the job that writes the one to the other. */
record ExportEndpoint(
    Metadata metadata,
    TimelineFeed feed,
    Session session,
    ObjectStore objects,
    Lake lake,
    ReaderExports readers,
    TenantCores cores,
    MemoryPool memory,
    Protocols protocols) {
  private static final Set<String> CONTEXT_KEYS =
      Set.of("sqlTimeZone", "sqlCurrentTimestamp", "minCommit", "acceptLoss");

  /** Finds the URI in its job's statement. */
  static final Pattern STATEMENT = Pattern.compile("To (.*?): ");

  private record Planned(Plan plan, Timeline timeline) {
    /** Today's. A snapshot's may have been renamed or dropped since. */
    List<TableView> tables() {
      List<TableView> present =
          plan.scans().stream()
              .flatMap(scan ->
                  scan.source() instanceof Source.Table table
                      ? Stream.ofNullable(today(table))
                      : Stream.empty())
              .toList();
      if (present.isEmpty()) {
        throw new VarveException(
            ErrorCode.NOT_FOUND,
            "An export needs one of its tables to exist still. Copy the snapshot's rows with CREATE TABLE AS, and export that");
      }
      return present;
    }

    private @Nullable TableView today(Source.Table read) {
      TableView named = timeline.table(read.table());
      return named != null ? named : timeline.tableWithId(timeline.requireTable(read.name()).id());
    }

    @Nullable JobNames names(int protocol) {
      return JobNames.of(plan, null, timeline, protocol);
    }
  }

  CompletableFuture<HttpResponse> submit(HttpRequest http) {
    SqlRequest body = http.json(SqlRequest.class);
    String id =
        (mayWrite(http) ? "" : ReadersFiles.BY_A_READER)
            + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    var request =
        new ExportRequest(id, uriOf(body), body.toQuery(System.currentTimeMillis()), http.tenant())
            .guardedIf(protocols.finalized() >= 7 && !body.queryContext().isOn("acceptLoss"));
    // Each tenant has ids of its own.
    String requestId =
        body.requestId() == null || http.tenant() == null
            ? body.requestId()
            : http.askedBy() + "/" + body.requestId();
    long contents =
        requestId == null
            ? 0
            : Digests.of("export", requestId, request.uri(), body.toQuery(0).toJson());
    RequestKey key =
        requestId == null
            ? null
            : new RequestKey(RequestKey.Kind.EXPORT, Digests.of(requestId), contents);
    return Repeats.once(
            metadata,
            key,
            () ->
                metadata
                    .latest(feed)
                    .thenComposeAsync(
                        timeline ->
                            SnapshotTables.load(
                                metadata, admitting(http, body, timeline), snapshotsOf(request)),
                        cores.poolOf(http.tenant()))
                    .thenApplyAsync(
                        read -> new Planned(planOf(request, read), read.all()),
                        cores.poolOf(http.tenant()))
                    .thenApplyAsync(
                        planned ->
                            commandOf(
                                    request.with(planned.names(protocols.finalized())),
                                    planned,
                                    requestId,
                                    contents,
                                    http)
                                .meantFor(planned.tables()),
                        Thread::startVirtualThread)
                    .thenCompose(
                        command -> metadata.submit(command.asTryOf(key), Outcome.Done.class))
                    .thenApply(Outcome.Done::commit))
        .thenApply(job -> HttpResponse.json(Map.of("job", job)));
  }

  private static boolean mayWrite(HttpRequest http) {
    return http.access().includes(Access.WRITE);
  }

  private static String uriOf(SqlRequest body) {
    Set<String> strays = new TreeSet<>(body.others().keySet());
    strays.remove("uri");
    QueryContext context = body.queryContext();
    context.values().keySet().stream()
        .filter(key -> !CONTEXT_KEYS.contains(key) && !(key.equals("live") && !context.isOn(key)))
        .forEach(strays::add);
    if (body.resultFormat() != null) {
      strays.add("resultFormat");
    }
    if (!strays.isEmpty()) {
      throw VarveException.badInput(
          "An export does not honour %s. Its context takes %s%s"
              .formatted(
                  strays,
                  new TreeSet<>(CONTEXT_KEYS),
                  strays.contains("snapshot")
                      ? ". Write AT SNAPSHOT 'name' after each table instead"
                      : ""));
    }
    if (!(body.others().get("uri") instanceof String uri)) {
      throw VarveException.badInput("'uri' is required");
    }
    return uri;
  }

  /** This spares the planning. The leader counts again as it commits. */
  private static Timeline admitting(HttpRequest http, SqlRequest body, Timeline timeline) {
    long own = Job.countUnfinished(timeline.jobs(), http.askedBy());
    if (!mayWrite(http) && own >= JobSpec.MAX_OF_A_READER) {
      throw new VarveException(
          ErrorCode.OVERLOADED,
          "This token has " + own + " unfinished exports: wait for one to end");
    }
    return TaskEndpoint.reaching(body.queryContext().minCommit(), timeline);
  }

  private static List<String> snapshotsOf(ExportRequest request) {
    return Lexed.of(request.query()).snapshots;
  }

  private Plan planOf(ExportRequest request, SnapshotTables read) {
    Tenant tenant = request.tenant();
    if (tenant != null && !read.snapshots().isEmpty()) {
      tenant = SnapshotFilters.checked(tenant, read.all());
    }
    Plan plan;
    try (QueryMemory account = memory.open()) {
      Schemas tables = new TimelineTables(read.all(), _ -> null);
      JobPlan job = SqlPlanner.planExport(request.query(), tenant, tables, account);
      read.check(job.query());
      plan = job.plan();
    }
    requireWritable(plan.columns());
    if (plan.tables().isEmpty()) {
      throw VarveException.badInput("An export's query must read a table");
    }
    return plan;
  }

  /** Spark and DuckDB take names in any case for the same. */
  private static void requireWritable(List<Column> columns) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Column column : columns) {
      if (!names.add(column.name())) {
        throw VarveException.badInput(
            "The query gives the column " + column.name() + " twice: name each output with AS");
      }
      if (column.decimal() != null
          && column.decimal().precision() > Decimal.MAX_DECLARED_PRECISION) {
        throw VarveException.badInput(
            "Column " + column.name() + " has more digits than readers of Parquet take: cast it");
      }
    }
  }

  private Command commandOf(
      ExportRequest request,
      Planned planned,
      @Nullable String requestId,
      long contents,
      HttpRequest http) {
    List<String> tables = planned.tables().stream().map(TableView::name).toList();
    LakeFolder folder = lake.open(request.uri());
    String granted = readers.requireGranted(folder, http.grant());
    if (!mayWrite(http)) {
      readers.requireHarmless(folder, Objects.requireNonNull(feed.current()));
    }
    List<LakeFolder.Version> present = folder.list(1);
    if (!present.isEmpty()) {
      throw request.folderInUse(present.getFirst().name());
    }
    DataFiles.requireNoFileInTheWay(lake, folder.target());
    var spec =
        new JobSpec(
                tables.getFirst(),
                Interval.NONE,
                null,
                requestId,
                JobSpec.Kind.EXPORT,
                JobSpec.Mode.COMMIT,
                FileCheck.upload(
                    objects, session.nextObjectKey(), Mappers.JSON.writeValueAsBytes(request)),
                Texts.abbreviate(
                    "To " + request.uri() + ": " + request.query().sql(),
                    JobSpec.MAX_STATEMENT_CHARS),
                http.askedBy(),
                planned.plan.tables())
            .reading(snapshotsOf(request));
    JobSpec marked = mayWrite(http) ? spec : readers.mark(spec, http.grant(), granted);
    return new Command.SubmitJob(ThreadLocalRandom.current().nextLong(), marked, contents, tables);
  }
}
