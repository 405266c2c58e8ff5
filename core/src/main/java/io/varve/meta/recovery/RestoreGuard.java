package io.varve.meta.recovery;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.link.ReplicaAddresses;
import io.varve.meta.log.Mark;
import io.varve.meta.log.RaftApi;
import io.varve.meta.log.Witness;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Allows a restore only on evidence that it is needed: object storage shows no leader at work, and
 * every replica is known to lack acknowledged commits. Silence is no evidence.
 *
 * @param emptied the replicas whose disks the caller has seen to hold no log
 */
public record RestoreGuard(Witness witness, ReplicaAddresses replicas, Set<String> emptied) {
  /** Even an idle leader leaves a mark every second. */
  private static final Duration WATCH = Duration.ofSeconds(3);

  /** Both ends have just started. A replica that is down refuses the connection at once. */
  private static final Duration ASK = Duration.ofSeconds(20);

  /**
   * Fails with {@code CONFLICT} unless a restore is the only way on. Blocks for some seconds.
   *
   * @return the mark that this holds for, as long as it is the last
   */
  public Mark check() {
    Mark last = witness.read();
    if (last.kind() == Mark.Kind.SEAL) {
      return last; // Nobody can lead until a restore ends.
    }
    new CompletableFuture<Boolean>()
        .completeOnTimeout(true, WATCH.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    if (!witness.read().equals(last)) {
      throw refusal(
          "A cluster is running on this object storage, and has lost nothing. For a drill, restore it to another location with --to.");
    }
    for (String name : replicas.names()) {
      if (!emptied.contains(name) && holds(name, last)) {
        throw refusal(
            name
                + " holds every acknowledged commit. Start a majority of the replicas, on empty disks if need be, and nothing is lost.");
      }
    }
    return last;
  }

  private boolean holds(String name, Mark last) {
    try {
      return replicas.call(name, RaftApi.HOLDS, last, ASK).join();
    } catch (RuntimeException e) {
      throw refusal(
          "%s may hold every acknowledged commit, since it did not say otherwise (%s). Start it, on an empty disk if its own is gone."
              .formatted(name, VarveException.of(e).getMessage()));
    }
  }

  private static VarveException refusal(String reason) {
    return new VarveException(
        ErrorCode.CONFLICT,
        reason + " Nothing was changed. To go back to the backup all the same, add --force.");
  }
}
