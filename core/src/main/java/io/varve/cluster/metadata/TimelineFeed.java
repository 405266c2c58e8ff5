package io.varve.cluster.metadata;

import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows the timeline. Its commit number never goes backwards, even across a restore. */
public interface TimelineFeed {
  /** Null until the first snapshot has arrived. */
  @Nullable Timeline current();

  /**
   * Hands over the current snapshot and each later epoch, in order and on one thread, which the
   * listener should not hold up. {@link #current} has moved by then.
   */
  void subscribe(Consumer<Timeline> listener);

  /**
   * A {@code Clock.nanos()} reading. A later call of {@link #current} holds everything that was
   * acknowledged before that moment. It is counted from when we asked the leader, so a reply that
   * was slow to arrive does not pass for fresh. Until a leader has answered, it lies far in the
   * past.
   */
  long confirmedAtNanos();

  /** Whether the last try to hear from a leader failed. A slow one that is under way has not. */
  boolean leaderless();

  /** The first snapshot at or after a commit, or {@code TIMEOUT}. */
  CompletableFuture<Timeline> await(long commit, Duration timeout);
}
