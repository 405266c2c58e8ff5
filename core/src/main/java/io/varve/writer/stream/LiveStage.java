package io.varve.writer.stream;

import io.varve.base.Loop;
import io.varve.cluster.api.LiveApi;
import io.varve.cluster.api.LiveApi.LivePoll;
import io.varve.cluster.api.LiveApi.LiveReply;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.writer.live.BucketedRows;
import io.varve.writer.live.LiveLog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Shows a task's rows before their commit: stores fetch its chunks, and its cut counts them. */
final class LiveStage {
  private final LiveLog log;
  private final CutReporter reporter;
  private final Followers followers;
  private boolean thinBacklog;

  LiveStage(Loop loop, Duration pollHold, CutReporter reporter) {
    this.reporter = reporter;
    log = new LiveLog(loop, pollHold);
    followers = new Followers(loop);
  }

  /**
   * For any thread. A store counts as having taken the parts that it was sent, since those are few
   * and small.
   */
  CompletableFuture<LiveReply> poll(LivePoll poll, Consumer<LiveReply> parts) {
    followers.hear(poll);
    if (poll.need() == LiveApi.Need.ROOM) {
      return CompletableFuture.completedFuture(LiveReply.nothingAfter(poll.afterSeq()));
    }
    return log.poll(poll, parts.andThen(part -> followers.hear(poll.after(part.seq()))));
  }

  void publish(long[] origins, BucketedRows rows) {
    log.publish(origins, rows);
    followers.published(log.seq());
  }

  /** It stands for a commit's backlog, so that stores go on asking, and say how far they are. */
  void publishEmptyChunk(TableSchema schema) {
    publish(new long[0], new BucketedRows(new long[0], new int[0], RowBatch.empty(schema.types())));
  }

  long lastChunk() {
    return log.seq();
  }

  /** Says that the chunks so far hold exactly the task's uncommitted rows below these offsets. */
  void reportCut(List<Long> offsets) {
    reporter.reached(log.seq(), offsets);
  }

  boolean hasReportedAll() {
    return reporter.hasReported(log.seq());
  }

  /** See {@link CutReporter#isStuck}. */
  boolean isCutStuck() {
    return reporter.isStuck();
  }

  /**
   * Whether reading should wait for the stores, which are then made to say how far they are. A
   * backlog needs no room in their tails, unless its last commit did.
   */
  boolean awaitsStores(boolean readsBacklog) {
    boolean behind = followers.behind(!readsBacklog || thinBacklog);
    if (behind) {
      log.endPushes();
    }
    return behind;
  }

  void committed(Generation generation, long lastChunk, long commit) {
    reporter.committed(lastChunk);
    log.markCommitted(lastChunk, generation.liveBytes());
    thinBacklog = generation.hasThinBacklog();
    if (generation.rows() > 0) {
      followers.committed(commit);
    }
  }

  /** See {@link LiveLog#trim}. */
  void trim(long spareBytes) {
    log.trim(spareBytes);
  }

  void close() {
    log.close();
  }
}
