package io.varve.router;

import io.varve.base.Pools;
import io.varve.base.ThreadLoop;
import io.varve.cluster.link.MetaClient;
import io.varve.cluster.link.StoredLog;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.RoleNode;
import io.varve.cluster.streams.UnreadRecords;
import io.varve.router.api.ApiRoutes;
import io.varve.router.console.ConsoleRoutes;
import io.varve.router.ingest.Appends;
import io.varve.router.ingest.IngestRoutes;
import io.varve.router.postgres.PostgresServer;
import io.varve.router.scatter.Scatter;
import io.varve.router.sql.SqlRoutes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A router process. */
public final class RouterNode implements RoleNode {
  private final ThreadLoop loop = new ThreadLoop("router");
  private final ThreadLoop warming = new ThreadLoop("warm-up");
  private final ExecutorService mergers = Pools.prompt("merge", Pools.CORES / 2);
  private final MetaClient meta;
  private final Scatter queries;
  private final CompletableFuture<Void> warm;
  private final @Nullable PostgresServer postgres;

  private RouterNode(NodeContext node, StoredLog log) {
    meta = MetaClient.connect(node, log);
    queries =
        new Scatter(
            loop,
            node.rpc(),
            node.config().zone(),
            meta.feed(),
            meta.metadata(),
            mergers,
            RandomGenerator.getDefault(),
            node.metrics());
    queries.fallBackOn(meta::gone);

    node.routes().explainWith(meta::forUsers);
    queries.hearSuspicions(node.rpcServer());
    Appends appends = IngestRoutes.register(node, meta, queries::awaitVisible, queries::serving);
    var unread = new UnreadRecords(meta, node.rpc(), node.identity().protocols());
    ApiRoutes.install(node, meta, queries, unread);
    ConsoleRoutes.install(node.routes(), meta.feed());
    SqlRoutes.Installed sql =
        SqlRoutes.install(
            node, queries, meta.feed(), meta.metadata(), meta.session(), unread, appends, warming);
    warm = sql.warm().thenRun(warming::close);
    postgres = PostgresServer.start(node, sql);
  }

  public static RoleNode start(NodeContext node, StoredLog log) {
    return new RouterNode(node, log);
  }

  @Override
  public boolean ready() {
    return warm.isDone() && queries.ready();
  }

  /** A router has no work to hand over, but one that says it is leaving is not reported lost. */
  @Override
  public CompletableFuture<?> drain() {
    return meta.session().drain();
  }

  @Override
  public void close() {
    if (postgres != null) {
      postgres.close();
    }
    meta.close();
    loop.close();
    warming.close();
    mergers.shutdown();
  }
}
