package io.varve.meta.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import io.varve.cluster.link.ReplicaAddresses;
import io.varve.meta.log.Witness;
import io.varve.objects.MemoryObjectStore;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RestoreGuardTest {
  /** B30 */
  @Test
  void aReplicaThatIsSlowToSayThatItLacksTheCommitsIsHeard() {
    Rpc cold =
        new Rpc() {
          @Override
          @SuppressWarnings("unchecked") // The guard asks only whether a replica holds a mark.
          public <Q, R> CompletableFuture<R> call(
              String address, Method<Q, R> method, Q request, Duration timeout) {
            return new CompletableFuture<R>()
                .completeOnTimeout((R) (Object) false, 3, TimeUnit.SECONDS)
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
          }
        };
    var objects = new MemoryObjectStore();
    var witness = new Witness(objects, Clock.SYSTEM);
    var replicas = new ReplicaAddresses(Map.of("meta-1", "replica:1"), "here", objects, cold);

    assertThat(new RestoreGuard(witness, replicas, Set.of()).check()).isEqualTo(witness.read());
  }
}
