package io.varve.router.scatter;

import io.varve.router.freshness.Age;
import io.varve.timeline.Timeline;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One snapshot, for a query that makes several scans. Stores keep it until it is closed. */
public interface PinnedSnapshot extends AutoCloseable {
  Timeline timeline();

  /** Whether the router could not confirm that it was current. */
  boolean stale();

  /** {@code live} false leaves out uncommitted rows, whatever the query's options say. */
  CompletableFuture<Answer> run(TableScan scan, boolean live);

  /** That of an answer from it which reads no stream's rows. */
  Age age();

  /**
   * Null, unless a scan has failed because its answer would be too old. The query should then start
   * again on the snapshot that this gives.
   */
  @Nullable CompletableFuture<PinnedSnapshot> successor();

  @Override
  void close();
}
