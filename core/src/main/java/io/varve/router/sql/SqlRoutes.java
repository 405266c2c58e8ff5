package io.varve.router.sql;

import io.varve.base.Budget;
import io.varve.base.Clock;
import io.varve.base.Loop;
import io.varve.base.Pools;
import io.varve.cluster.api.QueryLimits;
import io.varve.cluster.metadata.Metadata;
import io.varve.cluster.metadata.Session;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.streams.UnreadRecords;
import io.varve.cluster.warm.PeerTraffic;
import io.varve.cluster.warm.RecentTraffic;
import io.varve.cluster.warm.WarmUp;
import io.varve.http.Access;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.objects.Lake;
import io.varve.query.exec.MemoryPool;
import io.varve.router.api.TableStatements;
import io.varve.router.ingest.Appends;
import io.varve.router.scatter.QueryRunner;
import io.varve.router.scatter.Refusal;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts the SQL endpoints on a router. */
public final class SqlRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(SqlRoutes.class);

  /** How much parsing and writing of big results may wait, before more is refused with 429. */
  private static final int MAX_WAITING = 4096;

  private static final long SLOW_MILLIS = 1000;
  private static final int THREADS = 4;

  private SqlRoutes() {}

  /** What another protocol needs to serve the same SQL, and the end of the warm-up. */
  public record Installed(
      Statements statements,
      Descriptions descriptions,
      Inspections inspections,
      MemoryPool memory,
      CompletableFuture<Void> warm) {}

  /**
   * There is nothing to close afterwards: the pool's threads end when they are idle.
   *
   * @param warming runs the router's warm-up
   */
  public static Installed install(
      NodeContext node,
      QueryRunner runner,
      TimelineFeed feed,
      Metadata metadata,
      Session session,
      UnreadRecords unread,
      Appends appends,
      Loop warming) {
    Executor pool = pool();
    TenantCores cores = new TenantCores(pool);
    MemoryPool memory = QueryLimits.pool(node, Budget.ROUTER_QUERIES);
    QueryLog log =
        new QueryLog(
            Clock.SYSTEM,
            Duration.ofMillis(node.config().setting("query.slowMillis", SLOW_MILLIS)),
            node.metrics());
    feed.subscribe(log::onTimeline);
    var peers = new PeerCosts(node.config().name(), node.rpc());
    node.rpcServer()
        .serve(
            PeerCosts.COSTS,
            ask -> CompletableFuture.supplyAsync(() -> peers.own(log, ask.tenant()), pool));
    SqlService service = new SqlService(runner, cores, memory, log, peers);
    service.warmUp();
    QueryMetrics metrics = new QueryMetrics(node.metrics(), service);
    RecentTraffic<QueryCopies.Asked> recent = new RecentTraffic<>(Clock.SYSTEM);
    log.onErasure(recent::forget);
    node.rpcServer()
        .serve(QueryCopies.RECENT, ask -> CompletableFuture.completedFuture(recent.get(ask)));

    TaskEndpoint tasks =
        new TaskEndpoint(
            metadata,
            feed,
            session,
            node.objects(),
            pool,
            memory,
            unread,
            node.identity().protocols());
    var statements =
        new DdlService(
            runner,
            new TableStatements(metadata, feed, runner),
            tasks,
            new Inserts(service, metadata, feed, appends, memory),
            memory);
    var all = new Statements(service, statements, metrics, cores, node.routes());
    QueryEndpoint queries = new QueryEndpoint(all, metrics, node.routes(), recent);
    HttpRoutes routes = node.routes();
    routes.add("POST", "/v1/sql", Access.TENANT, http -> queries.query(http, ErrorStyle.VARVE));
    // Druid's console marks its first query so, and expects nothing of the mark.
    routes.add(
        "POST",
        "/druid/v2/sql?capabilities",
        Access.TENANT,
        http -> queries.query(http, ErrorStyle.DRUID));
    routes.shedWith("/v1/sql", unread(ErrorStyle.VARVE, metrics));
    routes.shedWith("/druid/v2/sql", unread(ErrorStyle.DRUID, metrics));
    routes.add("DELETE", "/v1/sql/{id}", Access.TENANT, queries::cancel);
    routes.add("DELETE", "/druid/v2/sql/{id}", Access.TENANT, queries::cancel);
    routes.add("POST", "/v1/sql/task", Access.WRITE, tasks::submit);
    routes.add("POST", "/druid/v2/sql/task", Access.WRITE, tasks::submit);
    Lake lake = node.config().lake();
    var readers =
        new ReaderExports(lake, node.tokens(), node.identity().protocols(), metadata, Clock.SYSTEM);
    feed.subscribe(readers::onTimeline);
    var exports =
        new ExportEndpoint(
            metadata,
            feed,
            session,
            node.objects(),
            lake,
            readers,
            cores,
            memory,
            node.identity().protocols());
    routes.add("POST", "/v1/exports", Access.TENANT, exports::submit);
    JdbcEndpoint jdbc = new JdbcEndpoint(service, statements, metrics, memory);
    for (JdbcDialect dialect : JdbcDialect.values()) {
      routes.add("POST", dialect.path, Access.TENANT, http -> jdbc.handle(http, dialect));
    }
    Duration limit = WarmUp.limitOf(node.config());
    CompletableFuture<Void> warm =
        limit.isPositive()
            ? WarmUp.run(
                    warming, QueryCopies.of(node, runner, service, cores), recent::count, limit)
                .thenAccept(LOG::info)
            : CompletableFuture.completedFuture(null);
    var inspections = new Inspections(runner, cores, memory, log);
    return new Installed(
        all, new Descriptions(service, memory, inspections::serving), inspections, memory, warm);
  }

  /** Whether a router that starts will find queries to copy. It blocks. */
  public static boolean peersHaveTraffic(NodeContext node) {
    return PeerTraffic.exists(node, QueryCopies.RECENT);
  }

  private static Supplier<HttpResponse> unread(ErrorStyle style, QueryMetrics metrics) {
    return () -> {
      metrics.refused(Refusal.UNREAD);
      return style.respond(Refusal.UNREAD.failure());
    };
  }

  private static Executor pool() {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            THREADS,
            THREADS,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MAX_WAITING),
            Pools.named("sql"),
            (_, _) -> {
              throw Refusal.ROUTER_CORES.failure();
            });
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
