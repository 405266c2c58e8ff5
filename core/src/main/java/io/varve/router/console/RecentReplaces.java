package io.varve.router.console;

import io.varve.timeline.Job;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The lineage of the replaces that this router has seen commit. An upgraded segment is committed
 * and merged away within a second or two, so a page that polled for it would mostly miss it.
 */
final class RecentReplaces {
  private static final int MAX_KEPT = 64;

  private record Kept(long table, Lineage lineage) {}

  private final Deque<Kept> newestFirst = new ArrayDeque<>();
  private Timeline last = Timeline.EMPTY;

  /** Takes each snapshot of the feed. It does real work only when a lock has ended. */
  void follow(Timeline next) {
    for (ReplaceLock lock : last.locks()) {
      TableView before = last.table(lock.table());
      TableView after = next.table(lock.table());
      if (next.lock(lock.id()) == null
          && before != null
          && after != null
          && committed(lock, next, after)) {
        Lineage lineage = Lineage.committed(lock, before, after);
        Job job = next.job(lock.job());
        keep(new Kept(after.id(), job == null ? lineage : lineage.countedAs(job)));
      }
    }
    last = next;
  }

  synchronized List<Lineage> of(TableView table, int limit) {
    return newestFirst.stream()
        .filter(kept -> kept.table() == table.id())
        .limit(limit)
        .map(Kept::lineage)
        .toList();
  }

  private static boolean committed(ReplaceLock lock, Timeline next, TableView table) {
    Job job = next.job(lock.job());
    return job != null
        ? job.commit() != 0 && job.lock() == lock.id()
        : table.buckets(lock.interval()).stream().anyMatch(bucket -> bucket.version() == lock.id());
  }

  private synchronized void keep(Kept kept) {
    newestFirst.addFirst(kept);
    if (newestFirst.size() > MAX_KEPT) {
      newestFirst.removeLast();
    }
  }
}
