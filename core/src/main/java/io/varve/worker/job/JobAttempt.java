package io.varve.worker.job;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.cluster.api.WorkerApi;
import io.varve.query.exec.Limits;
import io.varve.schema.Slots;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.Timeline;
import io.varve.timeline.Tombstones;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.worker.env.Run;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.lake.ExportFolder;
import io.varve.worker.rewrite.InputSplit;
import io.varve.worker.rewrite.InputSplitter;
import io.varve.worker.rewrite.Rewriter;
import io.varve.worker.unique.Prober;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt at a job, under one lock: cut the pinned input into pieces, share them with the other
 * workers, stage what is uploaded, and switch every bucket with one commit.
 */
final class JobAttempt {
  private static final Logger LOG = LoggerFactory.getLogger(JobAttempt.class);

  /** Enough for the workers to end at about the same time. */
  private static final int PIECES_PER_WORKER = 4;

  private static final int SMALLEST_PIECES_PER_WAVE = 16;

  /** Each downloads one piece while it rewrites another. */
  private static final int PIECES_AT_ONCE = 2;

  private final WorkerContext context;
  private final JobScheduler.Peers peers;

  /** A job that cannot be divided holds its result on the heap, which has room for one such. */
  private final SerialQueue largeQueries;

  private final Job job;
  private final long lock;
  private final JobWork work;

  private final Staging staging;
  private final CarryRounds rounds;
  private final OldCarries carries = new OldCarries();

  /** The first timeline that shows this attempt, and so the commit that it reads. */
  private final CompletableFuture<Timeline> claimed = new CompletableFuture<>();

  private @Nullable ExportFolder exportFolder;
  private TakenFiles.@Nullable Claim takenFiles;
  private Tombstones.@Nullable Left tombstones;

  JobAttempt(
      WorkerContext context,
      JobScheduler.Peers peers,
      Prober prober,
      JobWork work,
      SerialQueue largeQueries,
      Job job,
      long lock) {
    this.context = context;
    this.peers = peers;
    this.largeQueries = largeQueries;
    this.job = job;
    this.lock = lock;
    this.work = work;
    staging = new Staging(context, job, lock, work);
    rounds = new CarryRounds(context, prober, job.spec(), work, staging);
  }

  void onTimeline(Timeline timeline) {
    if (timeline.commit() >= lock) {
      claimed.complete(timeline);
    }
    if (JobScheduler.hasEnded(timeline, lock)) {
      work.cancel();
    }
    rounds.onTimeline(timeline);
  }

  /** Ends when the catalog has recorded this attempt's success or failure. */
  CompletableFuture<Outcome> run(List<Node> helpers) {
    return produce(helpers)
        .thenComposeAsync(_ -> staging.warmed(), context.loop())
        .thenCompose(_ -> findOldCarries())
        .thenCompose(_ -> work.needsCarry())
        .thenCompose(needed -> needed ? rounds.run(this::commit) : commit(0))
        .thenApply(outcome -> outcome.expect(Outcome.Done.class))
        .<Outcome>thenApply(done -> {
          LOG.info(
              "Job {} ({}, {}) on {} of table {} stored {} rows",
              job.id(),
              job.spec().kind(),
              job.spec().mode(),
              job.spec().interval().equals(Interval.NONE) ? "no interval" : job.spec().interval(),
              job.spec().table(),
              staging.rows());
          return done;
        })
        .exceptionallyCompose(failure -> abort(VarveException.of(failure)));
  }

  private CompletableFuture<Outcome> commit(int round) {
    return countRows()
        .thenCompose(_ ->
            context.settle(
                new Command.CommitReplace(
                    lock,
                    staging.parts(),
                    carries.found(),
                    round,
                    takenFiles,
                    tombstones,
                    work.restated(),
                    work.statement())));
  }

