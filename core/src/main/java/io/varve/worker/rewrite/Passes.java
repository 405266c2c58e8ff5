package io.varve.worker.rewrite;

import io.varve.schema.Slots;
import io.varve.timeline.Entry;
import io.varve.worker.env.TaskBuffers;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Fetches a piece in as many passes as this worker's disk and pages need, one after another. */
public final class Passes {
  /** What is done with each pass, before its files are deleted. */
  public interface Step {
    CompletableFuture<?> take(InputSplit pass, Inputs fetched, TaskBuffers buffers);
  }

  private final WorkerContext context;
  private final WorkerPool pool;
  private final WorkerPool fetches;
  private final int keyColumn;
  private final boolean urgent;

  /**
   * @param keyColumn the column by which the step divides rows, or -1 if it reads entries whole
   * @param urgent whether the piece is small, and must not wait for others' room
   */
  public Passes(
      WorkerContext context, WorkerPool pool, WorkerPool fetches, int keyColumn, boolean urgent) {
    this.context = context;
    this.pool = pool;
    this.fetches = fetches;
    this.keyColumn = keyColumn;
    this.urgent = urgent;
  }

  public CompletableFuture<Void> run(InputSplit piece, Step step) {
    InputSplitter splitter = splitter();
    return WorkerPool.inTurn(splitter.cut(piece), pass -> run(pass, splitter.most(), step));
  }

  /** Whether a piece can be fetched at once, as things stand. */
  public boolean takesOne(InputSplit piece) {
    return splitter().cut(piece).size() <= 1;
  }

  /** The same for a step that reads little at a time, so that only the disk's room counts. */
  public boolean downloadsInOne(InputSplit piece) {
    List<Inputs.Span> spans = Inputs.spans(piece.entries(), 0);
    return Inputs.bytesOf(spans.stream().filter(this::needsDownload).toList()) <= splitter().most();
  }

  public CompletableFuture<?> runInOne(InputSplit piece, Step step) {
    return run(piece, splitter().most(), step);
  }

  private InputSplitter splitter() {
    long onHeap = context.capacity().heapBytes();
    long disk = Math.max(onHeap, context.scratch().passBytes());
    double scarcity =
        Math.max(1, (double) disk / Math.max(onHeap, context.scratch().passPageBytes()));
    return new InputSplitter(
        keyColumn,
        entry -> (long) ((double) bytesOf(entry) * (isScattered(entry) ? scarcity : 1)),
        disk,
        disk);
  }

  private CompletableFuture<?> run(InputSplit pass, long mostBytes, Step step) {
    long copies = pass.entries().stream().mapToLong(this::copyBytesOf).sum();
    List<Inputs.Span> spans = Inputs.spans(pass.entries(), mostBytes - copies);
    long bytes = Inputs.bytesOf(spans.stream().filter(this::needsDownload).toList()) + copies;
    return context
        .scratch()
        .reserve(bytes <= context.capacity().heapBytes() ? 0 : bytes, urgent)
        .thenCompose(room -> {
          TaskBuffers buffers = new TaskBuffers(context);
          return Inputs.fetch(spans, buffers, pool, fetches)
              .thenCompose(fetched -> step.take(pass, fetched, buffers))
              .whenComplete((_, _) -> {
                buffers.close();
                room.release();
              });
        });
  }

  private boolean needsDownload(Inputs.Span span) {
    return context.objects().localFile(span.range().key()).isEmpty();
  }

  /**
   * Whether every output takes rows from all over an entry. Such entries must fit the pages
   * together, or each output would read them all from the disk again.
   */
  private boolean isScattered(Entry entry) {
    return keyColumn >= 0
        && Long.bitCount(InputSplitter.slotsOf(entry, keyColumn)) > Slots.COUNT / 2;
  }

  private long bytesOf(Entry entry) {
    return entry.stored().file().length() + copyBytesOf(entry);
  }

  /** An entry with another key is first sorted into a copy. */
  private long copyBytesOf(Entry entry) {
    boolean resorted = keyColumn >= 0 && entry.stored().summary().keyColumn() != keyColumn;
    return resorted ? entry.stored().file().length() : 0;
  }
}
