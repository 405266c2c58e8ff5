package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.Flush;
import io.varve.timeline.Job;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.index.Index;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has writers commit the rows that a user could see before a replace. Once a task has had its time,
 * the replace goes on without it, unless it may have shown rows that the replace needs. Then a job
 * waits on, and a lock from outside is refused.
 */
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
  Outcome request(String name, @Nullable Interval needed) {
    boolean showsLiveRows = !state.table(name).schema().hasIdentity();
    return request(name, _ -> true, showsLiveRows ? needed : null, false);
  }

  Outcome handOver(String table, String stream) {
    return request(table, task -> task.stream().equals(stream) && !task.standsIn(), null, true);
  }

  private Outcome request(
      String name, Predicate<Task> asked, @Nullable Interval needed, boolean handOver) {
    TableView table = state.table(name);
    List<Long> busy =
        table.tasks().stream()
            .filter(asked)
            .filter(
                task -> task.inherits() || hasPendingOrigins(task) || (handOver && isAtWork(task)))
            .map(Task::id)
            .toList();
    update(
        name,
        new Flush(
            state.commit,
            state.now + WAIT_MILLIS,
            busy,
            state.rules.since(Rules.V3) ? needed : null,
            handOver));
    return state.done();
  }

  private static boolean isAtWork(Task task) {
    return task.session() != 0 && task.error() == null && !task.partitions().isEmpty();
  }

  private boolean hasPendingOrigins(Task task) {
    return !allocations(task).isEmpty();
  }

  private List<TaskBook.Allocation> allocations(Task task) {
    return Objects.requireNonNull(state.taskBooks.find(task.id())).allocations();
  }

  void acknowledge(String table, long task, long through) {
    for (Flush flush : state.table(table).flushes()) {
      if (flush.id() <= through && flush.tasks().contains(task)) {
        List<Long> others = flush.tasks().stream().filter(other -> other != task).toList();
        update(table, flush.withTasks(others));
      }
    }
  }

  void expire(TableView table) {
    for (Flush flush : table.flushes()) {
      Job job = state.jobs.find(flush.id());
      List<Long> left = new ArrayList<>();
      for (long id : flush.tasks()) {
        Task task = table.task(id);
        if (isAwaited(task, flush)) {
          left.add(id);
        } else if (task != null && mayHaveShown(task, flush.needed())) {
          if (job == null) {
            fail(flush, task);
            left.clear();
            break;
          }
          if (!job.finished()) {
            left.add(id);
          }
        }
      }
      if (left.size() < flush.tasks().size()) {
        update(table.name(), flush.withTasks(List.copyOf(left)));
      }
    }
  }

  /** Nobody knows the buckets of the rows that a task inherits. */
  private boolean mayHaveShown(Task task, @Nullable Interval interval) {
    return interval != null
        && (task.inherits()
            || allocations(task).stream().anyMatch(each -> interval.contains(each.bucket())));
  }

  private void fail(Flush flush, Task task) {
    var refusal =
        new Outcome.Refused(Outcome.Reason.NOT_READY, "No lock was taken. " + task.whyUnflushed());
    state.failedFlushes = state.failedFlushes.with(flush.id(), 0, refusal, Sizes.of(refusal));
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
