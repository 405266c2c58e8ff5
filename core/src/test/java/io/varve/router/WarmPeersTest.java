package io.varve.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class WarmPeersTest implements Rpc {
  private final VirtualLoop loop = new VirtualLoop();
  private final Set<String> warm = new HashSet<>();
  private @Nullable List<Node> nodes;
  private final WarmPeers peers = new WarmPeers("a", loop, this, () -> nodes);

  @Test
  void aRouterDefersOnlyWhileAnotherIsWarm() {
    nodes = routers("a", "b", "c");
    warm.add("c");
    peers.askUntil(() -> false);
    loop.run(500);
    assertThat(peers.likely()).isTrue();

    warm.remove("c");
    loop.run(500);
    assertThat(peers.likely()).isFalse();
  }

  @Test
  void oneThatHasBegunToAnswerGoesOn() {
    nodes = routers("a", "b");
    peers.askUntil(() -> false);
    loop.run(500);
    assertThat(peers.likely()).isFalse();

    warm.add("b");
    loop.run(500);
    assertThat(peers.likely()).isFalse();
  }

  @Test
  void theOnlyRouterAnswersOnceItKnowsThatItIs() {
    peers.askUntil(() -> false);
    loop.run(500);
    assertThat(peers.likely()).isTrue();

    nodes = routers("a");
    loop.run(500);
    assertThat(peers.likely()).isFalse();
  }

  private static List<Node> routers(String... names) {
    return Stream.of(names).map(it -> new Node(1, it, Node.ROUTER, it, it, false)).toList();
  }

  @Override
  @SuppressWarnings("unchecked") // The one method's reply is its request.
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    return warm.contains(address)
        ? CompletableFuture.completedFuture((R) request)
        : CompletableFuture.failedFuture(new VarveException(ErrorCode.UNAVAILABLE, "Starting"));
  }
}
