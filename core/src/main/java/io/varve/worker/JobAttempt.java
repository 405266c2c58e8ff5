package io.varve.worker;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.sql.SqlQuery;
import io.varve.timeline.Command;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.Outcome;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt at a job, under one lock: read the pinned input in waves of a few buckets, stage each
 * uploaded object as a part, and switch every bucket with one commit.
 */
final class JobAttempt {
  private static final Logger LOG = LoggerFactory.getLogger(JobAttempt.class);
  private static final Duration WARM_WAIT = Duration.ofSeconds(10);
  private static final Duration PROGRESS_GAP = Duration.ofSeconds(1);

  private final WorkerContext context;
  private final Job job;
  private final long lock;
  private volatile boolean cancelled;

  // Touched on the loop alone.
  private final List<CompletableFuture<?>> warming = new ArrayList<>();
  private int parts;
  private long stagedRows;
  private long lastReport;

  JobAttempt(WorkerContext context, Job job, long lock) {
    this.context = context;
    this.job = job;
    this.lock = lock;
    lastReport = context.loop().nanos();
  }

  /** Stops the work soon. It is for a lock that has ended, so nothing could be committed anyway. */
  void cancel() {
    cancelled = true;
  }

  /** Ends when the catalog has recorded this attempt's success or failure. */
  CompletableFuture<Outcome> run() {
    return context
        .metadata()
        .input(lock)
        .thenComposeAsync(this::rewrite, context.heavy().executor())
        .thenComposeAsync(
            _ -> CompletableFuture.allOf(warming.toArray(CompletableFuture<?>[]::new)),
            context.loop())
        .thenCompose(
            _ -> context.settle(new Command.CommitReplace(lock, parts), Outcome.Done.class))
        .<Outcome>thenApply(done -> {
          LOG.info(
              "Job {} replaced {} of table {} with {} rows",
              job.id(),
              job.spec().interval(),
              job.spec().table(),
              stagedRows);
          return done;
        })
        .exceptionallyCompose(failure -> abort(VarveException.of(failure)));
  }

  private CompletableFuture<Outcome> abort(VarveException failure) {
    boolean bug = failure.code() == ErrorCode.INTERNAL;
    LOG.atWarn()
        .setCause(bug ? failure : null)
        .log("An attempt at job {} failed: {}", job.id(), failure.getMessage());
    return context.settle(
        new Command.AbortReplace(
            lock, failure.getMessage(), WorkerContext.isPassing(failure.code())));
  }

  private CompletableFuture<?> rewrite(Timeline pinned) {
    TableView table = pinned.requireTable(job.spec().table());
    String sql = job.spec().sql();
    JobSource source =
        sql == null
            ? new JobSource.Compaction(
                JobSource.committedIn(table, job.spec().interval()),
                Rewriter.merging(context, context.heavy(), table.schema()))
            : new SqlSource(context, pinned, job.spec(), SqlQuery.fromJson(sql), () -> cancelled);
    long inputRows = source.input().stream().mapToLong(Run::rowsOf).sum();
    Rewriter.Sink sink =
        segments ->
            CompletableFuture.completedFuture(segments)
                .thenComposeAsync(_ -> stage(segments, inputRows), context.loop());
    List<List<List<Entry>>> waves =
        Batches.of(source.input(), Run::rowsOf, context.capacity().waveRows());
    return Lane.inTurn(waves, wave -> process(wave, source, sink))
        .thenCompose(_ -> source.finish(sink));
  }

  private CompletableFuture<?> process(
      List<List<Entry>> wave, JobSource source, Rewriter.Sink sink) {
    checkLock();
    Workspace workspace = new Workspace(context);
    return Inputs.fetch(wave.stream().flatMap(List::stream).toList(), workspace, context.heavy())
        .thenApply(inputs ->
            wave.stream().map(entries -> entries.stream().map(inputs::get).toList()).toList())
        .thenCompose(buckets -> source.process(buckets, workspace, sink))
        .whenComplete((_, _) -> workspace.close());
  }

  private CompletableFuture<?> stage(List<StoredSegment> segments, long inputRows) {
    checkLock();
    if (segments.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    stagedRows += segments.stream().mapToLong(segment -> segment.summary().rows()).sum();
    // Exact for a compaction, and too low for SQL that drops rows.
    reportProgress(Math.min(1, (double) stagedRows / Math.max(1, inputRows)));
    warming.add(context.warm(job.spec().table(), segments, WARM_WAIT));
    return context.settle(new Command.StagePart(lock, parts++, segments), Outcome.Staged.class);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The next report makes up for a lost one.
  private void reportProgress(double fraction) {
    long now = context.loop().nanos();
    if (now - lastReport >= PROGRESS_GAP.toNanos()) {
      lastReport = now;
      context.metadata().submit(new Command.ReportProgress(lock, fraction));
    }
  }

  private void checkLock() {
    if (cancelled) {
      throw new VarveException(ErrorCode.CANCELLED, "The job's lock has ended");
    }
  }
}
