package io.varve.router.sql;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.varve.base.Clock;
import io.varve.base.Since;
import io.varve.base.Tenant;
import io.varve.cluster.api.Traffic;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.warm.RecentTraffic;
import io.varve.cluster.warm.WarmUp;
import io.varve.http.Access;
import io.varve.http.Grant;
import io.varve.http.HttpRequest;
import io.varve.router.scatter.QueryRunner;
import io.varve.rpc.Codec;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.rpc.Wire;
import io.varve.timeline.Node;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a router warms up on: the queries of the busiest other router. A copy carries no token, may
 * only read, and keeps its tenant's filters.
 *
 * @param endpoint one whose metrics, log and costs nobody sees
 */
record QueryCopies(String name, Rpc rpc, QueryRunner runner, QueryEndpoint endpoint)
    implements WarmUp.Pupil<QueryCopies.Asked> {
  private static final Codec<Tenant> TENANT = Codec.of(Tenant.class);
  private static final long BYTES_A_FILTER = 64;
  private static final String CONTENT_TYPE = "content-type";

  @Since(6)
  static final Method<Traffic.Ask, Traffic<Asked>> RECENT =
      Method.bulk(
          "router.recent",
          Codec.of(Traffic.Ask.class),
          Traffic.codec(Codec.of(Asked::write, Asked::read)));

  /** Each is asked for its queries, of which only one's are used. */
  private static final int MAX_PEERS = 3;

  /** What a copy needs of a request. */
  record Asked(String contentType, byte[] body, @Nullable Tenant tenant) {
    static Asked of(HttpRequest http) {
      return new Asked(
          Objects.requireNonNullElse(http.headers().get(CONTENT_TYPE), ""),
          http.body(),
          http.tenant());
    }

    /** A rough size. */
    long bytes() {
      return body.length + (tenant == null ? 0 : BYTES_A_FILTER * tenant.tables().size());
    }

    void write(ByteBuf out) {
      Wire.writeString(out, contentType);
      Wire.writeBytes(out, body);
      out.writeBoolean(tenant != null);
      if (tenant != null) {
        TENANT.write(tenant, out);
      }
    }

    static Asked read(ByteBuf in) {
      return new Asked(
          Wire.readString(in), Wire.readBytes(in), in.readBoolean() ? TENANT.read(in) : null);
    }
  }

  static QueryCopies of(
      NodeContext node, QueryRunner runner, SqlService service, TenantCores cores) {
    // Code that was compiled for another kind of meter would be thrown away at the first real
    // query.
    var unseen = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    SqlService unlogged = service.loggingTo(new QueryLog(Clock.SYSTEM, Duration.ofDays(1), unseen));
    var metrics = new QueryMetrics(unseen, unlogged);
    var endpoint =
        new QueryEndpoint(
            new Statements(unlogged, null, metrics, cores, node.routes()),
            metrics,
            node.routes(),
            new RecentTraffic<>(Clock.SYSTEM));
    return new QueryCopies(node.config().name(), node.rpc(), runner, endpoint);
  }

  @Override
  public boolean canAnswer() {
    return runner.serving() != null;
  }

  @Override
  public CompletableFuture<List<Traffic<Asked>>> copies(long withinNanos) {
    List<Node> peers =
        Objects.requireNonNull(runner.serving()).nodes().stream()
            .filter(node -> node.role().equals(Node.ROUTER) && !node.name().equals(name))
            .filter(node -> !node.draining())
            .sorted(Comparator.comparingLong(Node::session))
            .limit(MAX_PEERS)
            .toList();
    return WarmUp.askPeers(rpc, RECENT, peers, withinNanos)
        .thenApply(told ->
            told.stream().max(Comparator.comparingInt(traffic -> traffic.served().size())).stream()
                .toList());
  }

  @Override
  public CompletableFuture<?> run(Asked copy) {
    Access access = copy.tenant == null ? Access.READ : Access.TENANT;
    return endpoint.query(
        new HttpRequest(
            Map.of(),
            Map.of(),
            Map.of(CONTENT_TYPE, copy.contentType),
            copy.body,
            new Grant("warm-up", access, copy.tenant),
            new CompletableFuture<>()),
        ErrorStyle.DRUID);
  }
}
