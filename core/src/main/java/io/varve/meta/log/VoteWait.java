package io.varve.meta.log;

import io.varve.base.Clock;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;

/**
 * Gives an election as long as its votes really take. A voter syncs its vote first, and Ratis gives
 * a term up after one election timeout, so slow disks or cores would never elect anyone.
 */
final class VoteWait {
  /** Ratis draws each wait at random up to the longest, so most draws are then long enough. */
  private static final int MARGIN = 4;

  static final Duration MOST_EXTRA = Duration.ofSeconds(20);

  private final Supplier<RaftServer.Division> ratis;
  private long extraNanos;
  private long voteArrivesByNanos = Clock.SYSTEM.nanos();

  VoteWait(Supplier<RaftServer.Division> ratis) {
    this.ratis = ratis;
  }

  /** What an election needs beyond the usual. It is zero while votes are prompt. */
  synchronized Duration extra() {
    return Duration.ofNanos(extraNanos);
  }

  /** Notes a vote for this replica, even one that came too late. */
  synchronized void gotVote(long askedNanos) {
    long took = Clock.SYSTEM.nanos() - askedNanos;
    if (ratis.get().getInfo().getLeaderId() == null
        && took > ratis.get().properties().minRpcTimeout().toLong(TimeUnit.NANOSECONDS)) {
      setExtra(Math.clamp(took * MARGIN, extraNanos, MOST_EXTRA.toNanos()));
    }
  }

  synchronized void gaveVote(long askedNanos) {
    gotVote(askedNanos);
    voteArrivesByNanos = Clock.SYSTEM.nanos() + RaftTransport.TIMEOUT.toNanos();
  }

  /** Whether the one that this replica voted for may not have heard of that yet. */
  synchronized boolean ownVoteIsOnItsWay() {
    return Clock.SYSTEM.nanos() - voteArrivesByNanos < 0;
  }

  /** The same timeout tells a follower that its leader is lost, which must not take longer. */
  synchronized void leaderFound() {
    voteArrivesByNanos = Clock.SYSTEM.nanos();
    if (extraNanos > 0) {
      setExtra(0);
    }
  }

  /** Ratis reads the timeout of all elections but the first only at its start. */
  private void setExtra(long nanos) {
    DivisionProperties times = ratis.get().properties();
    TimeDuration longest = times.maxRpcTimeout().add(nanos - extraNanos, TimeUnit.NANOSECONDS);
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(
        ratis.get().getRaftServer().getProperties(), longest);
    try {
      Field later = times.getClass().getDeclaredField("rpcTimeoutMax");
      later.setAccessible(true);
      later.set(times, longest);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This version of Ratis keeps its timeouts differently", e);
    }
    extraNanos = nanos;
  }
}
