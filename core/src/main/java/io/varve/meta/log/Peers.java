package io.varve.meta.log;

import io.varve.rpc.Method;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Calls other replicas by name, so that the log never records an address. */
public interface Peers {
  <Q, R> CompletableFuture<R> call(String name, Method<Q, R> method, Q request, Duration timeout);
}
