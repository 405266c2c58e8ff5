package io.varve.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Answers other nodes. */
public interface RpcServer {
  /**
   * The handler runs on an I/O thread and must not block. It may throw or fail its future. The
   * reply is encoded on the thread that completes the future.
   */
  <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler);
}
