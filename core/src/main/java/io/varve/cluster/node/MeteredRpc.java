package io.varve.cluster.node;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Counts the calls that a node makes, by method. */
final class MeteredRpc implements Rpc {
  private final Rpc rpc;
  private final MeterRegistry metrics;
  private final Map<String, Counter> calls = new ConcurrentHashMap<>();

  MeteredRpc(Rpc rpc, MeterRegistry metrics) {
    this.rpc = rpc;
    this.metrics = metrics;
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    calls.computeIfAbsent(method.name(), this::counter).increment();
    return rpc.call(address, method, request, timeout);
  }

  /** Each part counts as a call of its own, under the method's name with {@code .part}. */
  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout, Consumer<R> onPart) {
    calls.computeIfAbsent(method.name(), this::counter).increment();
    Counter parts = calls.computeIfAbsent(method.name() + ".part", this::counter);
    return rpc.call(address, method, request, timeout, onPart.andThen(_ -> parts.increment()));
  }

  @Override
  public void connect(String address, Method<?, ?> method) {
    rpc.connect(address, method);
  }

  private Counter counter(String method) {
    return Counter.builder("varve.rpc.calls")
        .description("Calls to other nodes")
        .tag("method", method)
        .register(metrics);
  }
}
