package io.varve.timeline;

import io.varve.base.Interval;
import io.varve.base.Since;
import io.varve.timeline.index.Order;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Marks when the request for a backfill arrived. Its router then lists the files and waits for the
 * streams, so the job is queued seconds later. It lasts until that job's first lock.
 *
 * @param deadline on the lease clock, by which the job must be queued
 * @param job 0 until it is
 * @param ends by topic id and partition, the offset from which records came after the request
 * @param lateCommits those of streams whose rows in its hours are all of such records
 */
@Since(5)
public record Arrival(
    long id,
    Interval interval,
    long deadline,
    long job,
    Map<String, Map<Integer, Long>> ends,
    List<Long> lateCommits) {
  static final Order<Long, Arrival> ORDER = Order.byLong(Arrival::id);

  public Arrival(long id, Interval interval, long deadline, long job) {
    this(id, interval, deadline, job, Map.of(), List.of());
  }

  public Arrival queuedAs(long queued) {
    return new Arrival(id, interval, deadline, queued, ends, lateCommits);
  }

  /** Whether a topic's commits must still keep to one side. All that follow the job are carried. */
  public boolean divides(String topicId) {
    return job == 0 && ends.containsKey(topicId);
  }

  public long endOf(String topicId, int partition) {
    return ends.getOrDefault(topicId, Map.of()).getOrDefault(partition, 0L);
  }

  /** Raises a topic's ends to these offsets. */
  public Arrival reaching(String topicId, Map<Integer, Long> offsets) {
    Map<Integer, Long> raised = new TreeMap<>(ends.getOrDefault(topicId, Map.of()));
    offsets.forEach((partition, offset) -> raised.merge(partition, offset, Math::max));
    Map<String, Map<Integer, Long>> all = new TreeMap<>(ends);
    all.put(topicId, raised);
    return new Arrival(id, interval, deadline, job, all, lateCommits);
  }

  public Arrival withLateCommit(long commit) {
    List<Long> more = Stream.concat(lateCommits.stream(), Stream.of(commit)).toList();
    return new Arrival(id, interval, deadline, job, ends, more);
  }
}
