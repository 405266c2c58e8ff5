package io.varve.router.ingest;

import io.varve.timeline.StreamProgress;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.TaskCut;
import io.varve.timeline.Timeline;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How far a router's queries have a stream's rows. They may be on an earlier commit than the one
 * that the leader has told of, while stores load it.
 */
record ServedOffsets(TableView table, StreamView stream, StreamProgress progress) {
  boolean haveAllCommitted(@Nullable Timeline served, @Nullable Timeline heard) {
    Map<Integer, Long> offsets = at(served, heard);
    return progress.committed().entrySet().stream()
        .allMatch(each -> each.getValue() <= offsets.getOrDefault(each.getKey(), 0L));
  }

  /**
   * Each partition's offset below which the served timeline is known to have all rows.
   *
   * @param heard the latest timeline that the router has
   */
  Map<Integer, Long> at(@Nullable Timeline served, @Nullable Timeline heard) {
    // A unique table has no live rows, and its progress is what is served.
    if (table.schema().hasIdentity()) {
      return progress.committed();
    }
    Map<Integer, Long> offsets = new HashMap<>(isCurrent(served) ? progress.committed() : Map.of());
    TableView then = tableIn(served);
    TableView now = isCurrent(heard) ? tableIn(heard) : null;
    if (then == null) {
      return offsets;
    }
    for (Task task : then.tasksOf(stream.name())) {
      TaskCut cut = Objects.requireNonNullElse(then.cut(task.id()), TaskCut.startOf(task));
      TaskCut latest = now == null ? null : now.cut(task.id());
      for (int i = 0; i < task.partitions().size(); i++) {
        int partition = task.partitions().get(i);
        boolean unread = latest != null && latest.offsets().get(i) == 0;
        offsets.merge(
            partition,
            unread ? progress.committed().getOrDefault(partition, 0L) : cut.offsets().get(i),
            Math::max);
      }
    }
    return offsets;
  }

  private boolean isCurrent(@Nullable Timeline timeline) {
    return timeline != null && timeline.commit() >= progress.commit();
  }

  /** The same table, if its stream reads the same topic there. */
  private @Nullable TableView tableIn(@Nullable Timeline timeline) {
    TableView found = timeline == null ? null : timeline.table(table.name());
    StreamView own = found == null || found.id() != table.id() ? null : found.stream(stream.name());
    return own != null && Objects.equals(own.topicId(), stream.topicId()) ? found : null;
  }
}
