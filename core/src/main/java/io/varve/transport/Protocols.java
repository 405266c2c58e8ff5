package io.varve.transport;

import io.varve.base.Version;
import java.util.concurrent.atomic.AtomicInteger;

/** The versions of the protocol that a node may use: from its cluster's up to its release's. */
public final class Protocols {
  private final AtomicInteger finalized;
  private final int newest;
  private volatile boolean metLater;

  public Protocols() {
    this(Version.OLDEST_PROTOCOL, Version.PROTOCOL);
  }

  public Protocols(int finalized, int newest) {
    this.finalized = new AtomicInteger(finalized);
    this.newest = newest;
  }

  /**
   * Every node of the cluster knows this version, and always will. So it is the latest whose
   * formats may be stored. It never falls, and comes with each word from the leader.
   */
  public int finalized() {
    return finalized.get();
  }

  public int newest() {
    return newest;
  }

  public void raiseTo(int version) {
    finalized.accumulateAndGet(Math.min(version, newest), Math::max);
  }

  /** Whether this node may talk to one that speaks those versions. */
  public boolean overlap(int theirOldest, int theirNewest) {
    if (theirOldest > newest) {
      metLater = true;
    }
    return theirOldest <= newest && theirNewest >= finalized();
  }

  /** Whether some peer has been too new to talk to, so that this node may have been left behind. */
  public boolean metLater() {
    return metLater;
  }
}
