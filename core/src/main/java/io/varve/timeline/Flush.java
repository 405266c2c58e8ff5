package io.varve.timeline;

import io.varve.timeline.index.Order;
import java.util.List;

/**
 * A request that tasks commit their live rows now, because a replace wants to lock them. It
 * disappears once each task has sent a commit that names it, or at its deadline.
 *
 * @param deadline on the catalog's lease clock
 */
public record Flush(long id, long deadline, List<Long> tasks) {
  static final Order<Long, Flush> ORDER = Order.byLong(Flush::id);
}
