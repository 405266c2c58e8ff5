package io.varve.timeline.catalog;

import io.varve.timeline.Flush;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.index.Index;
import java.util.List;
import java.util.Objects;

/** Gives writers a bounded time to commit the rows that a user could see before a replace. */
final class FlushRules {
  static final long WAIT_MILLIS = 4_000;

  private final State state;

  FlushRules(State state) {
    this.state = state;
  }

  /**
   * Only a task with a pending origin, or the predecessor of one that inherits, can have shown a
   * row. If one ends meanwhile, the flush runs to its deadline, which gives the successor time to
   * read those rows again.
   */
  Outcome request(String name) {
    TableView table = state.table(name);
    List<Long> busy =
        table.tasks().stream()
            .filter(task -> task.inherits() || hasPendingOrigins(task))
            .map(Task::id)
            .toList();
    update(name, new Flush(state.commit, state.now + WAIT_MILLIS, busy));
    return state.done();
  }

  private boolean hasPendingOrigins(Task task) {
    return !Objects.requireNonNull(state.taskBooks.find(task.id())).allocations().isEmpty();
  }

  void acknowledge(String table, long task, long through) {
    for (Flush flush : state.table(table).flushes()) {
      if (flush.id() <= through && flush.tasks().contains(task)) {
        List<Long> others = flush.tasks().stream().filter(other -> other != task).toList();
        update(table, new Flush(flush.id(), flush.deadline(), others));
      }
    }
  }

  void expire(TableView table) {
    for (Flush flush : table.flushes()) {
      if (flush.deadline() <= state.now) {
        update(table.name(), new Flush(flush.id(), flush.deadline(), List.of()));
      }
    }
  }

  private void update(String name, Flush flush) {
    TableView table = state.table(name);
    Index<Long, Flush> flushes = table.flushIndex();
    state.put(
        table.withFlushes(
            flush.tasks().isEmpty() ? flushes.without(flush.id()) : flushes.with(flush)));
  }
}
