package io.varve.cluster.metadata;

import io.varve.base.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out whether this node alone is cut off from a {@link Dependency}. It is if other nodes
 * succeed several times in a row while none of its own tries does. So the time that its tries get
 * grows with the time that the others need. See journal/storage-trouble.md.
 */
final class Comparison {
  /**
   * The successes elsewhere that must follow the first try here. Each begins when the last has
   * ended, and together with another try here, so that no single slow request decides.
   */
  static final int LOST_RACES = 4;

  private final Dependency dependency;
  private final Duration patience;
  private final Loop loop;
  private final CompletableFuture<Boolean> cutOff = new CompletableFuture<>();

  /** The race that is under way. Race 0 has no try here, which in an outage would only pile up. */
  private int race;

  private long firstTryNanos;

  Comparison(Dependency dependency, Duration patience, Loop loop) {
    this.dependency = dependency;
    this.patience = patience;
    this.loop = loop;
  }

  CompletableFuture<Boolean> verdict() {
    loop.execute(() -> run(0));
    return cutOff;
  }

  /** It runs again while it is open, since a request that an outage has swallowed may never end. */
  private void run(int number) {
    if (cutOff.isDone() || number != race) {
      return;
    }
    if (number > 0) {
      loop.await(dependency.tryHere(), _ -> cutOff.complete(false), _ -> {});
    }
    loop.await(dependency.tryElsewhere(), _ -> lose(number), _ -> cutOff.complete(false));
    loop.schedule(patience, () -> run(number));
  }

  private void lose(int number) {
    if (number != race) {
      return;
    }
    if (number == LOST_RACES) {
      cutOff.complete(true);
      return;
    }
    if (number == 0) {
      firstTryNanos = loop.nanos();
    }
    int next = ++race;
    // The last begins after the patience, which tells a cut from a stall of all that came
    // meanwhile.
    Duration due = patience.multipliedBy(next - 1).dividedBy(LOST_RACES - 1);
    loop.schedule(due.minusNanos(loop.nanos() - firstTryNanos), () -> run(next));
  }
}
