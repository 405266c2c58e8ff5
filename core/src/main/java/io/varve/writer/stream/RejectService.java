package io.varve.writer.stream;

import io.varve.base.ErrorCode;
import io.varve.base.Pools;
import io.varve.base.VarveException;
import io.varve.cluster.api.WriterApi.Replay;
import io.varve.cluster.api.WriterApi.Replayed;
import io.varve.cluster.link.MetaClient;
import io.varve.cluster.node.StreamKeys;
import io.varve.timeline.StreamProgress;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.Timeline;
import io.varve.writer.env.WriterEnv;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks after rejected records, on one thread, which bounds the memory that they take. The writer
 * that reads a stream's first partition merges its files, and any writer reads them in again.
 */
public final class RejectService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RejectService.class);
  private static final long MERGE_PERIOD_MILLIS = 2_000;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Pools.named("rejects"));
  private final MetaClient meta;
  private final RejectRewriter rewriter;

  public RejectService(MetaClient meta, WriterEnv env, StreamKeys keys) {
    this.meta = meta;
    rewriter = new RejectRewriter(env, keys, new SecureRandom()::nextLong);
    var _ =
        thread.scheduleWithFixedDelay(
            this::mergeOwn, MERGE_PERIOD_MILLIS, MERGE_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void mergeOwn() {
    for (TableView table :
        Objects.requireNonNullElse(meta.feed().current(), Timeline.EMPTY).tables()) {
      for (Task task : table.tasks()) {
        if (task.session() == meta.session().id() && task.partitions().contains(0)) {
          merge(table.name(), task.stream());
        }
      }
    }
  }

  private void merge(String table, String stream) {
    try {
      StreamProgress kept = meta.progress(table, stream).join();
      rewriter.merge(table, stream, kept.rejectedFiles());
      rewriter.merge(table, stream, kept.heldFiles());
    } catch (RuntimeException failure) {
      LOG.info(
          "The rejected records of stream {} of table {} will be merged later: {}",
          stream,
          table,
          VarveException.of(failure).getMessage());
    }
  }

  public CompletableFuture<Replayed> replay(Replay replay) {
    return CompletableFuture.supplyAsync(
        () -> {
          TableView table = meta.latest().join().requireTable(replay.table());
          StreamProgress kept = meta.progress(replay.table(), replay.stream()).join();
          if (meta.latest().join().requireTable(replay.table()).id() != table.id()) {
            throw new VarveException(
                ErrorCode.CONFLICT,
                "Another table has taken the name " + replay.table() + " meanwhile");
          }
          if (table.stream(replay.stream()) == null) {
            throw new VarveException(
                ErrorCode.NOT_FOUND,
                "Stream "
                    + replay.stream()
                    + " was deleted: create it again, to say how its records are read");
          }
          return rewriter.replay(
              table,
              replay.stream(),
              kept.rejectedFiles(),
              replay.ignoresReplaces() ? null : kept.refills(),
              replay.ignoresMoves() ? List.of() : kept.formerSources(),
              replay.after(),
              meta.retentionMillis().join());
        },
        thread);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
