package io.varve.router.sql;

import io.varve.base.ErrorCode;
import io.varve.base.Since;
import io.varve.base.VarveException;
import io.varve.rpc.Codec;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Joins all routers' {@link QueryCosts}, since a balancer spreads a client's queries over them. */
record PeerCosts(String self, Rpc rpc) {
  /** The empty name is no tenant. */
  record Ask(String tenant) {}

  @Since(6)
  static final Method<Ask, RowBatch> COSTS =
      Method.bulk("router.costs", Codec.of(Ask.class), Codec.of(RowBatch::write, RowBatch::read))
          .reading();

  private static final int FIRST_PROTOCOL = 6;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  RowBatch own(QueryLog log, String tenant) {
    return RouterTables.costs(self, log, tenant);
  }

  /** Fails if a router that is live does not tell. */
  CompletableFuture<RowBatch> all(QueryLog log, String tenant, Timeline timeline) {
    List<CompletableFuture<RowBatch>> parts = new ArrayList<>();
    timeline.nodes().stream()
        .filter(node -> node.role().equals(Node.ROUTER) && !node.name().equals(self))
        .forEach(router -> parts.add(ask(router, tenant)));
    parts.add(CompletableFuture.completedFuture(own(log, tenant)));
    return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .thenApply(_ -> RowBatch.concat(parts.stream().map(CompletableFuture::join).toList()));
  }

  private CompletableFuture<RowBatch> ask(Node router, String tenant) {
    if (router.protocol() < FIRST_PROTOCOL) {
      return CompletableFuture.failedFuture(silent(router, "runs a release that counts none"));
    }
    return rpc.call(router.rpc(), COSTS, new Ask(tenant), TIMEOUT)
        .exceptionally(_ -> {
          throw silent(router, "does not answer");
        });
  }

  private static VarveException silent(Node router, String why) {
    return new VarveException(
        ErrorCode.UNAVAILABLE,
        "sys.query_costs would lack the queries of %s, which %s".formatted(router.name(), why));
  }
}
