package io.varve.bench.chaos;

import io.varve.bench.load.Span;
import java.util.List;

/**
 * Some faults on a healthy cluster, from the first of them until it is healthy again.
 *
 * @param repaired when the last fault was undone
 */
record Episode(Kind kind, List<Fault> faults, Span span, long repaired) {
  /** What happens in an episode. */
  enum Kind {
    /** One node is killed, and started again. */
    KILL,
    /** One node is frozen, and thawed. */
    PAUSE,
    /** One node is killed, and started on an empty disk. */
    WIPE,
    /** One node is killed, and started on a copy of its disk that was taken while it ran. */
    ROLLBACK,
    /** Some links are cut, both ways or one way. */
    PARTITION,
    /** The Kafka broker is killed, and started again. */
    KAFKA,
    /** Several of the above at once. */
    STORM,
    /** No quorum for longer than every lease, while a router and a store are restarted. */
    QUORUM_LOSS,
    /** A rolled-back replica and a lagging one are left to form a majority. */
    FORGETFUL_MAJORITY,
    /** Every node is killed at once. */
    BLACKOUT,
    /** One node is cut off from object storage, and commits must go on without it. */
    STORAGE_CUT,
    /** Every node is cut off from object storage. */
    STORAGE_OUTAGE,
    /** A router is cut off from every replica, for longer than stores keep a commit. */
    ROUTER_CUT;

    /** Whether it takes the rig's S3 server, and not a directory. */
    boolean needsS3() {
      return this == STORAGE_CUT || this == STORAGE_OUTAGE;
    }
  }

  /** One thing done to a node, a set of links or the broker. */
  record Fault(Action action, String target) {
    @Override
    public String toString() {
      return action.label + " " + target;
    }
  }

  enum Action {
    KILL("kill -9"),
    PAUSE("pause"),
    WIPE("wipe"),
    ROLLBACK("roll back"),
    PARTITION("partition"),
    ONE_WAY("one-way partition"),
    KAFKA("restart of"),
    STORAGE("no storage for");

    final String label;

    Action(String label) {
      this.label = label;
    }
  }

  /** Whether every query must be answered. A router's own clients are not spared its death. */
  boolean sparesQueries() {
    return switch (kind) {
      case KILL, PAUSE, WIPE, ROLLBACK, KAFKA -> !strikesRouter();
      case STORAGE_CUT, STORAGE_OUTAGE, ROUTER_CUT -> true;
      case PARTITION, STORM, QUORUM_LOSS, FORGETFUL_MAJORITY, BLACKOUT -> false;
    };
  }

  /** Whether a router may be cut off from the leader, so that it serves an old timeline. */
  boolean cutsOff() {
    return switch (kind) {
      case KILL, PAUSE, WIPE, ROLLBACK, KAFKA -> false;
      case PARTITION,
          STORM,
          QUORUM_LOSS,
          FORGETFUL_MAJORITY,
          BLACKOUT,
          STORAGE_CUT,
          STORAGE_OUTAGE,
          ROUTER_CUT ->
          true;
    };
  }

  private boolean strikesRouter() {
    return faults.stream().anyMatch(fault -> fault.target.startsWith("router"));
  }

  @Override
  public String toString() {
    return "%7.1f s  %s %s, %.1f s, healthy %.1f s later"
        .formatted(
            span.start() / 1e9,
            kind,
            faults,
            (repaired - span.start()) / 1e9,
            (span.end() - repaired) / 1e9);
  }
}
