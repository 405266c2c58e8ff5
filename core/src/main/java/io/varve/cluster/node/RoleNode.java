package io.varve.cluster.node;

import java.util.concurrent.CompletableFuture;

/** A running role. Starting one must not wait for other nodes: {@link #ready} tells of those. */
public interface RoleNode extends AutoCloseable {
  /** Whether it can do its job now. Called on an I/O thread for {@code /health}. */
  boolean ready();

  /** Hands its work to other nodes before a planned stop. It still gets requests meanwhile. */
  default CompletableFuture<?> drain() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  void close();
}
