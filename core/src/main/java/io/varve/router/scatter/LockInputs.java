package io.varve.router.scatter;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.Metadata;
import io.varve.timeline.Job;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Keeps what a few locks read, so that their queries share one copy. */
final class LockInputs {
  private static final int KEPT = 4;

  /** A rename or a swap gives an input's tables other names, and an erasure takes one away. */
  private record Version(long lock, List<String> names, List<Long> ids, List<Long> erasures) {}

  private final Metadata metadata;
  private final Executor builders;
  private final AsyncCache<Version, Snapshot> kept =
      Caffeine.newBuilder().maximumSize(KEPT).executor(Runnable::run).buildAsync();

  LockInputs(Metadata metadata, Executor builders) {
    this.metadata = metadata;
    this.builders = builders;
  }

  /** {@code now} has all that was acknowledged before the query. */
  CompletableFuture<Snapshot> get(long id, Timeline now) {
    ReplaceLock lock = now.lock(id);
    if (lock == null) {
      throw new VarveException(ErrorCode.NOT_FOUND, "Replace " + id + " is not running");
    }
    var version =
        new Version(
            id,
            now.tables().stream().map(TableView::name).toList(),
            now.tables().stream().map(TableView::id).toList(),
            now.jobs().stream().filter(job -> job.erasure() != null).map(Job::id).toList());
    return kept.get(
        version,
        (_, _) -> metadata.input(id).thenApplyAsync(input -> hiddenBy(lock, input), builders));
  }

  private static Snapshot hiddenBy(ReplaceLock lock, Timeline input) {
    List<TableView> tables =
        input.tables().stream()
            .map(table ->
                table.name().equals(lock.table()) ? table.restrictedTo(lock.interval()) : table)
            .toList();
    return Snapshot.EMPTY.advancedTo(Timeline.ofTables(input.commit(), input.nextOrigin(), tables));
  }
}
