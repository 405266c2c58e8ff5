package io.varve.timeline.catalog;

import io.varve.timeline.Task;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Passes {@link Task#otherFields} from the tasks that a command ends to those that it then creates.
 */
final class TaskHandDown {
  private final State state;
  private final Map<List<String>, Set<Long>> otherFields = new HashMap<>();
  private long commit;

  TaskHandDown(State state) {
    this.state = state;
  }

  void ended(String table, Task task) {
    forgetEarlierCommands();
    otherFieldsOf(table, task).addAll(Task.otherFieldsOf(List.of(task)));
  }

  Task created(String table, Task task) {
    forgetEarlierCommands();
    return state.rules.since(Rules.V5) ? task.knowing(otherFieldsOf(table, task)) : task;
  }

  private Set<Long> otherFieldsOf(String table, Task task) {
    return otherFields.computeIfAbsent(List.of(table, task.stream()), _ -> new TreeSet<>());
  }

  private void forgetEarlierCommands() {
    if (commit != state.commit) {
      commit = state.commit;
      otherFields.clear();
    }
  }
}
