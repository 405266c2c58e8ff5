package io.varve.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.MetaStatus;
import io.varve.known.KnownBug;
import io.varve.objects.MemoryObjectStore;
import io.varve.rpc.Empty;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Calls to replicas that all run, but cannot reach object storage. */
final class LeaderLinkTest {
  private static final String PROBLEM = "It cannot reach object storage";

  @Test
  void theErrorNamesWhatKeepsAQuorumFromItsWork() {
    assertThat(failureOfACall()).hasMessageContaining(PROBLEM);
  }

  @Test
  @KnownBug(id = "N1201", failsWith = "the code beside a quorum")
  void theErrorIsNotNoQuorum() {
    assertThat(failureOfACall().code())
        .as("the code beside a quorum")
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private static VarveException failureOfACall() {
    Rpc rpc =
        new Rpc() {
          @Override
          @SuppressWarnings("unchecked") // It answers only the one method.
          public <Q, R> CompletableFuture<R> call(
              String name, Method<Q, R> method, Q request, Duration timeout) {
            var status =
                new MetaStatus.Replica(
                    name, true, 0, 0, 7, PROBLEM, List.of(), Map.of(), null, null, 0, 0);
            return method.equals(MetaApi.STATUS)
                ? CompletableFuture.completedFuture((R) status)
                : new CompletableFuture<>();
          }
        };
    var loop = new VirtualLoop();
    var replicas =
        new ReplicaAddresses(Map.of("a", "a", "b", "b", "c", "c"), new MemoryObjectStore(), rpc);
    CompletableFuture<Long> call =
        new LeaderLink(replicas, loop).call(MetaApi.LATEST_COMMIT, Empty.INSTANCE);
    loop.run(10_000);
    return VarveException.of(call.exceptionNow());
  }
}
