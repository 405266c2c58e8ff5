package io.varve.rpc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Calls other nodes. */
public interface Rpc {
  /**
   * Sends a request to {@code host:port}, once. It is encoded before this method returns.
   *
   * <p>The future ends on an I/O thread, so what follows it must not block. It fails with the
   * handler's {@code VarveException}, with {@code UNAVAILABLE} as soon as the link breaks, or with
   * {@code TIMEOUT}. After the last two the handler may or may not have run. Calls are not ordered.
   */
  <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout);
}
