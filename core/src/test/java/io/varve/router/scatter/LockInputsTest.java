package io.varve.router.scatter;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.varve.base.VirtualLoop;
import io.varve.cluster.link.MemoryMetadata;
import io.varve.cluster.metadata.Metadata;
import io.varve.known.KnownBug;
import io.varve.rpc.Rpc;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LockInputsTest {
  private static final long LOCK = 7;

  private final List<String> calls = new ArrayList<>();

  @Test
  @KnownBug(id = "N4580", failsWith = "copies of one lock's input")
  void queriesOnOneLockShareItsInput() {
    VirtualLoop loop = new VirtualLoop();
    var scatter =
        new Scatter(
            loop,
            silent(Rpc.class),
            null,
            new MemoryMetadata(loop),
            silent(Metadata.class),
            Runnable::run,
            new SplittableRandom(1),
            new SimpleMeterRegistry());

    for (int query = 0; query < 100; query++) {
      var options =
          new QueryOptions(0, true, LOCK, Duration.ofMinutes(1), true, new CompletableFuture<>());
      var _ = scatter.locked(options);
    }

    assertThat(Collections.frequency(calls, "input"))
        .as("copies of one lock's input")
        .isBetween(1, 2);
  }

  /** Notes each call, and never answers. */
  private <T> T silent(Class<T> kind) {
    return kind.cast(
        Proxy.newProxyInstance(
            kind.getClassLoader(),
            new Class<?>[] {kind},
            (_, method, _) -> {
              calls.add(method.getName());
              return new CompletableFuture<>();
            }));
  }
}
