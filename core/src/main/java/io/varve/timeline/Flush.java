package io.varve.timeline;

import io.varve.timeline.index.Order;
import java.util.List;
import java.util.stream.Stream;

/**
 * A request that tasks commit their live rows now, because a replace wants to lock them. It
 * disappears once each task has sent a commit that names it, or has had its time.
 *
 * @param deadline on the catalog's lease clock, for tasks that are not at work
 */
public record Flush(long id, long deadline, List<Long> tasks) {
  static final Order<Long, Flush> ORDER = Order.byLong(Flush::id);

  public Flush awaiting(long task) {
    return new Flush(id, deadline, Stream.concat(tasks.stream(), Stream.of(task)).toList());
  }
}