  private CompletableFuture<?> produce(List<Node> helpers) {
    return switch (job.spec().kind()) {
      case DELETE, UPDATE -> edit();
      case COMPACT, REPLACE -> replace(helpers);
      case UNDO, COMMIT -> CompletableFuture.completedFuture(null);
      case BACKFILL, LOAD ->
          work.files()
              .thenCombine(
                  claimed,
                  (files, timeline) ->
                      new BackfillAttempt(context, jobIn(timeline), work, staging, files))
              .thenComposeAsync(
                  attempt ->
                      attempt.run(peers, helpers).thenRun(() -> takenFiles = attempt.claim()),
                  context.loop());
      case EXPORT -> export(helpers);
    };
  }

  private CompletableFuture<?> export(List<Node> helpers) {
    if (ExportAttempt.wasRestored(job, lock)) {
      return CompletableFuture.failedFuture(
          new VarveException(
              ErrorCode.CONFLICT,
              "It was submitted before this cluster was restored or copied, and may have run since, so its folder was left alone. If that has no manifest, empty it and export again"));
    }
    return work.export()
        .thenCompose(query ->
            claimed.thenComposeAsync(
                timeline -> export(query, timeline, work.isRepeatable() ? helpers : List.of()),
                context.loop()));
  }

  private Job jobIn(Timeline timeline) {
    return Objects.requireNonNullElse(timeline.job(job.id()), job);
  }

  private CompletableFuture<?> export(ExportQuery query, Timeline timeline, List<Node> helpers) {
    exportFolder = query.folder();
    return new ExportAttempt(context, jobIn(timeline), work, staging, query)
        .run(peers, helpers, largeQueries, other -> JobScheduler.hasEnded(timeline, other));
  }

  /** The one that this attempt may have written to. */
  Optional<ExportFolder> exportFolder() {
    return Optional.ofNullable(exportFolder);
  }

  /** An edit has added those of the segments that it rewrote. */
  private CompletableFuture<Void> findOldCarries() {
    JobSpec spec = job.spec();
    return switch (spec.kind()) {
      case COMPACT, REPLACE, BACKFILL ->
          work.hidden()
              .thenApply(hidden -> hidden.tables().requireTable(spec.asSubmitted().table()))
              .thenCompose(table ->
                  carries.addAll(
                      context,
                      spec.compaction()
                          ? JobSource.entriesIn(table, spec.interval())
                          : JobSource.committedIn(table, spec.interval())));
      default -> CompletableFuture.completedFuture(null);
    };
  }

