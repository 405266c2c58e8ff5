package io.varve.router.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.base.ErrorCode;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.Repeats;
import io.varve.http.Access;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.RequestKey;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts compactions, and shows and cancels jobs of every kind. */
record JobRoutes(CatalogLink catalog) {
  private record Compaction(
      @Nullable String interval, @Nullable String requestId, @Nullable Boolean dryRun) {}

  void addTo(HttpRoutes routes) {
    routes.add("POST", "/v1/tables/{table}/compact", Access.WRITE, this::compact);
    routes.add("GET", "/v1/jobs?table&state&before&limit", Access.READ, this::list);
    routes.add("GET", "/v1/jobs/{id}", Access.TENANT, this::show);
    routes.addWithoutBody("DELETE", "/v1/jobs/{id}", Access.TENANT, this::cancel);
  }

  private CompletableFuture<HttpResponse> compact(HttpRequest request) {
    Compaction asked = request.json(Compaction.class);
    var spec =
        new JobSpec(
            request.path("table"),
            Intervals.parse(asked.interval()),
            null,
            asked.requestId(),
            JobSpec.Kind.COMPACT,
            Boolean.TRUE.equals(asked.dryRun()) ? JobSpec.Mode.DRY_RUN : JobSpec.Mode.COMMIT,
            null,
            null,
            request.askedBy(),
            List.of());
    var submit = new Command.SubmitJob(CatalogLink.newRequest(), spec);
    String requestId = asked.requestId();
    RequestKey key =
        requestId == null
            ? null
            : RequestKey.inTable(RequestKey.Kind.JOB, spec.table(), requestId, submit.contents());
    return Repeats.once(catalog.metadata(), key, () -> catalog.write(submit.asTryOf(key)))
        .thenApply(id -> HttpResponse.json(Map.of("job", id)));
  }

  private CompletableFuture<HttpResponse> list(HttpRequest request) {
    String table = request.query("table");
    String state = request.query("state");
    if (state != null
        && Stream.of(Job.State.values()).map(TableDefinition::label).noneMatch(state::equals)) {
      throw VarveException.badInput("'state' must be queued, running, succeeded or failed");
    }
    long before = Objects.requireNonNullElse(request.queryNumber("before"), Long.MAX_VALUE);
    long limit = Objects.requireNonNullElse(request.queryNumber("limit"), Long.MAX_VALUE);
    return catalog.show(timeline ->
        Map.of(
            "jobs",
            timeline.jobs().reversed().stream()
                .filter(job -> table == null || job.spec().table().equals(table))
                .filter(job -> job.id() < before)
                .map(job -> JobView.of(job, timeline, null))
                .filter(job -> state == null || job.state().equals(state))
                .limit(limit)
                .toList()));
  }

  /** A tenant sees its own exports, without the positions of the table's sources. */
  private CompletableFuture<HttpResponse> show(HttpRequest request) {
    Tenant tenant = request.tenant();
    if (tenant == null) {
      return get(CatalogLink.idIn(request, "job"));
    }
    return catalog
        .latest()
        .thenApply(timeline ->
            HttpResponse.json(
                JobView.of(
                    shownTo(tenant, ownExport(request, timeline)), nodesOf(timeline), null)));
  }

  /** The error of an export through a view may quote what that hides. */
  private static Job shownTo(Tenant tenant, Job export) {
    boolean granted =
        tenant.tables().keySet().containsAll(Objects.requireNonNull(export.spec().sources()));
    return granted || export.error() == null
        ? export
        : export.stopped(export.state(), "A tenant is not told why, since the query reads a view");
  }

  private static Job ownExport(HttpRequest request, Timeline timeline) {
    return timeline.jobs().stream()
        .filter(job ->
            job.spec().kind() == JobSpec.Kind.EXPORT
                && request.askedBy().equals(job.spec().askedBy())
                && Long.toString(job.id()).equals(request.path("id")))
        .findFirst()
        .orElseThrow(() ->
            new VarveException(
                ErrorCode.FORBIDDEN, "This token can do that with no job but its own exports"));
  }

  /** So that what a job waits for names no stream. */
  private static Timeline nodesOf(Timeline timeline) {
    return new Timeline(
        timeline.commit(),
        timeline.nextOrigin(),
        List.of(),
        timeline.nodes(),
        List.of(),
        List.of(),
        List.of());
  }

  /** A client that has seen a job succeed must see its rows too. */
  private CompletableFuture<HttpResponse> get(long id) {
    return catalog
        .latest()
        .thenCompose(timeline -> {
          Job job = find(timeline, id);
          return catalog.observe(job.commit()).thenCompose(_ -> withPositions(job, timeline));
        })
        .thenApply(HttpResponse::json);
  }

  private CompletableFuture<JobView> withPositions(Job job, Timeline timeline) {
    if (job.lock() == 0) {
      return completedFuture(JobView.of(job, timeline, null));
    }
    return catalog
        .metadata()
        .positionsAt(job.shownLock())
        .handle((positions, failure) -> {
          // The catalog forgets the positions of old locks.
          if (failure != null && VarveException.of(failure).code() != ErrorCode.NOT_FOUND) {
            throw VarveException.of(failure);
          }
          return JobView.of(job, timeline, positions);
        });
  }

  private CompletableFuture<HttpResponse> cancel(HttpRequest request) {
    CompletableFuture<Long> job =
        request.access().includes(Access.WRITE)
            ? completedFuture(CatalogLink.idIn(request, "job"))
            : catalog.latest().thenApply(timeline -> ownExport(request, timeline).id());
    return job.thenCompose(id -> catalog.write(new Command.CancelJob(id)))
        .thenCompose(_ -> show(request));
  }

  private static Job find(Timeline timeline, long id) {
    Job job = timeline.job(id);
    if (job == null) {
      throw new VarveException(
          ErrorCode.NOT_FOUND, "There is no job " + id + ", or it finished long ago");
    }
    return job;
  }
}
