package io.varve.meta.log;

import java.nio.file.Path;
import java.util.Objects;

/** A sole leader's dealings with the witness, without Raft or threads. */
public final class Recorder {
  private final Claim claim;
  private final Path scratch;
  private final Unwitnessed unwitnessed = new Unwitnessed();
  private Position witnessed;
  private Position applied;

  /** Takes the next term, for a log that ends at a commit and holds all that the witness has. */
  public Recorder(Witness witness, long commit, Path scratch) {
    Mark last = witness.read();
    this.scratch = scratch;
    witnessed = last.position();
    applied = witnessed;
    claim =
        Objects.requireNonNull(
            witness.claim(last.incarnation(), last.leaderTerm() + 1, applied, true, last::equals));
    unwitnessed.add(applied, commit, new byte[0], witnessed);
  }

  /** Notes an entry, and tries to record all so far. False means that the term is over. */
  public boolean record(byte[] entry, long commit, LogStateMachine.Image state) {
    applied = new Position(claim.term(), applied.index() + 1);
    unwitnessed.add(applied, commit, entry, witnessed);
    var entries = claim.wayTo(commit, unwitnessed.between(witnessed, applied), state, scratch);
    boolean recorded = claim.advance(applied, commit, entries);
    witnessed = applied;
    return recorded;
  }

  public void sweep() {
    claim.giveWayIfAsked();
    claim.sweep();
  }
}
