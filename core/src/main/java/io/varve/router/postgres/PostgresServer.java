package io.varve.router.postgres;

import io.micrometer.core.instrument.Gauge;
import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.varve.base.Budget;
import io.varve.base.VarveException;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.NodeContext;
import io.varve.http.Tokens;
import io.varve.router.sql.SqlRoutes;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a router's SQL over the Postgres protocol. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing follows a close.
public final class PostgresServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresServer.class);
  private static final int MAX_CONNECTIONS = 10_000;
  private static final int MAX_PORT = 65_535;
  private static final Duration LAST_ANSWERS_WAIT = Duration.ofSeconds(5);

  private record Canceller(Executor loop, Runnable cancel) {}

  final SqlRoutes.Installed sql;
  final Tokens tokens;
  final @Nullable SslContext tls;
  final Holdings holdings;
  final KnownQueries known = new KnownQueries();

  private final ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private final Map<Long, Canceller> cancellers = new ConcurrentHashMap<>();
  private final SecureRandom random = new SecureRandom();
  private final Channel listener;

  private PostgresServer(NodeContext node, SqlRoutes.Installed sql, int port) {
    this.sql = sql;
    this.tokens = node.tokens();
    this.tls = node.tls();
    this.holdings =
        new Holdings(
            sql.memory(), node.memory().bytes(Budget.ROUTER_QUERIES) / 2, MAX_CONNECTIONS / 8);
    Gauge.builder("varve.postgres.connections", channels::size).register(node.metrics());
    Gauge.builder("varve.postgres.held.bytes", holdings::bytes).register(node.metrics());
    this.listener = node.transport().listen(node.config().host(), port, this::accept);
  }

  /** Listens at once, unless the protocol is off. */
  public static @Nullable PostgresServer start(NodeContext node, SqlRoutes.Installed sql) {
    int port = portOf(node.config(), node.tls() != null);
    if (port == 0) {
      return null;
    }
    LOG.info("Serving the Postgres protocol on {}:{}", node.config().host(), port);
    return new PostgresServer(node, sql, port);
  }

  /** It is 0 for off. A proxy that ends TLS for HTTP would not protect this port's tokens. */
  static int portOf(NodeConfig config, boolean hasTls) {
    boolean safe =
        hasTls || new InetSocketAddress(config.host(), 0).getAddress().isLoopbackAddress();
    long port =
        config.setting("postgres.port", safe ? config.port() + NodeConfig.POSTGRES_PORT_OFFSET : 0);
    if (port < 0 || port > MAX_PORT) {
      throw VarveException.badInput(
          "postgres.port must be from 0 to " + MAX_PORT + ", not " + port);
    }
    return (int) port;
  }

  private void accept(Channel channel) {
    if (channels.size() >= MAX_CONNECTIONS) {
      channel.close();
      return;
    }
    channels.add(channel);
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(true, 0, 0, Connection.IDLE_CHECK.toSeconds(), TimeUnit.SECONDS),
            new Connection(this, channel));
  }

  /** Gives the secret with which another connection can cancel this one's statement. */
  long register(Channel channel, Runnable cancel) {
    long key = random.nextLong() >>> 1;
    cancellers.put(key, new Canceller(channel.eventLoop(), cancel));
    channel.closeFuture().addListener(_ -> cancellers.remove(key));
    return key;
  }

  /** Ends once the cancel has had its effect, so that it can reach no later statement. */
  CompletableFuture<Void> cancel(long key) {
    Canceller known = cancellers.get(key);
    return known == null ? Session.DONE : CompletableFuture.runAsync(known.cancel, known.loop);
  }

  /** Stops listening, and gives the statements under way a few seconds to be answered. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    channels.forEach(channel -> channel.pipeline().fireUserEventTriggered(Connection.STOP));
    channels.newCloseFuture().awaitUninterruptibly(LAST_ANSWERS_WAIT.toMillis());
    channels.close();
  }
}
