package io.varve.meta.log;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Holds back applied changes until the witness covers them. Raft's word is not enough: an entry on
 * two disks, one of which is then rolled back, can still be overwritten.
 */
final class WitnessGate {
  private record Held(Position position, Runnable reveal) {}

  private final Deque<Held> held = new ArrayDeque<>();
  private volatile Position witnessed = Position.NONE;

  /** The furthest position that this replica knows the witness to cover. */
  Position witnessed() {
    return witnessed;
  }

  synchronized void hold(Position position, Runnable reveal) {
    held.add(new Held(position, reveal));
    if (witnessed.vouchesFor(position)) {
      revealUpTo(position.index());
    }
  }

  synchronized void raiseTo(Position position) {
    if (!witnessed.isBehind(position)) {
      return;
    }
    witnessed = position;
    if (held.stream().anyMatch(change -> position.vouchesFor(change.position()))) {
      revealUpTo(position.index());
    }
  }

  private void revealUpTo(long index) {
    while (!held.isEmpty() && held.getFirst().position().index() <= index) {
      held.removeFirst().reveal().run();
    }
  }
}
