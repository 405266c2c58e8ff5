package io.varve.cluster.metadata;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * This process's registration with metadata. If the leader stops hearing from it, the session ends
 * with its tasks and job attempts, and the process opens another as soon as it finds out. Losing
 * quorum ends no session.
 */
public interface Session {
  long NONE = 0;

  /** The session that we believe to be open, or {@link #NONE}. */
  long id();

  /** Tells of the current id and each change, with {@link #NONE} for a loss. Must not block. */
  void subscribe(LongConsumer listener);

  /** A name for the next upload, or {@code NO_QUORUM} while there is no session. */
  String nextObjectKey();

  /** Marks this node as leaving, so that its work moves to others. */
  CompletableFuture<?> drain();
}
