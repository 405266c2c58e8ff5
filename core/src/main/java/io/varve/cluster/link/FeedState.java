package io.varve.cluster.link;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.MetaApi.Changes;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.timeline.Delta;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A follower's copy of the timeline, and those who watch it. Snapshots and changes may be given to
 * it late, twice or out of order, but only on its loop.
 */
final class FeedState implements TimelineFeed {
  private static final Duration NEVER = Duration.ofDays(365);

  private record Waiter(long commit, CompletableFuture<Timeline> result) {}

  private final Loop loop;
  private final LongConsumer onWait;
  private final long startNanos;
  private final List<Consumer<Timeline>> listeners = new ArrayList<>();
  private final Set<Waiter> waiters = new HashSet<>();
  private volatile @Nullable Timeline current;

  /** The current snapshot, or a later one that no listener hears of since it ends no epoch. */
  private volatile @Nullable Timeline applied;

  private volatile long confirmedAtNanos;
  private volatile boolean leaderless;

  /**
   * @param onWait hears, on the loop, of a commit that someone has begun to wait for
   */
  FeedState(Loop loop, LongConsumer onWait) {
    this.loop = loop;
    this.onWait = onWait;
    this.startNanos = loop.nanos();
    this.confirmedAtNanos = startNanos - NEVER.toNanos();
  }

  @Override
  public @Nullable Timeline current() {
    return current;
  }

  /** The commit after which the next poll should ask, or -1. */
  long commit() {
    Timeline timeline = applied;
    return timeline == null ? -1 : timeline.commit();
  }

  @Override
  public long confirmedAtNanos() {
    return confirmedAtNanos;
  }

  /** The time since a leader last confirmed this copy, or since the start if that is less. */
  double unconfirmedSeconds() {
    long now = loop.nanos();
    return Math.min(now - confirmedAtNanos, now - startNanos) / 1e9;
  }

  @Override
  public boolean leaderless() {
    return leaderless;
  }

  void setLeaderless(boolean failed) {
    leaderless = failed;
  }

  @Override
  public void subscribe(Consumer<Timeline> listener) {
    loop.execute(() -> {
      listeners.add(listener);
      Timeline timeline = current;
      if (timeline != null) {
        listener.accept(timeline);
      }
    });
  }

  @Override
  public CompletableFuture<Timeline> await(long commit, Duration timeout) {
    Timeline timeline = current;
    if (timeline != null && timeline.commit() >= commit) {
      return CompletableFuture.completedFuture(timeline);
    }
    Waiter waiter = new Waiter(commit, new CompletableFuture<>());
    loop.execute(() -> {
      if (!satisfy(waiter)) {
        waiters.add(waiter);
        onWait.accept(commit);
        loop.schedule(timeout, () -> giveUp(waiter));
      }
    });
    return waiter.result();
  }

  private boolean satisfy(Waiter waiter) {
    Timeline timeline = current;
    if (timeline == null || timeline.commit() < waiter.commit()) {
      return false;
    }
    waiter.result().complete(timeline);
    return true;
  }

  private void giveUp(Waiter waiter) {
    if (waiters.remove(waiter)) {
      String message =
          "Commit %d did not arrive in time: this node is at %d"
              .formatted(waiter.commit(), commit());
      waiter.result().completeExceptionally(new VarveException(ErrorCode.TIMEOUT, message));
    }
  }

  /** Applies the answer to a poll that was made at or before our commit. */
  void apply(Changes changes, long askedNanos) {
    Timeline timeline = applied;
    if (timeline == null || changes.gap()) {
      return;
    }
    for (byte[] encoded : changes.deltas()) {
      Delta delta = Delta.decode(encoded);
      if (delta.to() > timeline.commit()) {
        timeline = at(timeline, delta.from(), timeline.nextOrigin()).apply(delta);
        if (Arrays.binarySearch(changes.epochs(), timeline.commit()) >= 0) {
          offer(timeline);
        }
        applied = timeline;
      }
    }
    if (changes.commit() >= timeline.commit()) {
      offer(at(timeline, changes.commit(), changes.nextOrigin()));
    }
    long confirmed = askedNanos + changes.confirmedNanos();
    if (changes.confirmedNanos() != Changes.UNCONFIRMED && confirmed - confirmedAtNanos > 0) {
      confirmedAtNanos = confirmed;
    }
  }

  private static Timeline at(Timeline timeline, long commit, long nextOrigin) {
    return timeline.commit() == commit
        ? timeline
        : new Timeline(
            commit,
            nextOrigin,
            timeline.tables(),
            timeline.nodes(),
            timeline.jobs(),
            timeline.locks(),
            timeline.placement(),
            timeline.defined());
  }

  /** Moves on to a snapshot, if it is newer. */
  void offer(Timeline timeline) {
    Timeline present = current;
    if (present != null && timeline.commit() <= present.commit()) {
      return;
    }
    applied = timeline.commit() > commit() ? timeline : applied;
    current = timeline;
    listeners.forEach(listener -> listener.accept(timeline));
    waiters.removeIf(this::satisfy);
  }
}