  private CompletableFuture<Void> countRows() {
    return context
        .settle(new Command.CountRows(lock), Outcome.Ticked.class)
        .thenCompose(share -> share.more() ? countRows() : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Outcome> abort(VarveException failure) {
    work.cancel();
    boolean bug = failure.code() == ErrorCode.INTERNAL;
    LOG.atWarn()
        .setCause(bug ? failure : null)
        .log("An attempt at job {} failed: {}", job.id(), Sharing.loggable(failure));
    boolean retry = WorkerContext.isPassing(failure.code());
    return errorToKeep(failure)
        .thenCompose(error -> context.settle(new Command.AbortReplace(lock, error, retry)));
  }

  /** An erasure that waits for this job has taken errors out of the catalog, and will not again. */
  private CompletableFuture<String> errorToKeep(VarveException failure) {
    return Sharing.mayQuoteValues(failure)
        ? claimed.thenApply(timeline ->
            timeline.jobs().stream().anyMatch(other -> other.awaits(job))
                ? Job.ERASED_ERROR
                : errorOf(failure))
        : CompletableFuture.completedFuture(errorOf(failure));
  }

  /** A query's advice, to leave rows out, would lose them in a REPLACE. */
  private static String errorOf(VarveException failure) {
    int advice = failure.getMessage().indexOf(Limits.ADVICE);
    return failure.code() != ErrorCode.TOO_LARGE || advice < 0
        ? failure.getMessage()
        : failure.getMessage().substring(0, advice)
            + ": run the job on shorter intervals, or give workers more memory";
  }

  private CompletableFuture<Void> edit() {
    return work.editor(carries)
        .thenComposeAsync(
            editor -> {
              staging.expectRows(editor.rowsToSearch());
              return editor
                  .run(
                      job.spec().mode() == JobSpec.Mode.FINAL,
                      edit ->
                          staging.stage(
                              edit.outputs(),
                              part -> new Command.StageEdits(lock, part, List.of(edit))))
                  .thenCompose(_ -> searchHistory(editor))
                  .thenRun(() -> tombstones = editor.tombstones(work.acceptsLoss()));
            },
            context.loop());
  }

  /** An erasure that accepts losses is not held up by a lost file of the undo history. */
  private CompletableFuture<Void> searchHistory(SegmentEditor editor) {
    return editor
        .searchHistory(job.spec().table())
        .exceptionallyCompose(failure -> {
          ErrorCode code = VarveException.of(failure).code();
          return work.acceptsLoss() && (code == ErrorCode.NOT_FOUND || code == ErrorCode.DAMAGED)
              ? CompletableFuture.completedFuture(null)
              : CompletableFuture.failedFuture(failure);
        });
  }

  private CompletableFuture<Void> replace(List<Node> helpers) {
    return work.source()
        .thenComposeAsync(
            source ->
                source.divisible()
                    ? rewrite(source, work.isRepeatable() ? helpers : List.of())
                    : largeQueries.take(context.loop(), () -> rewrite(source, List.of())),
            context.loop());
  }

  private CompletableFuture<Void> rewrite(JobSource source, List<Node> helpers) {
    staging.expectRows(source.rows());
    List<InputSplit> pieces = new ArrayList<>();

    for (boolean early : List.of(true, false)) {
      List<List<Entry>> side =
          source.input().stream().filter(entries -> source.isEarly(entries) == early).toList();
      pieces.addAll(cut(new InputSplit(side, Slots.ALL), source.keyColumn(), helpers.size() + 1));
    }
    return new Sharing<>(context.loop(), peers, job.id(), stepsOf(source))
        .run(pieces, helpers, source.divisible() ? PIECES_AT_ONCE : 1)
        .thenCompose(_ -> source.finish(staging.sink(false)))
        .thenApply(_ -> null);
  }

  private Sharing.Steps<InputSplit> stepsOf(JobSource source) {
    return new Sharing.Steps<>() {
      @Override
      public CompletableFuture<?> here(InputSplit piece) {
        return work.rewrite(source, piece, sinkOf(piece));
      }

      @Override
      public WorkerApi.Split describe(InputSplit piece) {
        return new WorkerApi.Split(
            lock,
            job.spec(),
            piece.entries().stream().map(Entry::origin).toList(),
            piece.slots(),
            List.of());
      }

      @Override
      public CompletableFuture<?> take(InputSplit piece, WorkerApi.Uploaded output) {
        return sinkOf(piece).take(output.segments());
      }

      private Rewriter.Sink sinkOf(InputSplit piece) {
        return staging.sink(source.isEarly(piece.buckets().getFirst()));
      }
    };
  }

  /** Pieces for so many workers, the largest first if they are several. */
  private List<InputSplit> cut(InputSplit all, int keyColumn, int workers) {
    long most = context.capacity().waveRows();
    if (workers == 1) {
      return new InputSplitter(keyColumn, Run::rowsOf, most, most).cut(all);
    }
    long even = all.rowsRead() / ((long) workers * PIECES_PER_WORKER);
    long wanted = Math.clamp(even, Math.ceilDiv(most, SMALLEST_PIECES_PER_WAVE), most);
    return new InputSplitter(keyColumn, Run::rowsOf, wanted, most)
        .cut(all).stream()
            .sorted(Comparator.comparingLong(InputSplit::rowsRead).reversed())
            .toList();
  }
}
