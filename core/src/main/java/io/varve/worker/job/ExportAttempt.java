package io.varve.worker.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.cluster.api.WorkerApi;
import io.varve.objects.LakeFolder;
import io.varve.schema.Slots;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.Node;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.Run;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.lake.ExportFolder;
import io.varve.worker.rewrite.BinPacking;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Has an export's files written as drafts, and publishes them as {@link ExportFolder} describes.
 */
final class ExportAttempt implements Sharing.Steps<List<Entry>> {
  private final WorkerContext context;
  private final Job job;
  private final JobWork work;
  private final Staging staging;
  private final ExportQuery query;
  private final ExportFolder folder;
  private final Queue<WorkerApi.ExportedFile> files = new ConcurrentLinkedQueue<>();
  private volatile List<LakeFolder.Draft> markers = List.of();
  private int pieces;
  private int piecesDone;

  ExportAttempt(WorkerContext context, Job job, JobWork work, Staging staging, ExportQuery query) {
    this.context = context;
    this.job = job;
    this.work = work;
    this.staging = staging;
    this.query = query;
    folder = query.folder();
  }

  /**
   * Whether a restore or a copy lies between a job's request and a commit. Another history then has
   * the same job, and what is in its folder may be that one's.
   */
  static boolean wasRestored(Job job, long commit) {
    return job.id() < CatalogImage.firstCommitOfIncarnationAt(commit);
  }

  CompletableFuture<?> run(
      JobScheduler.Peers peers,
      List<Node> helpers,
      SerialQueue largeQueries,
      LongPredicate hasEnded) {
    Supplier<CompletableFuture<Void>> write =
        () ->
            query.streams()
                ? share(peers, helpers)
                : largeQueries.take(
                    context.loop(), () -> query.writeAll(files::add).thenApply(_ -> null));
    return context
        .jobs()
        .supply(() -> folder.claim(job.lockCommit(), hasEnded))
        .thenComposeAsync(
            missing ->
                switch (missing) {
                  case EVERYTHING -> publish(write.get(), () -> draftMarkers(hasEnded));
                  case THE_MANIFEST -> publish(completedFuture(null), this::draftManifest);
                  case NOTHING -> completedFuture(null);
                },
            context.loop());
  }

  private CompletableFuture<Void> share(JobScheduler.Peers peers, List<Node> helpers) {
    Capacity capacity = context.capacity();
    long rows = Math.max(1, capacity.outputCells() / query.columns().size());
    List<List<Entry>> all =
        BinPacking.of(query.input(), entry -> capacity.weight(Run.rowsOf(entry), 1), rows);
    pieces = all.size();
    return new Sharing<>(context.loop(), peers, job.id(), this)
        .run(all, helpers, context.jobs().width() + 1);
  }

  /**
   * Once a marker may be there, the next attempt may take the export for finished, so only {@link
   * FailedExports} takes anything back.
   */
  private CompletableFuture<Void> publish(CompletableFuture<Void> written, Runnable draftMarkers) {
    Executor pool = context.jobs().executor();
    return written
        .thenRunAsync(draftMarkers, pool)
        .thenCompose(_ -> context.settle(new Command.RenewReplace(work.lock()), Outcome.Done.class))
        .thenCompose(_ -> context.jobs().forEach(List.copyOf(files), file -> publish(file.draft())))
        .thenRunAsync(folder::discardDrafts, pool)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                folder.abandon(markers);
              }
            },
            pool)
        .thenRunAsync(() -> markers.forEach(this::publish), pool);
  }

  private void publish(LakeFolder.Draft draft) {
    work.checkLock();
    folder.publish(draft);
  }

  private void draftMarkers(LongPredicate hasEnded) {
    if (files.isEmpty()) {
      query.filesTo(files::add).endFile();
    }
    // Of two exports to one folder, each now has a draft there, so at least one sees the other.
    var _ = folder.claim(job.lockCommit(), hasEnded);

    markers = folder.draftMarkers(job.id(), job.lockCommit(), query.columns(), List.copyOf(files));
  }

  private void draftManifest() {
    markers = List.of(folder.draftManifest(job.id(), job.lockCommit(), query.columns()));
  }

  @Override
  public CompletableFuture<?> here(List<Entry> piece) {
    return query.write(piece).thenAcceptAsync(this::note, context.loop());
  }

  @Override
  public WorkerApi.Split describe(List<Entry> piece) {
    return new WorkerApi.Split(
        work.lock(), job.spec(), piece.stream().map(Entry::origin).toList(), Slots.ALL, List.of());
  }

  @Override
  public CompletableFuture<?> take(List<Entry> piece, WorkerApi.Uploaded output) {
    return CompletableFuture.runAsync(() -> note(output.exported()), context.loop());
  }

  private void note(List<WorkerApi.ExportedFile> written) {
    files.addAll(written);
    staging.reportProgress((double) ++piecesDone / pieces);
  }
}
