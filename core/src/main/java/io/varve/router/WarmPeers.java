package io.varve.router;

import io.varve.base.Futures;
import io.varve.base.Loop;
import io.varve.cluster.api.Timeouts;
import io.varve.rpc.Empty;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a router that is warming up whether another is warm. If so it turns queries away, since it
 * would take seconds over what the other answers at once.
 *
 * <p>Once it has found none it asks no more. A client that has had an answer takes the router to be
 * back.
 */
final class WarmPeers {
  /** A router serves this only once it has warmed up. */
  static final Method<Empty, Empty> WARM = new Method<>("router.warm", Empty.CODEC, Empty.CODEC);

  private static final Duration ASK_EVERY = Duration.ofMillis(250);

  private final String self;
  private final Loop loop;
  private final Rpc rpc;
  private final Supplier<@Nullable List<Node>> nodes;
  private volatile boolean likely = true;

  /** {@code nodes} gives null until they are known. */
  WarmPeers(String self, Loop loop, Rpc rpc, Supplier<@Nullable List<Node>> nodes) {
    this.self = self;
    this.loop = loop;
    this.rpc = rpc;
    this.nodes = nodes;
  }

  /** Whether another router is warm, or none has been asked yet. */
  boolean likely() {
    return likely;
  }

  void askUntil(BooleanSupplier warm) {
    if (!likely || warm.getAsBoolean()) {
      return;
    }
    List<Node> known = nodes.get();
    if (known == null) {
      loop.schedule(ASK_EVERY, () -> askUntil(warm));
      return;
    }
    List<CompletableFuture<Boolean>> answers =
        known.stream()
            .filter(node -> node.role().equals(Node.ROUTER))
            .filter(node -> !node.draining() && !node.name().equals(self))
            .map(this::ask)
            .toList();
    var _ =
        Futures.allOf(answers)
            .thenRun(() -> {
              likely = answers.stream().anyMatch(CompletableFuture::join);
              loop.schedule(ASK_EVERY, () -> askUntil(warm));
            });
  }

  private CompletableFuture<Boolean> ask(Node router) {
    return rpc.call(router.rpc(), WARM, Empty.INSTANCE, Timeouts.STATUS_TIMEOUT)
        .handle((_, failure) -> failure == null);
  }
}
