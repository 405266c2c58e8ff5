package io.varve.router.freshness;

import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.TaskCut;
import io.varve.timeline.TaskOffsets;
import java.util.List;
import java.util.Map;

/**
 * The times until which a table at one commit has all its streams' events.
 *
 * @param liveNanos with its live rows
 * @param lagsFromNanos a live answer to a later query is lagging
 * @param allowedNanos the age that its strictest stream allows
 */
record Watermark(long liveNanos, long committedNanos, long lagsFromNanos, long allowedNanos) {
  static final long NEVER = Long.MIN_VALUE;

  /** {@code nextTask} is as in {@link TopicSightings#watermark}. The table must have a stream. */
  static Watermark of(TableView table, long nextTask, Map<String, TopicSightings> byTopic) {
    long live = Long.MAX_VALUE;
    long committed = Long.MAX_VALUE;
    long lagsFrom = Long.MAX_VALUE;
    long leastAllowed = Long.MAX_VALUE;
    boolean partial = table.lacksLiveRows();
    for (StreamView stream : table.streams()) {
      TopicSightings sightings =
          stream.state() == StreamView.State.RUNNING
              ? byTopic.getOrDefault(stream.topicId(), TopicSightings.NONE)
              : TopicSightings.NONE;
      long own = partial ? NEVER : sightings.watermark(visible(table, stream, true), nextTask);
      long allowed = Drift.nanosWithin(stream.spec().lateAfter().toMillis());
      live = Math.min(live, own);
      committed = Math.min(committed, sightings.watermark(visible(table, stream, false), nextTask));
      lagsFrom = Math.min(lagsFrom, own + allowed);
      leastAllowed = Math.min(leastAllowed, allowed);
    }
    return new Watermark(live, committed, lagsFrom, leastAllowed);
  }

  /** For each partition, the offset below which an answer has every row. */
  private static long[] visible(TableView table, StreamView stream, boolean live) {
    long[] offsets = new long[stream.partitions()];
    if (table.schema().hasIdentity()) {
      Map<String, Map<Integer, Long>> byTopic = table.inbox().sealed();
      Map<Integer, Long> sealed =
          byTopic == null || stream.topicId() == null
              ? Map.of()
              : byTopic.getOrDefault(stream.topicId(), Map.of());
      for (int partition = 0; partition < offsets.length; partition++) {
        offsets[partition] = Math.max(0, sealed.getOrDefault(partition, 0L));
      }
      return offsets;
    }
    for (Task task : table.tasksOf(stream.name())) {
      TaskOffsets committed = table.committedIndex().find(task.id());
      if (committed != null) {
        raise(offsets, task, committed.next());
      }
      TaskCut cut = table.cut(task.id());
      if (live && cut != null) {
        raise(offsets, task, cut.offsets());
      }
    }
    return offsets;
  }

  private static void raise(long[] offsets, Task task, List<Long> own) {
    for (int i = 0; i < own.size(); i++) {
      int partition = task.partitions().get(i);
      offsets[partition] = Math.max(offsets[partition], own.get(i));
    }
  }

  /** A later commit may have rows that were pushed, or another stream. */
  Age ageOf(Served served, Demand query) {
    long current = served.currentAtNanos();
    return Age.of(
        Math.min(current, query.live() ? liveNanos : committedNanos),
        query.askedAtNanos(),
        query.live() && query.askedAtNanos() > Math.min(lagsFromNanos, current + allowedNanos));
  }
}
