package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.varve.base.Since;
import io.varve.timeline.index.Order;
import java.util.List;

/**
 * How far a task's partitions are committed. They are kept apart from the task, which writers
 * follow, so that a commit wakes none of those.
 *
 * @param next for each of its partitions, the next offset, or 0 if that is not known
 */
@Since(6)
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record TaskOffsets(long task, List<Long> next) {
  static final Order<Long, TaskOffsets> ORDER = Order.byLong(TaskOffsets::task);
}
