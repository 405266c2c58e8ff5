package io.varve.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.varve.base.ErrorCode;
import io.varve.base.TimeSlices;
import io.varve.base.VarveException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A process's I/O threads, on epoll where there is one and on NIO elsewhere.
 *
 * <p>HTTP and small RPCs share the quick loops, so that a query can go from its client's socket to
 * a store's and back on one thread. Whatever copies megabytes runs on the bulk loops.
 */
public final class Transport implements AutoCloseable {
  private static final boolean EPOLL = Epoll.isAvailable();
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  /** Unacknowledged this long, a link is dropped: a new one beats TCP's growing retry delays. */
  private static final int DEAD_LINK_MILLIS = 2_000;

  /** It also counts time in which the peer reads nothing, as a busy one may with large messages. */
  private static final int DEAD_BULK_LINK_MILLIS = 10_000;

  private static final int KEEP_ALIVE_SECONDS = 5;
  private static final int ACCEPTS_AT_ONCE = 1_024;

  /** Enough for most queries, and short enough to go before whatever else is running. */
  public static final Duration QUICK_SLICE = Duration.ofNanos(500_000);

  private final EventLoopGroup acceptor = group(new DefaultThreadFactory("accept", true), 1);
  private final EventLoopGroup quickGroup;
  private final EventLoopGroup bulkGroup;
  private final List<EventLoop> quick;
  private final List<EventLoop> bulk;

  /** The quick loops with their peers' connections, the last to get one at the end. */
  private final SequencedMap<EventLoop, Integer> seated = new LinkedHashMap<>();

  private final ZoneMeter zone;
  private final Protocols protocols;

  /** Threads start when they are first needed. */
  public Transport(int threads) {
    this(threads, new ZoneMeter(null));
  }

  public Transport(int threads, ZoneMeter zone) {
    this(threads, zone, new Protocols());
  }

  public Transport(int threads, ZoneMeter zone, Protocols protocols) {
    this.protocols = protocols;
    this.zone = zone;
    quickGroup = group(TimeSlices.of(QUICK_SLICE, new DefaultThreadFactory("io", true)), threads);
    bulkGroup = group(new DefaultThreadFactory("io-bulk", true), Math.ceilDiv(threads, 3));
    quick = loopsOf(quickGroup);
    bulk = loopsOf(bulkGroup);
    quick.forEach(loop -> seated.put(loop, 0));
  }

  public Protocols protocols() {
    return protocols;
  }

  public ZoneMeter zone() {
    return zone;
  }

  /** The calling thread's own loop if it has one, and otherwise always the same one for a key. */
  public EventLoop quickLoop(Object key) {
    for (EventLoop loop : quick) {
      if (loop.inEventLoop()) {
        return loop;
      }
    }
    return quick.get(Math.floorMod(key.hashCode(), quick.size()));
  }

  /**
   * The quick loop that should serve a peer's connection until it closes. One such connection may
   * carry a third of a router's queries, so no two share a loop while another has none.
   */
  public synchronized EventLoop seat(Channel peer) {
    EventLoop loop = Collections.min(seated.entrySet(), Map.Entry.comparingByValue()).getKey();
    seated.putLast(loop, Objects.requireNonNull(seated.get(loop)) + 1);
    var _ = peer.closeFuture().addListener(_ -> unseat(loop));
    return loop;
  }

  private synchronized void unseat(EventLoop loop) {
    seated.merge(loop, -1, Integer::sum);
  }

  public EventLoop bulkLoop(Object key) {
    return bulk.get(Math.floorMod(key.hashCode(), bulk.size()));
  }

  /**
   * Listens, and sets up each accepted connection on one of the quick loops. Those do not accept:
   * clients connect most when they are busiest, and one that overflows the backlog waits seconds.
   */
  public Channel listen(String host, int port, Consumer<Channel> setUp) {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(acceptor, quickGroup)
            .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(ACCEPTS_AT_ONCE))
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(initializer(setUp))
            .bind(host, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "Cannot listen on " + host + ":" + port + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    return bound.channel();
  }

  /** Connects to a resolved address, with a link that breaks soon after its peer vanishes. */
  public ChannelFuture connect(EventLoop loop, InetSocketAddress peer, Consumer<Channel> setUp) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .disableResolver()
            .handler(initializer(setUp));
    if (EPOLL) {
      bootstrap
          .option(
              EpollChannelOption.TCP_USER_TIMEOUT,
              bulk.contains(loop) ? DEAD_BULK_LINK_MILLIS : DEAD_LINK_MILLIS)
          .option(EpollChannelOption.TCP_KEEPIDLE, KEEP_ALIVE_SECONDS)
          .option(EpollChannelOption.TCP_KEEPINTVL, KEEP_ALIVE_SECONDS);
    }
    return bootstrap.connect(peer);
  }

  /** Closes every connection. */
  @Override
  public void close() {
    acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    quickGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    bulkGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }

  private static EventLoopGroup group(ThreadFactory factory, int threads) {
    return new MultiThreadIoEventLoopGroup(
        threads, factory, EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  private static List<EventLoop> loopsOf(EventLoopGroup group) {
    List<EventLoop> loops = new ArrayList<>();
    group.forEach(loop -> loops.add((EventLoop) loop));
    return List.copyOf(loops);
  }
}
