package io.varve.timeline.catalog;

import io.varve.timeline.Task;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Passes {@link Task#otherFields} and {@link Task#lagging} from the tasks that a command ends to
 * those that it then creates.
 */
final class TaskHandDown {
  private final State state;
  private final Map<List<String>, Set<Long>> otherFields = new HashMap<>();

  /** For each stream, whether all the tasks that the command has ended were keeping up. */
  private final Map<List<String>, Boolean> level = new HashMap<>();

  /** The streams of which the command has ended a task that lagged, or whose writer was lost. */
  private final Set<List<String>> backlogs = new HashSet<>();

  private final Set<Long> justCreated = new HashSet<>();
  private long commit;

  TaskHandDown(State state) {
    this.state = state;
  }

  void ended(String table, Task task) {
    forgetEarlierCommands();
    otherFieldsOf(table, task).addAll(Task.otherFieldsOf(List.of(task)));
    // A task may be made without a writer, only to be replaced by one that has.
    boolean keptUp = justCreated.contains(task.id()) ? !task.lagging() : endsLevel(task);
    level.merge(List.of(table, task.stream()), keptUp, Boolean::logicalAnd);
    if (task.lagging() || hasLostItsWriter(task)) {
      backlogs.add(List.of(table, task.stream()));
    }
  }

  /** Its next tasks read another topic, so the last ones vouch for nothing. */
  void readsElsewhere(String table, String stream) {
    forgetEarlierCommands();
    level.put(List.of(table, stream), false);
  }

  Task created(String table, Task task) {
    forgetEarlierCommands();
    justCreated.add(task.id());
    return state.rules.since(Rules.V5)
        ? task.knowing(otherFieldsOf(table, task))
            .withLagging(beginsLagging(List.of(table, task.stream())))
        : task;
  }

  /** Before rules 6 the flag marks answers, so a task has it unless it is known not to lag. */
  private boolean beginsLagging(List<String> stream) {
    return state.rules.since(Rules.V6)
        ? backlogs.contains(stream)
        : !level.getOrDefault(stream, false);
  }

  /** One that has lost its writer could not say that it lags. */
  private boolean endsLevel(Task task) {
    return task.keepsUp() && !hasLostItsWriter(task);
  }

  private boolean hasLostItsWriter(Task task) {
    return task.session() != 0 && !state.nodes.has(task.session());
  }

  private Set<Long> otherFieldsOf(String table, Task task) {
    return otherFields.computeIfAbsent(List.of(table, task.stream()), _ -> new TreeSet<>());
  }

  private void forgetEarlierCommands() {
    if (commit != state.commit) {
      commit = state.commit;
      otherFields.clear();
      level.clear();
      backlogs.clear();
      justCreated.clear();
    }
  }
}
