package io.varve.cluster.link;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.MetaApi.Changes;
import io.varve.cluster.metadata.MetaApi.Poll;
import io.varve.cluster.metadata.MetaApi.PollMode;
import io.varve.timeline.Timeline;
import io.varve.transport.Protocols;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link FeedState} current: from the leader, or while there is none, from anyone. */
final class FeedFollower {
  private static final Logger LOG = LoggerFactory.getLogger(FeedFollower.class);
  private static final Duration WAIT_FOR_LEADER = Duration.ofSeconds(2);
  private static final Duration WAIT_BEYOND_HOLD = WAIT_FOR_LEADER.minus(MetaApi.POLL_HOLD);
  private static final Duration RETRY = Duration.ofMillis(100);

  private final boolean outline;
  private final LeaderLink link;
  private final LastKnownTimeline others;
  private final Protocols protocols;
  private final Loop loop;
  private final Executor blocking;
  private final FeedState state;
  private final FeedRelay relay;
  private final Outage outage;
  private final LastCommitSearch lastCommit;
  private boolean lookingAround;
  private volatile long told;

  /**
   * @param outline whether to follow only {@link Timeline#outline}
   * @param protocols hears of an upgrade before the feed has any commit that came after it
   */
  FeedFollower(
      boolean outline,
      LeaderLink link,
      LastKnownTimeline others,
      Protocols protocols,
      Loop loop,
      Executor blocking) {
    this.outline = outline;
    this.link = link;
    this.others = others;
    this.protocols = protocols;
    this.loop = loop;
    this.blocking = blocking;
    this.outage = new Outage(loop);
    this.state = new FeedState(loop, _ -> hurry());
    this.lastCommit = new LastCommitSearch(others, state, loop, blocking);
    this.relay =
        new FeedRelay(loop, others.rpc(), state, peer -> inBackground(() -> others.fetch(peer)));
  }

  FeedRelay relay() {
    return relay;
  }

  FeedState state() {
    return state;
  }

  /** The latest commit that a leader has told this node, or 0. Any thread may ask. */
  long told() {
    return told;
  }

  void poll() {
    long asked = loop.nanos();
    CompletableFuture<LeaderLink.From<Changes>> reply = ask(PollMode.HELD);
    // Before the poll fails, since a store soon marks answers while it lacks a writer's allocation.
    loop.schedule(
        MetaApi.POLL_HOLD,
        () -> {
          if (!reply.isDone()
              && !link.knowsLeader()
              && !state.leaderless()
              && state.current() != null) {
            lookElsewhere();
          }
        });
    loop.await(
        reply,
        answer -> {
          protocols.raiseTo(answer.reply().protocol());
          state.setLeaderless(false);
          lastCommit.leaderHeard();
          if (answer.reply().gap()) {
            String leader = others.replicas().addressOf(answer.replica());
            loop.await(
                inBackground(() -> others.fetchToFollow(leader, outline)),
                this::resume,
                this::retry);
          } else {
            told = Math.max(told, answer.reply().commit());
            relay.apply(answer.reply(), asked);
            outage.ended(
                seconds -> LOG.info("Following the metadata leader again, after {} s", seconds));
            poll();
          }
        },
        this::retry);
  }

  private CompletableFuture<LeaderLink.From<Changes>> ask(PollMode mode) {
    Poll poll = new Poll(state.commit(), outline, mode, told);
    return link.call(MetaApi.POLL, poll, poll.hold(), poll.hold().plus(WAIT_BEYOND_HOLD));
  }

  /** An outline's poll is held through commits that leave it alone, so a waiter asks apart. */
  private void hurry() {
    if (outline) {
      long asked = loop.nanos();
      loop.await(ask(PollMode.NOW), answer -> state.apply(answer.reply(), asked), _ -> {});
    }
  }

  private void resume(Timeline snapshot) {
    state.offer(snapshot);
    poll();
  }

  private void retry(VarveException failure) {
    state.setLeaderless(true);
    outage.failed(seconds ->
        LOG.warn(
            "Could not follow the metadata leader for {} s, and will keep trying. Check that most replicas run, and that this node can reach them. {}",
            seconds,
            failure.getMessage()));
    if (failure.code() == ErrorCode.NO_QUORUM) {
      lookElsewhere();
    }
    if (!outline) {
      relay.follow();
    }
    loop.schedule(RETRY, this::poll);
  }

  private void lookElsewhere() {
    if (outline) {
      return;
    }
    Timeline known = state.current();
    if (known != null) {
      lastCommit.look();
    }
    if (!lookingAround) {
      lookingAround = true;
      loop.await(inBackground(() -> lookAround(known)), this::finishLooking, this::failLooking);
    }
  }

  /** Returns what to do, on the loop, with whatever newer it found. */
  private Runnable lookAround(@Nullable Timeline known) {
    if (known == null) {
      Timeline found = others.find();
      return found == null ? () -> {} : () -> startFrom(found);
    }
    LastKnownTimeline.Holder best = others.bestReplica();
    long after = known.commit();
    if (best == null || best.commit() <= after) {
      return () -> {};
    }
    Poll poll = new Poll(after, false, PollMode.UNCONFIRMED);
    Changes changes = others.rpc().call(best.address(), MetaApi.POLL, poll, WAIT_FOR_LEADER).join();
    if (!changes.gap()) {
      return () -> relay.apply(changes, 0);
    }
    Timeline snapshot = others.fetch(best.address());
    return () -> state.offer(snapshot);
  }

  private void startFrom(Timeline found) {
    LOG.info("Starting from commit {} until a metadata leader answers", found.commit());
    state.offer(found);
  }

  private void finishLooking(Runnable update) {
    lookingAround = false;
    update.run();
  }

  private void failLooking(VarveException failure) {
    lookingAround = false;
    LOG.debug("Found no other source of the timeline: {}", failure.getMessage());
  }

  private <T> CompletableFuture<T> inBackground(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, blocking);
  }
}
