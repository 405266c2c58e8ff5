package io.varve.timeline;

import io.varve.base.Interval;
import java.util.List;
import java.util.stream.Stream;

/**
 * A backfill of version 5 of the rules that has yet to get its first lock. Its files were fixed by
 * its request, so it must not hide a row that was appended since.
 *
 * @param job 0 while its router still prepares it
 * @param arrival the commit of its {@link Arrival}, or of its job if it has none
 * @param cut the commit by which its router has had the streams commit what the files may hold
 * @param lateCommits see {@link Arrival}
 */
public record WaitingBackfill(
    long job, Interval interval, long arrival, long cut, List<Long> lateCommits) {
  public static List<WaitingBackfill> of(List<Job> jobs, TableView table) {
    Stream<Arrival> queued =
        jobs.stream()
            .filter(job -> isWaiting(job) && isOne(job.spec(), table))
            .map(job -> arrivalOf(job, table));
    return Stream.concat(queued, table.arrivals().stream().filter(each -> each.job() == 0))
        .filter(arrival -> arrival.cut() == null)
        .map(arrival -> of(arrival, table))
        .toList();
  }

  public static WaitingBackfill of(Job job, TableView table) {
    return of(arrivalOf(job, table), table);
  }

  /** A unique table counts no event twice, so its streams' rows may all be carried. */
  public static WaitingBackfill of(Arrival arrival, TableView table) {
    long queued = arrival.job() == 0 ? Long.MAX_VALUE : arrival.job();
    long cut = table.schema().hasIdentity() ? arrival.id() : queued;
    return new WaitingBackfill(
        arrival.job(), arrival.interval(), arrival.id(), cut, arrival.lateCommits());
  }

  private static Arrival arrivalOf(Job job, TableView table) {
    return table.arrivals().stream()
        .filter(arrival -> arrival.job() == job.id())
        .findAny()
        .orElseGet(() -> new Arrival(job.id(), job.spec().interval(), 0, job.id()));
  }

  public static boolean isWaiting(Job job) {
    return job.state() == Job.State.QUEUED && job.attempts() == 0;
  }

  public static boolean isOne(JobSpec spec, TableView table) {
    return spec.kind() == JobSpec.Kind.BACKFILL
        && spec.locksHours()
        && spec.changesRows()
        && spec.table().equals(table.name());
  }

  public WaitingBackfill within(Interval hours) {
    return new WaitingBackfill(job, interval.intersect(hours), arrival, cut, lateCommits);
  }

  /** Whether its hours have rows that came later, and that no replace has read. */
  public boolean hasLaterAppendsIn(TableView table) {
    return table.buckets(interval).stream()
        .anyMatch(bucket ->
            !strandedIn(bucket).isEmpty()
                || bucket.committedAfter(cut).stream().anyMatch(entry -> !isOutput(entry, bucket)));
  }

  /** Merges keep the commit of a replace's output, and no append has that of a lock. */
  private static boolean isOutput(Entry entry, Bucket bucket) {
    return entry.lastCommit() == bucket.version()
        || (entry.source() == Entry.Source.REPLACE && !entry.sentByAClient());
  }

  /** Whether an entry of its hours came after the request, and yet lies before the cut. */
  boolean isStranded(Entry entry) {
    return arrival < entry.lastCommit()
        && entry.lastCommit() <= cut
        && (entry.sentByAClient() || lateCommits.contains(entry.lastCommit()));
  }

  public List<Entry> strandedIn(Bucket bucket) {
    return bucket.committedAfter(arrival).stream().filter(this::isStranded).toList();
  }

  /** Its own cut, or the lock of the last replace that has passed it, whose output it must hide. */
  public long cutIn(TableView table) {
    return table.buckets(interval).stream().mapToLong(Bucket::version).reduce(cut, Math::max);
  }

  /** Whether all that was appended since its own cut lies wholly after a commit. */
  public boolean canCutAt(long commit, TableView table) {
    return table.buckets(interval).stream()
        .allMatch(bucket ->
            bucket.committedAfter(cut).stream()
                .allMatch(entry -> isOutput(entry, bucket) || entry.firstCommit() > commit));
  }
}
