package io.varve.router.console;

import io.varve.base.Interval;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The lineage of the replaces that this router has seen commit. An upgraded segment is committed
 * and merged away within a second or two, so a page that polled for it would mostly miss it.
 */
final class RecentReplaces {
  private static final int MAX_KEPT = 64;

  /** Its commit is among those from {@code first} to {@code last}, since the feed may skip some. */
  private record Kept(long table, long first, long last, Lineage lineage) {
    Kept after(long ofTable, JobSpec undo) {
      // An undo's statement is "UNDO" and the commit.
      long commit = Long.parseLong(String.valueOf(undo.statement()).substring("UNDO ".length()));
      boolean own =
          table == ofTable
              && first <= commit
              && commit <= last
              && undo.interval().overlaps(new Interval(lineage.start(), lineage.end()));
      return own ? new Kept(table, first, last, lineage.asUndone()) : this;
    }
  }

  private final List<Kept> newestFirst = new ArrayList<>();
  private Timeline last = Timeline.EMPTY;

  /**
   * Takes each snapshot of the feed. It does real work only when a lock has ended, or at an undo.
   */
  void follow(Timeline next) {
    for (ReplaceLock lock : locksSinceLast(next)) {
      TableView before = last.table(lock.table());
      TableView after = next.table(lock.table());
      if (next.lock(lock.id()) == null
          && !isUndo(next.job(lock.job()))
          && before != null
          && after != null
          && committed(lock, next, before, after)) {
        Lineage lineage = Lineage.committed(lock, before, after);
        Job job = next.job(lock.job());
        keep(
            job == null
                ? new Kept(after.id(), last.commit() + 1, next.commit(), lineage)
                : new Kept(after.id(), job.commit(), job.commit(), lineage.countedAs(job)));
      }
    }
    for (Job job : next.jobs()) {
      TableView table =
          isUndo(job) && job.commit() > last.commit() ? next.table(job.spec().table()) : null;
      if (table != null) {
        markUndone(table, job.spec());
      }
    }
    last = next;
  }

  /** An undo has no lineage of its own, even if it takes a lock. It marks what it takes back. */
  static boolean isUndo(@Nullable Job job) {
    return job != null && job.spec().kind() == JobSpec.Kind.UNDO;
  }

  /** A short job may take its lock and commit between two snapshots. */
  private List<ReplaceLock> locksSinceLast(Timeline next) {
    List<ReplaceLock> locks = new ArrayList<>(last.locks());
    locks.removeIf(lock -> lock.interval().equals(Interval.NONE));
    for (Job job : next.jobs()) {
      JobSpec spec = job.spec();
      long id = job.lock();
      TableView table = id > last.commit() && job.commit() != 0 ? next.table(spec.table()) : null;
      if (table != null && spec.locksHours()) {
        locks.add(
            new ReplaceLock(
                id,
                spec.table(),
                table.schema(),
                spec.interval(),
                job.lockCommit(),
                job.id(),
                List.of(),
                false));
      }
    }
    return locks;
  }

  synchronized List<Lineage> of(TableView table, int limit) {
    return newestFirst.stream()
        .filter(kept -> kept.table() == table.id())
        .limit(limit)
        .map(Kept::lineage)
        .toList();
  }

  private static boolean committed(
      ReplaceLock lock, Timeline next, TableView before, TableView after) {
    Job job = next.job(lock.job());
    return job != null
        ? job.commit() != 0 && job.lock() == lock.id()
        : after.buckets(lock.interval()).stream().anyMatch(bucket -> bucket.version() == lock.id())
            || before.buckets(lock.interval()).stream()
                .anyMatch(bucket ->
                    !bucket.committed().isEmpty() && after.bucket(bucket.start()) == null);
  }

  private synchronized void markUndone(TableView table, JobSpec undo) {
    newestFirst.replaceAll(kept -> kept.after(table.id(), undo));
  }

  /** The table that has the most makes room. */
  private synchronized void keep(Kept kept) {
    newestFirst.addFirst(kept);
    if (newestFirst.size() > MAX_KEPT) {
      var byTable = newestFirst.stream().collect(Collectors.groupingBy(Kept::table)).values();
      newestFirst.remove(Collections.max(byTable, Comparator.comparingInt(List::size)).getLast());
    }
  }
}
