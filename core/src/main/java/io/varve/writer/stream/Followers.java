package io.varve.writer.stream;

import io.varve.base.Clock;
import io.varve.cluster.api.LiveApi;
import io.varve.cluster.api.LiveApi.LivePoll;
import io.varve.cluster.api.LiveApi.Need;
import io.varve.cluster.api.Timeouts;
import io.varve.schema.Slots;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Paces a task by the stores that follow it, so that what they cannot take yet stays in its source.
 *
 * <p>The task reads only a few chunks ahead of them, and not at all while they are late to publish
 * its commits. Just the best store of each slot counts, so one that is slow, paused or dead holds
 * up nothing.
 */
final class Followers {
  private static final int MAX_CHUNKS_AHEAD = 3;

  /** A slot that nobody has asked for in this long is not waited for. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** Stores that stay behind get a chunk this often, which is little even if it is a full one. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(15);

  private record Committed(long commit, long atNanos) {}

  private final Clock clock;
  private final long[] askedAtNanos = new long[Slots.COUNT];
  private final long[] takenSeq = new long[Slots.COUNT];
  private final long[] shownCommit = new long[Slots.COUNT];
  private final Deque<Committed> recent = new ArrayDeque<>();

  private long dueCommit;
  private long publishedSeq;
  private long publishedAtNanos;

  Followers(Clock clock) {
    this.clock = clock;
    Arrays.fill(askedAtNanos, clock.nanos() - PATIENCE.toNanos());
  }

  synchronized void hear(LivePoll poll) {
    // A store that has only just come has had no time to follow.
    if (poll.afterSeq() == LiveApi.FROM_START) {
      return;
    }
    long now = clock.nanos();
    long taken = poll.need() == Need.PAUSE || poll.need() == Need.ROOM ? 0 : poll.afterSeq();
    for (long left = poll.slots(); left != 0; left &= left - 1) {
      int slot = Long.numberOfTrailingZeros(left);
      askedAtNanos[slot] = now;
      shownCommit[slot] = Math.max(shownCommit[slot], poll.published());
      takenSeq[slot] = Math.max(takenSeq[slot], taken);
    }
  }

  synchronized void published(long seq) {
    publishedSeq = seq;
    publishedAtNanos = clock.nanos();
  }

  /** Notes a commit of some of the task's rows. */
  synchronized void committed(long commit) {
    recent.add(new Committed(commit, clock.nanos()));
  }

  /** Whether the task should wait before it reads another chunk. */
  synchronized boolean behind(boolean needsTails) {
    while (!recent.isEmpty()
        && clock.nanos() - recent.getFirst().atNanos > Timeouts.STORES_LAG.toNanos()) {
      dueCommit = recent.removeFirst().commit;
    }
    return clock.nanos() - publishedAtNanos < MAX_WAIT.toNanos() && trails(needsTails);
  }

  private boolean trails(boolean needsTails) {
    long horizon = clock.nanos() - PATIENCE.toNanos();
    for (int slot = 0; slot < Slots.COUNT; slot++) {
      if (askedAtNanos[slot] - horizon > 0
          && ((needsTails && publishedSeq - takenSeq[slot] >= MAX_CHUNKS_AHEAD)
              || shownCommit[slot] < dueCommit)) {
        return true;
      }
    }
    return false;
  }
}
