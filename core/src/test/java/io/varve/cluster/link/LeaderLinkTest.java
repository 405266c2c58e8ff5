package io.varve.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.MetaStatus;
import io.varve.objects.MemoryObjectStore;
import io.varve.rpc.Empty;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a user is told of a call that no replica serves. */
final class LeaderLinkTest {
  private static final String PROBLEM = "It cannot reach object storage";

  @Test
  void theErrorNamesWhatKeepsAQuorumFromItsWork() {
    assertThat(failureOfACall(Set.of(), PROBLEM)).hasMessageContaining(PROBLEM);
  }

  @Test
  void theErrorIsNotNoQuorum() {
    assertThat(failureOfACall(Set.of(), PROBLEM).code())
        .as("the code beside a quorum")
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void itIsNoQuorumIfMostReplicasAreSilentOrNoneCanBeElected() {
    assertThat(failureOfACall(Set.of("b", "c"), PROBLEM).code()).isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(failureOfACall(Set.of(), null).code()).isEqualTo(ErrorCode.NO_QUORUM);
  }

  /** It must come within 10 s. */
  private static VarveException failureOfACall(Set<String> silent, @Nullable String problem) {
    Rpc rpc =
        new Rpc() {
          @Override
          @SuppressWarnings("unchecked") // It answers only the one method.
          public <Q, R> CompletableFuture<R> call(
              String name, Method<Q, R> method, Q request, Duration timeout) {
            if (silent.contains(name)) {
              return CompletableFuture.failedFuture(new VarveException(ErrorCode.TIMEOUT, name));
            }
            var status =
                new MetaStatus.Replica(
                    name, true, 0, 0, 7, problem, List.of(), Map.of(), null, null, 0, 0);
            return method.equals(MetaApi.STATUS)
                ? CompletableFuture.completedFuture((R) status)
                : new CompletableFuture<>();
          }
        };
    var loop = new VirtualLoop();
    var replicas =
        new ReplicaAddresses(
            Map.of("a", "a", "b", "b", "c", "c"), "here", new MemoryObjectStore(), rpc);
    var link = new LeaderLink(replicas, loop);
    CompletableFuture<VarveException> told =
        link.call(MetaApi.LATEST_COMMIT, Empty.INSTANCE)
            .handle((_, thrown) -> VarveException.of(thrown))
            .thenCompose(link::forUsers);
    loop.run(10_000);
    return told.resultNow();
  }
}
