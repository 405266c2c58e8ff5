package io.varve.meta;

import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Nobody answers its calls. */
final class SilentRpc implements Rpc {
  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    return new CompletableFuture<>();
  }
}
