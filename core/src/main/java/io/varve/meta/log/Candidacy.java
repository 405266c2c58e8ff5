package io.varve.meta.log;

import io.varve.base.Clock;
import io.varve.base.VarveException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Lets a replica win only a term that it has claimed from the {@link Witness}. That must come
 * first, because a leader at once adds an entry of its term, after which its log would pass for the
 * newest.
 *
 * <p>Object storage may take longer than Ratis waits for a vote, and each real vote that times out
 * uses up a term. A pre-vote uses up none, so the next term is claimed during those, however many
 * rounds it takes.
 */
final class Candidacy {
  private final Witness witness;
  private final Leadership leadership;
  private final LogSettings settings;
  private final VoteWait votes;
  private final Map<String, Long> grantedAtNanos = new ConcurrentHashMap<>();

  // All guarded by this.
  private CompletableFuture<?> claiming = CompletableFuture.completedFuture(null);
  private long rivalTerm;
  private long rivalSeenNanos;

  Candidacy(Witness witness, Leadership leadership, LogSettings settings, VoteWait votes) {
    this.votes = votes;
    this.witness = witness;
    this.leadership = leadership;
    this.settings = settings;
  }

  /** The reply that Ratis is to see in place of a granted vote. It may wait for a round's time. */
  RequestVoteReplyProto countVote(RequestVoteRequestProto request, RequestVoteReplyProto granted)
      throws IOException {
    // Ratis distrusts a voter whose log is empty, unless it is not told. The witness knows better.
    RequestVoteReplyProto.Builder reply = granted.toBuilder().clearLastEntry();
    long term = request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
    Position logEnd = Position.of(TermIndex.valueOf(request.getCandidateLastEntry()));
    if (request.getPreVote()) {
      if (!completesMajority(request.getServerRequest().getReplyId().toStringUtf8())) {
        return reply.build();
      }
      await(claim(term, logEnd));
    }
    if (!leadership.mayWin(term, logEnd)) {
      reply.getServerReplyBuilder().setSuccess(false);
      reply.setTerm(Math.max(reply.getTerm(), termToPass()));
    }
    return reply.build();
  }

  /** A claim ends the leader's term, so it waits until a majority has missed that leader. */
  private boolean completesMajority(String voter) {
    long now = Clock.SYSTEM.nanos();
    grantedAtNanos.put(voter, now);
    return grantedAtNanos.values().stream().filter(at -> now - at < round().toNanos()).count()
        >= settings.replicas().size() / 2;
  }

  private synchronized CompletableFuture<?> claim(long term, Position logEnd) {
    if (claiming.isDone()) {
      claiming =
          term <= rivalTerm || leadership.holds(term) || votes.ownVoteIsOnItsWay()
              ? CompletableFuture.completedFuture(null)
              : CompletableFuture.runAsync(
                  () -> tryToClaim(term, logEnd), Thread::startVirtualThread);
    }
    return claiming;
  }

  private void tryToClaim(long term, Position logEnd) {
    if (!leadership.claim(term, logEnd, false)) {
      Mark last = witness.read();
      synchronized (this) {
        if (last.incarnation() == leadership.incarnation() && last.leaderTerm() > rivalTerm) {
          rivalTerm = last.leaderTerm();
          rivalSeenNanos = Clock.SYSTEM.nanos();
        }
      }
    }
  }

  /**
   * A rival gets time to win the term that it has claimed. Otherwise each would end the other's.
   */
  private synchronized long termToPass() {
    return Clock.SYSTEM.nanos() - rivalSeenNanos
            > round().multipliedBy(2).plus(votes.extra()).toNanos()
        ? rivalTerm
        : 0;
  }

  /** Longer than Ratis waits for any one round. */
  private Duration round() {
    return settings.electionTimeout().multipliedBy(2);
  }

  private void await(CompletableFuture<?> claim) throws IOException {
    try {
      claim.get(round().toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw new IOException("The witness has not answered yet", e);
    } catch (ExecutionException e) {
      throw new IOException(
          "Could not consult the witness: " + VarveException.of(e).getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
