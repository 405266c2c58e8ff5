package io.varve.http;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.varve.transport.Transport;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves a node's routes over HTTP/1.1. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing follows a close.
public final class HttpServer implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 20_000;
  private static final int IDLE_CHECK_SECONDS = 30;
  private static final Duration LAST_RESPONSES_WAIT = Duration.ofSeconds(5);
  private static final HttpDecoderConfig LIMITS =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(16 << 10)
          .setMaxHeaderSize(32 << 10)
          .setMaxChunkSize(128 << 10);

  /**
   * How a server listens.
   *
   * @param port 0 takes any free one
   * @param bodyBudgetBytes the request bodies that it holds at once; past that it answers 429
   * @param replyBudgetBytes likewise, the responses that clients have yet to read
   */
  public record Options(
      String host,
      int port,
      Tokens tokens,
      @Nullable SslContext tls,
      int bodyBudgetBytes,
      long replyBudgetBytes) {}

  private final ChannelGroup connections = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private final Map<Integer, Counter> responses = new ConcurrentHashMap<>();
  private final MeterRegistry metrics;
  private final Strangers strangers;
  private final Channel listener;

  /** Listens at once. */
  public HttpServer(
      Transport transport, HttpRoutes routes, Options options, MeterRegistry metrics) {
    this.metrics = metrics;
    var bodies = new Shares(options.bodyBudgetBytes());
    var admission = new Admission(routes, options.tokens(), bodies);
    Gauge.builder("varve.http.connections", connections::size).register(metrics);
    Gauge.builder("varve.http.body.bytes", bodies::held).register(metrics);
    var unsent = new Shares(options.replyBudgetBytes());
    Gauge.builder("varve.http.unsent.bytes", unsent::held).register(metrics);
    strangers = new Strangers(bodies);
    listener =
        transport.listen(
            options.host(),
            options.port(),
            channel -> {
              Strangers.Meter meter = options.tokens().required() ? strangers.new Meter() : null;
              var connection =
                  new HttpConnection(
                      channel, admission, unsent, meter, transport.bulkLoop(channel), this::count);
              accept(channel, options.tls(), meter, connection);
            });
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Stops listening, and gives the requests under way a few seconds to be answered. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    connections.forEach(channel -> channel.pipeline().fireUserEventTriggered(HttpConnection.STOP));
    connections.newCloseFuture().awaitUninterruptibly(LAST_RESPONSES_WAIT.toMillis());
    connections.close();
  }

  private void accept(
      Channel channel,
      @Nullable SslContext tls,
      Strangers.@Nullable Meter meter,
      HttpConnection connection) {
    if (connections.size() >= MAX_CONNECTIONS && !strangers.closeOldest()) {
      channel.close();
      return;
    }
    connections.add(channel);
    channel
        .pipeline()
        .addLast(new IdleStateHandler(true, 0, 0, IDLE_CHECK_SECONDS, TimeUnit.SECONDS));
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    if (meter != null) {
      channel.pipeline().addLast(meter);
    }
    // A connection stops reading while requests wait, so pipelining needs no limit of its own.
    channel.pipeline().addLast(new HttpServerCodec(LIMITS, Integer.MAX_VALUE), connection);
  }

  private void count(int status) {
    responses
        .computeIfAbsent(
            status, _ -> metrics.counter("varve.http.responses", "status", String.valueOf(status)))
        .increment();
  }
}
