package io.varve.timeline.catalog;

import io.varve.timeline.Node;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.catalog.TaskPlan.Share;
import io.varve.timeline.command.Command;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Brings tasks in line with the {@link TaskPlan}. A task that does not fit is asked to leave, and
 * is replaced once it has no pending origin, so that no row which a query has shown is taken back.
 */
record HandOverRules(State state, TaskRules tasks) {
  static final int MAX_TASKS_A_STREAM = 64;

  /** After this long, a task that was asked to leave is retired with its live rows. */
  static final long LEAVE_MILLIS = 5_000;

  static final long PROBATION_MILLIS = 10_000;

  /** A writer that was lost may be crashing in a loop, or have a link that seldom works. */
  record Probation(long session, long until) {}

  private record Planned(String table, String stream, List<Task> tasks, List<Share> shares) {}

  /** Call it while the node's earlier session is still listed. */
  void sessionOpens(Command.OpenSession open) {
    boolean wasLost =
        Stream.concat(state.nodes.stream(), state.lost.stream())
            .anyMatch(node -> node.name().equals(open.name()) && !node.draining());
    if (wasLost && open.role().equals(Node.WRITER)) {
      state.probations =
          state.probations.with(new Probation(state.commit, state.now + PROBATION_MILLIS));
    }
  }

  void reconcile() {
    for (Probation probation : state.probations) {
      if (state.now >= probation.until()) {
        state.probations = state.probations.without(probation.session());
      }
    }
    tasks.retireOrphans();
    List<Long> writers = writers();
    TaskPlan plan = new TaskPlan(writers);
    List<Planned> streams = new ArrayList<>();
    for (TableView table : state.tables) {
      for (StreamView stream : table.streams()) {
        List<Task> own = table.tasksOf(stream.name());
        if (!own.isEmpty()) {
          List<Share> shares =
              staysApart(stream, own, writers)
                  ? plan.keep(own)
                  : plan.add(own, count(stream, own, writers.size()));
          streams.add(new Planned(table.name(), stream.name(), own, shares));
        }
      }
    }
    plan.place();
    streams.forEach(this::follow);
  }

  /** A writer on probation gets its first task only if there is no other writer. */
  private List<Long> writers() {
    List<Long> all =
        state.nodes.stream()
            .filter(node -> node.role().equals(Node.WRITER) && !node.draining())
            .map(Node::session)
            .toList();
    if (state.probations.isEmpty() || all.stream().allMatch(state.probations::has)) {
      return all;
    }
    Set<Long> owners =
        state.tables.stream()
            .flatMap(table -> table.tasks().stream())
            .map(Task::session)
            .collect(Collectors.toSet());
    return all.stream()
        .filter(session -> !state.probations.has(session) || owners.contains(session))
        .toList();
  }

  /** The most tasks that a stream has, however many writers there are. */
  static int mostTasks(StreamView stream) {
    int wanted = stream.spec().followsRate() ? stream.scale() : stream.spec().tasks();
    return Math.clamp(Math.min(wanted, stream.partitions()), 1, MAX_TASKS_A_STREAM);
  }

  /** Answers are partial until an heir has caught up, so it waits for no other task to leave. */
  private int count(StreamView stream, List<Task> own, int writers) {
    int count = Math.min(mostTasks(stream), writers == 0 ? own.size() : writers);
    return isUrgent(own) ? Math.max(count, own.size()) : count;
  }

  private boolean isUrgent(List<Task> own) {
    return own.stream().anyMatch(Task::inherits) && own.stream().anyMatch(this::hasPendingOrigins);
  }

  /**
   * Whether a stream that has too many tasks keeps them for now. To combine them stops them all,
   * which helps one that lags only if it brings in another writer.
   */
  private boolean staysApart(StreamView stream, List<Task> own, List<Long> writers) {
    int wanted = Math.min(mostTasks(stream), writers.size());
    if (!state.rules.since(Rules.V6) || wanted == 0 || own.size() <= wanted) {
      return false;
    }
    long reading = own.stream().map(Task::session).distinct().filter(writers::contains).count();
    boolean lags = own.stream().anyMatch(task -> task.lagging() || task.inherits());
    return isUrgent(own) || (lags && reading >= wanted);
  }

  /** A task that only moves goes by itself. Those that exchange partitions go together. */
  private void follow(Planned planned) {
    Map<List<Integer>, Share> unmatched = new LinkedHashMap<>();
    planned.shares().forEach(share -> unmatched.put(share.partitions(), share));
    List<Task> regrouped = new ArrayList<>();
    for (Task task : planned.tasks()) {
      Share same = unmatched.remove(task.partitions());
      if (same == null) {
        regrouped.add(task);
      } else if (same.session() != task.session() || task.leaving()) {
        replace(planned, List.of(task), List.of(same));
      }
    }
    if (!regrouped.isEmpty()) {
      replace(planned, regrouped, List.copyOf(unmatched.values()));
    }
  }

  private void replace(Planned planned, List<Task> old, List<Share> shares) {
    String table = planned.table();
    if (old.stream().allMatch(this::mayEnd)) {
      tasks.retire(table, old);
      for (Share share : shares) {
        tasks.create(table, planned.stream(), share.session(), share.partitions(), false);
      }
    } else {
      old.stream()
          .filter(task -> !task.leaving())
          .forEach(task -> tasks.put(table, task.leavingBy(state.now + LEAVE_MILLIS)));
    }
  }

  private boolean mayEnd(Task task) {
    return !hasPendingOrigins(task) || (task.leaving() && state.now >= task.leaveBy());
  }

  private boolean hasPendingOrigins(Task task) {
    return !tasks.book(task.id()).allocations().isEmpty();
  }
}
