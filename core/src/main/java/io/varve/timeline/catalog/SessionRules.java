package io.varve.timeline.catalog;

import io.varve.timeline.Assignment;
import io.varve.timeline.Node;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.index.Index;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Sessions. The metadata leader watches heartbeats outside the log, and logs only the endings. */
final class SessionRules {
  private static final int MAX_LOST = 1_000;
  private static final Comparator<Node> FIRST_FORGOTTEN =
      Comparator.comparing(Node::draining).reversed().thenComparingLong(Node::session);

  private final State state;
  private final TaskRules tasks;
  private final JobRules jobs;
  private final FileRules files;

  SessionRules(State state, TaskRules tasks, JobRules jobs, FileRules files) {
    this.state = state;
    this.tasks = tasks;
    this.jobs = jobs;
    this.files = files;
  }

  Outcome open(Command.OpenSession command) {
    if (command.protocol() < state.finalized) {
      throw Refusal.conflict("The cluster has been upgraded past release " + command.version());
    }
    if (state.rules.since(Rules.V4)) {
      if (command.protocol() > Math.max(state.rules.number(), state.finalized) + 1) {
        throw Refusal.conflict(
            "Release %s is two upgrades ahead of the cluster. Finalize the one between first."
                .formatted(command.version()));
      }
      new HandOverRules(state, tasks).sessionOpens(command);
    }
    state.nodes.stream().filter(node -> node.name().equals(command.name())).forEach(this::remove);
    state.lost = state.lost.without(command.name());
    state.nodes =
        state.nodes.with(
            new Node(
                state.commit,
                command.name(),
                command.role(),
                command.http(),
                command.rpc(),
                false,
                command.zone(),
                command.version(),
                command.protocol()));
    tasks.balance();
    return state.done();
  }

  Outcome finalizeUpgrade(int protocol) {
    if (protocol > state.finalized) {
      for (Node node : state.nodes) {
        if (node.protocol() < protocol) {
          throw Refusal.conflict(node.name() + " still runs release " + node.version());
        }
      }
      state.finalized = protocol;
    }
    return state.done();
  }

  Outcome drain(long session) {
    Node node = state.node(session);
    state.nodes = state.nodes.with(node.asDraining());
    tasks.balance();
    return state.done();
  }

  Outcome close(long session) {
    Node node = state.nodes.find(session);
    if (node != null) {
      remove(node);
      if (!node.draining() || state.rules.since(Rules.V3)) {
        miss(state, node);
      }
      tasks.balance();
    }
    return state.done();
  }

  /** One that was draining was stopped, and any other has died. */
  static void miss(State state, Node node) {
    if (state.lost.size() == MAX_LOST) {
      state.lost = state.lost.without(Collections.min(state.lost, FIRST_FORGOTTEN).name());
    }
    state.lost = state.lost.with(node);
  }

  Outcome forget(String name) {
    if (!state.lost.has(name)) {
      throw Refusal.notFound("There is no dead node named " + name);
    }
    state.lost = state.lost.without(name);
    return state.done();
  }

  /** An assignment that stays as it is stays the same object, so that deltas leave it out. */
  Outcome place(List<Assignment> placement) {
    Index<String, Assignment> next = state.placement;
    Set<String> named = placement.stream().map(Assignment::store).collect(Collectors.toSet());
    for (Assignment old : state.placement) {
      next = named.contains(old.store()) ? next : next.without(old.store());
    }
    for (Assignment each : placement) {
      next = each.equals(next.find(each.store())) ? next : next.with(each);
    }
    state.placement = next;
    return state.done();
  }

  void closeAll() {
    state.nodes.forEach(this::remove);
    tasks.balance();
  }

  private void remove(Node node) {
    state.nodes = state.nodes.without(node.session());
    jobs.sessionClosed(node);
    new RollupRules(state, files).sessionClosed(node.session());
    files.sessionClosed(node.session());
  }
}
