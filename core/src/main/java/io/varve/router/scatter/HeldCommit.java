package io.varve.router.scatter;

import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes several queries read one commit, with the same live rows. The first runs as any other, and
 * may try several commits. Its caller then {@linkplain #fix fixes} the one that answered.
 */
public final class HeldCommit implements AutoCloseable {
  /** A query that starts later might find that stores have dropped the commit. */
  private static final Duration LONGEST = Stores.MAX_PIN.multipliedBy(3).dividedBy(4);

  /** Stores keep it for a while from {@code askedAtNanos}. */
  record Choice(ChosenSnapshot chosen, long askedAtNanos, Runnable release) {}

  private final Map<Long, Choice> tried = new HashMap<>();
  private volatile @Nullable Choice fixed;
  private boolean closed;

  @Nullable Choice fixed() {
    return fixed;
  }

  /** {@code pin} has stores keep a commit until its result is run. */
  synchronized void note(ChosenSnapshot chosen, long askedAtNanos, LongFunction<Runnable> pin) {
    if (!closed && fixed == null) {
      tried.compute(
          chosen.snapshot().commit(),
          (commit, known) ->
              new Choice(chosen, askedAtNanos, known == null ? pin.apply(commit) : known.release));
    }
  }

  /** Gives that commit's timeline, or null if no query has read a table at it. */
  public synchronized @Nullable Timeline fix(long commit) {
    Choice answered = tried.remove(commit);
    releaseAll();
    if (answered == null) {
      return null;
    }
    tried.put(commit, answered);
    fixed = answered;
    return answered.chosen.snapshot().timeline();
  }

  /** How much longer a query may start on the fixed commit. */
  public Duration left(long nowNanos) {
    Choice choice = fixed;
    return choice == null ? Duration.ZERO : LONGEST.minusNanos(nowNanos - choice.askedAtNanos);
  }

  private void releaseAll() {
    tried.values().forEach(choice -> choice.release.run());
    tried.clear();
  }

  /** A query that is still running stays on the commit, but stores may drop it. */
  @Override
  public synchronized void close() {
    closed = true;
    releaseAll();
  }
}
