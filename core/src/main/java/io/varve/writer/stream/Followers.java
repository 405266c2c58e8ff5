package io.varve.writer.stream;

import io.varve.base.Clock;
import io.varve.cluster.api.LiveApi;
import io.varve.cluster.api.LiveApi.LivePoll;
import io.varve.cluster.api.LiveApi.Need;
import io.varve.cluster.api.Timeouts;
import io.varve.schema.Slots;
import io.varve.writer.stream.CatchUp.Rush;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Paces a task by the stores that follow it, so that what they cannot take yet stays in its source.
 *
 * <p>The task reads only a few chunks ahead of them, and not at all while they are late to publish
 * its commits. While queries wait for them, it also {@link CatchUp works off a backlog} only
 * slowly. Just the best store of each slot counts, so one that is slow, paused or dead holds up
 * nothing.
 *
 * <p>Tasks can read a minute's backlog before a store has noticed a queue. So while any store has
 * many queries, a task gathers speed gradually.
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
  private final long[] takenAtEaseSeq = new long[Slots.COUNT];
  private final long[] shownCommit = new long[Slots.COUNT];
  private final Deque<Committed> recent = new ArrayDeque<>();

  /** What stores last said of their queries, however long ago. */
  private boolean queried;

  private long queriedAtNanos;
  private long dueCommit;
  private long publishedSeq;
  private long publishedAtNanos;

  Followers(Clock clock) {
    this.clock = clock;
    queriedAtNanos = clock.nanos() - PATIENCE.toNanos();
    Arrays.fill(askedAtNanos, clock.nanos() - PATIENCE.toNanos());
  }

  synchronized void hear(LivePoll poll) {
    // A store that has only just come has had no time to follow.
    if (poll.afterSeq() == LiveApi.FROM_START) {
      return;
    }
    long now = clock.nanos();
    if (poll.need() == Need.GENTLY) {
      queriedAtNanos = now;
      queried = true;
    } else if (poll.need() == Need.MORE) {
      queried = now - queriedAtNanos < PATIENCE.toNanos();
    }
    long taken = poll.need() == Need.PAUSE || poll.need() == Need.ROOM ? 0 : poll.afterSeq();
    long takenAtEase = poll.need() == Need.NO_RUSH ? 0 : taken;
    for (long left = poll.slots(); left != 0; left &= left - 1) {
      int slot = Long.numberOfTrailingZeros(left);
      askedAtNanos[slot] = now;
      shownCommit[slot] = Math.max(shownCommit[slot], poll.published());
      takenSeq[slot] = Math.max(takenSeq[slot], taken);
      takenAtEaseSeq[slot] = Math.max(takenAtEaseSeq[slot], takenAtEase);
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
  synchronized boolean behind(Rush rush) {
    if (rush == Rush.SUDDEN && queried) {
      return true;
    }
    while (!recent.isEmpty()
        && clock.nanos() - recent.getFirst().atNanos > Timeouts.STORES_LAG.toNanos()) {
      dueCommit = recent.removeFirst().commit;
    }
    return clock.nanos() - publishedAtNanos < MAX_WAIT.toNanos()
        && trails(rush == Rush.NONE ? takenSeq : takenAtEaseSeq);
  }

  private boolean trails(long[] seqs) {
    long horizon = clock.nanos() - PATIENCE.toNanos();
    for (int slot = 0; slot < Slots.COUNT; slot++) {
      if (askedAtNanos[slot] - horizon > 0
          && (publishedSeq - seqs[slot] >= MAX_CHUNKS_AHEAD || shownCommit[slot] < dueCommit)) {
        return true;
      }
    }
    return false;
  }
}
