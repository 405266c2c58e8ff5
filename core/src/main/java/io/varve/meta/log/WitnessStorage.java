package io.varve.meta.log;

import io.varve.cluster.metadata.Dependency;
import io.varve.rpc.Empty;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Object storage as one replica and its peers find it. */
record WitnessStorage(Witness witness, LogSettings settings, Peers peers) implements Dependency {
  /** As long as a peer itself keeps trying a request. */
  private static final Duration ASK_PEER = Duration.ofSeconds(30);

  @Override
  public String name() {
    return "object storage";
  }

  @Override
  public CompletableFuture<?> tryElsewhere() {
    return Dependency.anyOf(
        settings.replicas().stream()
            .filter(name -> !name.equals(settings.name()))
            .map(name -> peers.call(name, RaftApi.PROBE, Empty.INSTANCE, ASK_PEER))
            .toList());
  }

  @Override
  public CompletableFuture<?> tryHere() {
    return CompletableFuture.runAsync(
        () -> witness.probe(settings.name()), Thread::startVirtualThread);
  }
}
