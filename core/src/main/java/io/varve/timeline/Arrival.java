package io.varve.timeline;

import io.varve.base.Interval;
import io.varve.base.Since;
import io.varve.timeline.index.Order;

/**
 * Marks when the request for a backfill arrived. Its router then lists the files and waits for the
 * streams, so the job is queued seconds later. It lasts until that job's first lock.
 *
 * @param deadline on the lease clock, by which the job must be queued
 * @param job 0 until it is
 */
@Since(5)
public record Arrival(long id, Interval interval, long deadline, long job) {
  static final Order<Long, Arrival> ORDER = Order.byLong(Arrival::id);

  public Arrival queuedAs(long queued) {
    return new Arrival(id, interval, deadline, queued);
  }
}
