package io.varve.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets files with the same first row begin their loads one after another, on any machines. It is a
 * producer, whose even batches take the turn and whose odd ones give it back.
 *
 * @param owners the names of this file's bytes, and then of those that its path has had
 * @param patience how long to wait for any one other file
 */
record LoadTurn(Producers marks, String producer, List<String> owners, Duration patience) {
  /** A turn lasts a few commits. One that lasts longer may only be paused, so it is not taken. */
  static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final Duration POLL = Duration.ofMillis(200);

  /** See {@link Marks}. */
  interface Producers {
    long nextSeq(String producer);

    boolean claim(String producer, long seq, String owner);
  }

  /** False if one other file keeps it. */
  boolean take() {
    long awaited = -1;
    long deadline = 0;
    while (true) {
      long next = marks.nextSeq(producer);
      if (next % 2 == 0 ? marks.claim(producer, next, owners.getFirst()) : isOwn(next - 1)) {
        return true;
      }
      if (next != awaited) {
        awaited = next;
        deadline = System.nanoTime() + patience.toNanos();
      }
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  /** An earlier run may have taken it. */
  void giveBack() {
    long next = marks.nextSeq(producer);
    if (next % 2 == 1 && isOwn(next - 1)) {
      var _ = marks.claim(producer, next, owners.getFirst());
    }
  }

  private boolean isOwn(long seq) {
    return owners.stream().anyMatch(owner -> marks.claim(producer, seq, owner));
  }
}
