package io.varve.meta;

import io.varve.meta.CutKeeper.Contact;
import io.varve.timeline.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * When the leader last heard from each session. It is never replicated: a new leader starts every
 * lease afresh. Time in which the leader could not have heard is not counted. Where elections keep
 * coming, {@link PulseWatch} ends sessions.
 */
final class Leases {
  static final Duration CHECK_EVERY = Duration.ofMillis(50);

  /** A longer gap between checks means that the silence was ours. */
  static final Duration MAX_CHECK_GAP = Duration.ofMillis(400);

  private final Duration writerLease;
  private final Duration otherLease;
  private Map<Long, Long> heardNanos = new HashMap<>();
  private final Map<Long, String> problems = new HashMap<>();

  /** The sessions that have sent a heartbeat since the last gap or election. */
  private final Set<Long> inTouch = new HashSet<>();

  /** The sessions that were given a fresh lease after a gap, and have not been heard since. */
  private final Set<Long> excused = new HashSet<>();

  private long checkedNanos;

  /**
   * @param writerLease short, since a dead writer's partitions wait for it
   * @param otherLease longer, since a false alarm moves cached files or restarts a job
   */
  Leases(Duration writerLease, Duration otherLease) {
    this.writerLease = writerLease;
    this.otherLease = otherLease;
  }

  Duration leaseOf(Node node) {
    return node.role().equals(Node.WRITER) ? writerLease : otherLease;
  }

  synchronized void heard(long session, long nanos) {
    heardNanos.put(session, nanos);
    inTouch.add(session);
    excused.remove(session);
  }

  synchronized boolean isInTouch(long session) {
    return inTouch.contains(session);
  }

  synchronized Contact contactWith(long session, long nanos) {
    Long heard = heardNanos.get(session);
    if (heard == null || !inTouch.contains(session)) {
      return Contact.UNKNOWN;
    }
    return Contact.after(nanos - heard, writerLease.toNanos());
  }

  synchronized void noteProblem(long session, String problem) {
    problems.compute(session, (_, _) -> problem.isEmpty() ? null : problem);
  }

  /** What nodes last said of themselves, by session. */
  synchronized Map<Long, String> problems() {
    return Map.copyOf(problems);
  }

  synchronized void renewAll() {
    heardNanos.clear();
    inTouch.clear();
    excused.clear();
  }

  /**
   * A node may have to find the leader again, so it gets one whole lease for that. Further gaps
   * excuse only their own length, or a leader that keeps pausing would never end a session.
   */
  private void excuse(long gapNanos, long nanos) {
    heardNanos.replaceAll(
        (session, heard) -> excused.add(session) ? nanos : Math.min(nanos, heard + gapNanos));
    inTouch.clear();
  }

  /** The nodes whose leases have run out. Each gets another, in case closing its session fails. */
  synchronized List<Node> expire(List<Node> open, long nanos) {
    long listened = nanos - checkedNanos;
    if (listened > MAX_CHECK_GAP.toNanos()) {
      excuse(listened - CHECK_EVERY.toNanos(), nanos);
    }
    checkedNanos = nanos;
    Map<Long, Long> kept = new HashMap<>();
    List<Node> expired = new ArrayList<>();
    for (Node node : open) {
      long heard = heardNanos.getOrDefault(node.session(), nanos);
      if (nanos - heard > leaseOf(node).toNanos()) {
        expired.add(node);
      } else {
        kept.put(node.session(), heard);
      }
    }
    heardNanos = kept;
    inTouch.retainAll(kept.keySet());
    excused.retainAll(kept.keySet());
    problems.keySet().retainAll(kept.keySet());
    return expired;
  }
}
