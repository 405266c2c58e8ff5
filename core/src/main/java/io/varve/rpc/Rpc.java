package io.varve.rpc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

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

  /**
   * The same, for a handler that {@link RpcServer#serveInParts sends parts} before its reply.
   * {@code onPart} hears them on an I/O thread. The caller must be able to tell if it missed one.
   */
  default <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout, Consumer<R> onPart) {
    return call(address, method, request, timeout);
  }

  /** Begins to open the link that a later call would use, so that the call need not wait for it. */
  default void connect(String address, Method<?, ?> method) {}
}
