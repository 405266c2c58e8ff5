package io.varve.timeline;

import io.varve.base.Interval;
import java.util.List;

/**
 * A backfill that has yet to get its first lock. Its files were fixed by its request, so it must
 * not hide a row that was appended since. Its router has had the live rows committed first.
 *
 * @param id of its job, which is the commit of that request
 */
public record WaitingBackfill(long id, Interval interval) {
  public static List<WaitingBackfill> of(List<Job> jobs, TableView table) {
    return jobs.stream()
        .filter(job -> job.state() == Job.State.QUEUED && job.attempts() == 0)
        .filter(job -> isOne(job.spec(), table))
        .map(job -> new WaitingBackfill(job.id(), job.spec().interval()))
        .toList();
  }

  public static boolean isOne(JobSpec spec, TableView table) {
    return spec.kind() == JobSpec.Kind.BACKFILL
        && spec.locksHours()
        && spec.changesRows()
        && spec.table().equals(table.name());
  }

  /** Whether its hours have rows that came later, and that no replace has read. */
  public boolean hasLaterAppendsIn(TableView table) {
    return table.buckets(interval).stream()
        .anyMatch(bucket ->
            bucket.committedAfter(id).stream()
                .anyMatch(entry ->
                    entry.source() != Entry.Source.REPLACE
                        || entry.lastCommit() > bucket.version()));
  }

  /** Whether each entry's commits still tell on which side of the request its rows came. */
  public boolean canCut(TableView table) {
    return table.buckets(interval).stream()
        .allMatch(bucket ->
            bucket.version() < id
                && bucket.committedAfter(id).stream().allMatch(entry -> entry.firstCommit() > id));
  }
}
