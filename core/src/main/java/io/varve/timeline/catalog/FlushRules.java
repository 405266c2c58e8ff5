package io.varve.timeline.catalog;

import io.varve.timeline.Flush;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.index.Index;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives writers a bounded time to commit the rows that a user could see before a replace. */
final class FlushRules {
  /** For a task that is stalled, or has no writer. */
  static final long WAIT_MILLIS = 4_000;

  /** More, for one that is at work: a lease, an election and a slow upload may all come first. */
  static final long FURTHER_WAIT_MILLIS = 16_000;

  private final State state;

  FlushRules(State state) {
    this.state = state;
  }

  /**
   * Only a task with a pending origin, or the predecessor of one that inherits, can have shown a
   * row. If one ends meanwhile, the flush waits for its successor to read those rows again.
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
      List<Long> left =
          flush.tasks().stream().filter(id -> isAwaited(table.task(id), flush)).toList();
      if (left.size() < flush.tasks().size()) {
        update(table.name(), new Flush(flush.id(), flush.deadline(), left));
      }
    }
  }

  private boolean isAwaited(@Nullable Task task, Flush flush) {
    long late = state.now - flush.deadline();
    if (!state.rules.since(Rules.V2)) {
      return late < 0;
    }
    return task != null
        && late < (task.session() != 0 && task.error() == null ? FURTHER_WAIT_MILLIS : 0);
  }

  private void update(String name, Flush flush) {
    TableView table = state.table(name);
    Index<Long, Flush> flushes = table.flushIndex();
    state.put(
        table.withFlushes(
            flush.tasks().isEmpty() ? flushes.without(flush.id()) : flushes.with(flush)));
  }
}
