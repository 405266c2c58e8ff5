package io.varve.cluster.metadata;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.timeline.HiddenRows;
import io.varve.timeline.NamedSnapshot;
import io.varve.timeline.Positions;
import io.varve.timeline.StreamProgress;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The metadata service as other roles see it.
 *
 * <p>Each call finds the leader and retries by itself for 8 s, then fails with {@code NO_QUORUM}.
 * Reads reflect everything acknowledged before they were made. Futures may end on an I/O thread, so
 * what follows them must not block.
 */
public interface Metadata extends CommandSink {
  /** How long a feed may take to bring a commit that the leader has named. */
  Duration FEED_LAG_LIMIT = Duration.ofSeconds(5);

  Duration USUAL_FEED_LAG = Duration.ofSeconds(1);

  /** The latest acknowledged commit. */
  CompletableFuture<Long> latestCommit();

  /** A timeline with everything that was acknowledged before this call. */
  default CompletableFuture<Timeline> latest(TimelineFeed feed) {
    return latestCommit()
        .thenCompose(commit ->
            feed.await(commit, USUAL_FEED_LAG).exceptionallyCompose(_ -> late(feed, commit)));
  }

  /**
   * A feed that has lost the leader gets the commit from others in the end. The caller's next
   * command would only then begin its own wait for a leader.
   */
  private CompletableFuture<Timeline> late(TimelineFeed feed, long commit) {
    CompletableFuture<?> stillLed = latestCommit();
    return reaching(feed, commit, FEED_LAG_LIMIT.minus(USUAL_FEED_LAG))
        .thenCompose(timeline -> stillLed.thenApply(_ -> timeline));
  }

  /** Awaits a commit that the leader has named. A feed that lacks it has lost that leader. */
  static CompletableFuture<Timeline> reaching(TimelineFeed feed, long commit, Duration limit) {
    return feed.await(commit, limit)
        .exceptionally(thrown -> {
          VarveException failure = VarveException.of(thrown);
          throw failure.code() == ErrorCode.TIMEOUT
              ? new VarveException(
                  ErrorCode.NO_QUORUM, "Lost the metadata leader. " + failure.getMessage())
              : failure;
        });
  }

  CompletableFuture<Positions> positions(String table);

  /** What was committed when a replace lock was granted. {@code NOT_FOUND} long after it ended. */
  CompletableFuture<Positions> positionsAt(long lock);

  CompletableFuture<StreamProgress> progress(String table, String stream);

  /** Retention has dropped no row of a table from this time on. */
  CompletableFuture<Long> retainedFrom(String table);

  CompletableFuture<HiddenRows> hiddenRows(HiddenRows.After after);

  CompletableFuture<TakenFiles.Found> takenFiles(TakenFiles.Search search);

  CompletableFuture<NamedSnapshot.All> snapshots();

  /** The timeline that a running replace reads, or the one of the named snapshot at that commit. */
  CompletableFuture<Timeline> input(long lock);
}
