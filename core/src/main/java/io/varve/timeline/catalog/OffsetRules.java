package io.varve.timeline.catalog;

import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.TaskOffsets;
import io.varve.timeline.index.Index;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Copies streams' committed offsets into the timeline, so that a router knows which records a
 * commit holds. It runs after each log entry, whichever commands have moved them.
 */
record OffsetRules(State state, InboxRules inboxes) {
  @SuppressWarnings("ReferenceEquality") // What a commit did not change is the same object.
  void publishChangesSince(State before) {
    if (!state.rules.since(Rules.V6)) {
      return;
    }
    Set<String> changed = new TreeSet<>();
    if (!before.rules.since(Rules.V6)) {
      state.tables.forEach(table -> changed.add(table.name()));
    }
    before.tables.compareWith(
        state.tables,
        (old, now) -> {
          if (now != null && (old == null || old.tasks() != now.tasks())) {
            changed.add(now.name());
          }
        });
    before.tableBooks.compareWith(
        state.tableBooks,
        (old, now) -> {
          if (now != null && old != null && old.offsets() != now.offsets()) {
            changed.add(now.name());
          }
        });
    changed.forEach(this::publish);
  }

  private void publish(String name) {
    TableView table = state.table(name);
    Index<Long, TaskOffsets> all = table.committedIndex();
    for (TaskOffsets each : table.committedIndex()) {
      all = table.task(each.task()) == null ? all.without(each.task()) : all;
    }
    for (Task task : table.tasks()) {
      var now = new TaskOffsets(task.id(), offsetsOf(table, task));
      all = now.equals(all.find(task.id())) ? all : all.with(now);
    }
    state.put(table.withCommitted(all));
    // Commits without rows get no seal. Behind an append, they show with that append's.
    if (state.table(name).inbox().appends().stream().allMatch(append -> append.read() == null)) {
      inboxes.publishOffsets(name);
    }
  }

  private List<Long> offsetsOf(TableView table, Task task) {
    StreamView stream = Objects.requireNonNull(table.stream(task.stream()));
    TableBook book = state.book(table.name());
    return task.partitions().stream()
        .map(partition -> book.position(Objects.requireNonNull(stream.topicId()), partition))
        .map(next -> next == null ? 0 : Math.max(0, next.offset()))
        .toList();
  }
}
