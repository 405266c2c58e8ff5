package io.varve.timeline;

import io.varve.base.Interval;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table's {@link BackfillCut cuts}, as the catalog, workers and routers must all read them. */
public record BackfillCuts(TableView table) {
  /** The side of rows that are early for no cut, and so take their own commit. */
  public static final long LATE = 0;

  /** The arrivals that have one, oldest first. */
  public Stream<Arrival> all() {
    return table.arrivals().stream().filter(each -> each.cut() != null);
  }

  public List<Arrival> overlapping(Interval hours) {
    return all().filter(each -> each.interval().overlaps(hours)).toList();
  }

  public Stream<Arrival> over(long bucket) {
    return all().filter(each -> each.interval().contains(bucket));
  }

  public @Nullable Arrival ofJob(long job) {
    return all().filter(each -> each.job() == job).findAny().orElse(null);
  }

  /** The one at which a lock from outside cuts, or a job's. */
  public @Nullable Arrival ofLock(long lock, long job) {
    return job != 0
        ? ofJob(job)
        : all()
            .filter(each -> each.cut() != null && each.cut().lock() == lock)
            .findAny()
            .orElse(null);
  }

  /** The commits that no merge of a bucket's entries or spares may cross. */
  public LongStream positionsOver(long bucket) {
    return over(bucket).mapToLong(Arrival::position);
  }

  /** The oldest cut that a stream's rows of a bucket are early for, or {@link #LATE}. */
  public long sideOf(long bucket, List<Long> lateFor) {
    return over(bucket)
        .filter(each -> each.fills() && !lateFor.contains(each.id()))
        .mapToLong(Arrival::id)
        .findFirst()
        .orElse(LATE);
  }

  /** The same for an append that waits for its seal. No batch is acknowledged before that. */
  public long sideOf(long bucket, Inbox.Append append) {
    if (append.read() == null) {
      return LATE;
    }
    return sideOf(
        bucket,
        all()
            .filter(each -> each.lateCommits().contains(append.commit()))
            .map(Arrival::id)
            .toList());
  }

  /** The oldest cut that hides a bucket's rows of some commit, or {@link #LATE}. */
  public long sideOf(long bucket, Entry entry) {
    return positionsOver(bucket).filter(each -> each >= entry.lastCommit()).min().orElse(LATE);
  }

  /** Whether a unique table must keep a bucket's repeats, since their winners may be hidden. */
  public boolean needSpares(long bucket) {
    Bucket present = table.bucket(bucket);
    return (present != null && present.undoCut() != 0) || over(bucket).findAny().isPresent();
  }

  /** Whether rows of some hours may yet take the commit of a cut. */
  public boolean fillIn(Interval hours) {
    return overlapping(hours).stream().anyMatch(Arrival::fills);
  }

  /** Whether whatever would cut some hours just after a commit must wait for a cut to fill. */
  public boolean holdBack(Interval hours, long commit) {
    return overlapping(hours).stream()
        .anyMatch(
            each -> each.id() <= commit && each.cut() != null && each.cut().holdsUntil() != 0);
  }

  /** Whether some hours have rows or spares that came after one commit and by another. */
  public boolean haveRowsBetween(Interval hours, long after, long through) {
    return Stream.concat(
            table.buckets(hours).stream(),
            table.inbox().spares().stream().filter(each -> hours.contains(each.start())))
        .flatMap(bucket -> bucket.committedAfter(after).stream())
        .anyMatch(entry -> entry.firstCommit() <= through);
  }
}
