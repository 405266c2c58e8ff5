package io.varve.worker.job;

import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.cluster.api.BackfillRequest;
import io.varve.cluster.api.WorkerApi;
import io.varve.input.BackfillGuards;
import io.varve.input.FileSurvey;
import io.varve.query.sql.SqlPlanner;
import io.varve.schema.Column;
import io.varve.schema.Slots;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import io.varve.timeline.TakenFiles;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.lake.FileReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Stages the rows of a backfill's or a load's files, and applies the guards. It runs on the loop.
 */
final class BackfillAttempt implements Sharing.Steps<List<WorkerApi.FileRange>> {
  private final WorkerContext context;
  private final Job job;
  private final JobWork work;
  private final Staging staging;
  private final FileReader files;
  private final FileSurvey survey;
  private final FileChoice choice;
  private int pieces;
  private int piecesDone;

  BackfillAttempt(WorkerContext context, Job job, JobWork work, Staging staging, FileReader files) {
    this.context = context;
    this.job = job;
    this.work = work;
    this.staging = staging;
    this.files = files;
    survey = new FileSurvey(files.schema());
    choice = new FileChoice(context, job, work, files);
  }

  TakenFiles.@Nullable Claim claim() {
    return choice.claim();
  }

  CompletableFuture<?> run(JobScheduler.Peers peers, List<Node> helpers) {
    if (job.spec().kind() == JobSpec.Kind.LOAD) {
      return read(peers, helpers)
          .thenRunAsync(
              () ->
                  survey
                      .findings()
                      .forEach(each ->
                          survey.requireNotAllDropped(
                              each.file(), files.request().allowed().nullColumns())),
              context.jobs().executor());
    }
    return work.hidden()
        .thenComposeAsync(
            hidden -> {
              TableView table = hidden.tables().requireTable(job.spec().asSubmitted().table());
              files.request().requireConsent(table, job.spec().interval());
              return read(peers, helpers)
                  .thenComposeAsync(
                      _ -> requireNothingLost(hidden, table), context.jobs().executor())
                  .thenComposeAsync(
                      _ -> requireNoneFiltered(hidden, table), context.jobs().executor());
            },
            context.loop());
  }

  private CompletableFuture<?> read(JobScheduler.Peers peers, List<Node> helpers) {
    return choice
        .run(peers, helpers)
        .thenComposeAsync(chosen -> read(chosen, peers, helpers), context.loop());
  }

  private CompletableFuture<?> read(
      List<Integer> chosen, JobScheduler.Peers peers, List<Node> helpers) {
    int threads = context.jobs().width();
    List<List<WorkerApi.FileRange>> all = files.pieces(chosen, threads * (helpers.size() + 1));
    pieces = all.size();
    // One more than the threads, so that none waits for a piece to be staged.
    return new Sharing<>(context.loop(), peers, job.id(), this)
        .run(all, helpers, threads + 1)
        .thenRunAsync(files::requireUnchanged, context.jobs().executor());
  }

  private CompletableFuture<?> requireNoneFiltered(JobScans hidden, TableView table) {
    String doubted = survey.doubtedRows().orElse(null);
    if (doubted == null) {
      return CompletableFuture.completedFuture(true);
    }
    Interval interval = job.spec().interval();
    return hidden
        .start(SqlPlanner.planWithin("COUNT(*)", table.name(), interval, doubted, hidden.tables()))
        .handle((count, failure) -> {
          BackfillRequest.guards(table, interval)
              .requireNoneFiltered(() -> {
                if (failure != null) {
                  throw VarveException.of(failure);
                }
                return count.get(0, 0);
              });
          return true;
        });
  }

  /** The hidden rows are read only if a column would be left without values. */
  private CompletableFuture<?> requireNothingLost(JobScans hidden, TableView table) {
    BackfillGuards.Allowed allowed = files.request().allowed();
    List<Column> locked = table.schema().columns();
    List<Integer> gaps =
        survey.gaps().keySet().stream()
            .map(Column::name)
            .filter(name -> !allowed.nullColumns().contains(name))
            .map(files.schema()::indexOf)
            .filter(id -> id >= 0 && id < locked.size())
            .toList();
    // The lock may know them by other names.
    List<String> names = gaps.stream().map(id -> locked.get(id).name()).toList();
    CompletableFuture<RowBatch> counting =
        gaps.isEmpty()
            ? CompletableFuture.completedFuture(RowBatch.empty(List.of()))
            : hidden.start(
                SqlPlanner.planValueCounts(
                    table.name(), job.spec().interval(), names, hidden.tables()));
    return counting.handle((counts, failure) -> {
      ToLongFunction<Column> values =
          column -> {
            int gap = gaps.indexOf(files.schema().indexOf(column.name()));
            if (gap >= 0 && failure != null) {
              throw VarveException.of(failure);
            }
            return gap < 0 ? 0 : counts.get(gap, 0);
          };
      BackfillRequest.guards(table, job.spec().interval())
          .requireNothingLost(survey, allowed, values);
      return true;
    });
  }

  @Override
  public CompletableFuture<?> here(List<WorkerApi.FileRange> piece) {
    return files.read(piece, staging.sink(false)).thenAcceptAsync(this::note, context.loop());
  }

  @Override
  public WorkerApi.Split describe(List<WorkerApi.FileRange> piece) {
    return new WorkerApi.Split(work.lock(), job.spec(), List.of(), Slots.ALL, piece);
  }

  @Override
  public CompletableFuture<?> take(List<WorkerApi.FileRange> piece, WorkerApi.Uploaded output) {
    return staging
        .sink(false)
        .take(output.segments())
        .thenRunAsync(() -> note(output.findings()), context.loop());
  }

  private void note(List<FileSurvey.Findings> findings) {
    findings.forEach(survey::add);
    staging.reportProgress((double) ++piecesDone / pieces);
  }
}
