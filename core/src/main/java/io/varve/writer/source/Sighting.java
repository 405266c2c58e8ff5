package io.varve.writer.source;

import io.varve.cluster.api.WriterApi.TaskSighting;
import io.varve.timeline.Task;
import java.util.SortedMap;

/**
 * Where some of a topic's partitions ended. All that their leaders had acknowledged by {@code
 * atNanos} lies below these offsets, in logs that still led to the task's positions.
 *
 * @param partitions how many the topic had by then, at most
 * @param ends high watermarks, so they count what open transactions hold back
 * @param atNanos when the oldest request behind it was sent, on the clock of the task's loop
 */
public record Sighting(
    String topicId, int partitions, SortedMap<Integer, Long> ends, long atNanos) {
  /** As a router is told of it now. */
  public TaskSighting told(long tableId, Task task, long nowNanos) {
    return new TaskSighting(
        tableId, task.stream(), task.id(), topicId, partitions, ends, nowNanos - atNanos);
  }
}
