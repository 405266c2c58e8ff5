package io.varve.worker.job;

import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.SuspectBody;
import io.varve.base.VarveException;
import io.varve.cluster.ErasedRows;
import io.varve.cluster.api.StoreApi;
import io.varve.cluster.api.WorkerApi;
import io.varve.cluster.metadata.MetaApi;
import io.varve.input.BatchReader;
import io.varve.input.InputFormat;
import io.varve.input.Provenance;
import io.varve.input.RowKind;
import io.varve.input.TimeWindow;
import io.varve.schema.TableSchema;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.rewrite.Packer;
import io.varve.worker.rewrite.ReplaceWriter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Turns the parts of a replace from outside into staged segments. Any thread may call it. */
public final class PartStager {
  private static final Duration WARM_WAIT = Duration.ofSeconds(2);

  /** A small text can make many wide rows, which would hold a thread for minutes. */
  private static final long MAX_PARSED_BYTES = 384 << 20;

  private final WorkerContext context;
  private final long maxQueuedBytes;
  private final AtomicLong queuedBytes = new AtomicLong();

  /** Parts are refused as {@code OVERLOADED} while more than this many bytes of them wait. */
  public PartStager(WorkerContext context, long maxQueuedBytes) {
    this.context = context;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /** Stages a part, given a timeline that has every column added before it was sent. */
  public CompletableFuture<Outcome.Staged> stage(WorkerApi.Part part, Timeline timeline) {
    ReplaceLock lock = timeline.lock(part.lock());
    if (lock == null || lock.job() != 0) {
      return refuse(ErrorCode.CONFLICT, "Replace " + part.lock() + " is not open for parts");
    }
    long bytes = part.body().length;
    if (queuedBytes.getAndAdd(bytes) > maxQueuedBytes) {
      queuedBytes.addAndGet(-bytes);
      return refuse(
          ErrorCode.OVERLOADED, "The worker has too many parts waiting: send this one again");
    }
    return context
        .jobs()
        .supply(() -> upload(part, lock, timeline.requireTable(lock.table())))
        .whenComplete((_, _) -> queuedBytes.addAndGet(-bytes))
        .thenCompose(staging ->
            warm(new StoreApi.Warm(lock.table(), staging.segments(), false))
                .thenCompose(_ ->
                    // Not retried here: the client hears of an unknown outcome, and sends the part
                    // again.
                    context.metadata().submit(staging, Outcome.Staged.class)));
  }

  /** A client waits for this, and stores go on loading until it commits. */
  private CompletableFuture<Void> warm(StoreApi.Warm segments) {
    CompletableFuture<Void> over = context.warm(segments, WARM_WAIT);
    context.loop().schedule(WARM_WAIT, () -> over.complete(null));
    return over;
  }

  private Command.StagePart upload(WorkerApi.Part part, ReplaceLock lock, TableView table) {
    if (part.rows() != RowKind.EVENTS && part.format() != InputFormat.COLUMNS) {
      requireSameNames(lock.schema(), table.schema(), part.rows() == RowKind.STORED);
    }
    return new SuspectBody("part", table.id(), Long.toString(part.part()), part.body())
        .read(context.suspects(), () -> upload(part, lock, table.schema(), ErasedRows.of(table)));
  }

  private Command.StagePart upload(
      WorkerApi.Part part, ReplaceLock lock, TableSchema schema, ErasedRows erased) {
    Packer packer = new Packer(context);
    ReplaceWriter result =
        new ReplaceWriter(schema, lock.interval(), context.capacity().heldBytes(), packer);
    AtomicLong parsed = new AtomicLong();
    long hash =
        BatchReader.stream(
                part.body(),
                part.format(),
                schema,
                new Provenance(lock.table(), part.rows()),
                TimeWindow.replacing(lock.interval()),
                rows -> {
                  if (parsed.addAndGet(rows.heapBytes()) > MAX_PARSED_BYTES) {
                    throw new VarveException(
                        ErrorCode.TOO_LARGE,
                        "The part has too many rows for their width: split it");
                  }
                  result.add(erased.dropFromReplace(rows));
                })
            .digest();
    result.flush();
    var staging =
        new Command.StagePart(lock.id(), part.part(), packer.finish(), false, hash, part.sending());
    if (Mappers.BINARY.writerFor(Command.class).writeValueAsBytes(staging).length
        > MetaApi.MAX_COMMAND_BYTES) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "The part has too many buckets for its width: split it by time");
    }
    return staging;
  }

  /**
   * A query under the lock has the names of that time, while a part is read by today's.
   *
   * @param stored otherwise a column that has a field of its own does not go by its name
   */
  private static void requireSameNames(TableSchema locked, TableSchema now, boolean stored) {
    for (int id : now.liveIds()) {
      String name = now.columns().get(id).name();
      boolean byName = stored || now.columns().get(id).field().equals(name);
      if (byName && locked.indexOf(name) >= 0 && locked.indexOf(name) != id) {
        throw new VarveException(
            ErrorCode.CONFLICT,
            "The name %s has passed to another column since the lock. Take a new lock, or give rows=events if these rows are events"
                .formatted(name));
      }
    }
  }

  private static CompletableFuture<Outcome.Staged> refuse(ErrorCode code, String message) {
    return CompletableFuture.failedFuture(new VarveException(code, message));
  }
}
