package io.varve.bench.load;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One I/O thread's connections to one node, each with at most one request in flight. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class ConnectionPool<T> {
  /** Calls beyond this wait here, and the wait counts in their latency. */
  private static final int MAX_CONNECTIONS = 512;

  private static final long FILE_DESCRIPTORS =
      ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
          .getMaxFileDescriptorCount();

  private static final AtomicInteger ALL_CONNECTIONS = new AtomicInteger();

  /** Opened ahead, so that an ordinary burst does not pay for a handshake. */
  private static final int MIN_READY_CONNECTIONS = 16;

  /** At high rates, enough are opened ahead for the queries of a stall this long. */
  private static final double READY_SECONDS = 0.02;

  private static final Duration SHUNNED_FOR = Duration.ofMillis(200);

  /** What the pool's owner does at each turn in a call's life. */
  interface Owner<T> {
    /** What the pool's {@link Protocol} writes. */
    Object request(Call<T> call, Router router);

    void answered(Call<T> call, Router router, FullHttpResponse response);

    void broke(Call<T> call, String why);

    void timedOut(Call<T> call);
  }

  private final Router router;
  private final Owner<T> owner;
  private final RunClock clock;
  private final Bootstrap bootstrap;
  private final Deque<Connection> idle = new ArrayDeque<>();
  private final Set<Connection> busy = new HashSet<>();
  private final Deque<Call<T>> waiting = new ArrayDeque<>();
  private int ready = MIN_READY_CONNECTIONS;
  private boolean floods;
  private int connecting;
  private long shunnedUntil;

  /** From a broken connection to the next answer, when a 503 means that it is starting again. */
  private boolean suspect;

  ConnectionPool(Router router, Protocol protocol, Owner<T> owner, RunClock clock, EventLoop loop) {
    this.router = router;
    this.owner = owner;
    this.clock = clock;
    this.bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .remoteAddress(router.address().getHost(), protocol.portOf(router.address()))
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    ALL_CONNECTIONS.incrementAndGet();
                    channel.closeFuture().addListener(_ -> ALL_CONNECTIONS.decrementAndGet());
                    channel.pipeline().addLast(protocol.codecs()).addLast(new Connection(channel));
                  }
                });
  }

  /** How many calls are out, or a great many if the router has just failed. */
  int load() {
    return clock.now() < shunnedUntil ? Integer.MAX_VALUE : busy.size() + waiting.size();
  }

  void expect(double callsPerSecond) {
    ready = Math.max(MIN_READY_CONNECTIONS, (int) (callsPerSecond * READY_SECONDS));
  }

  /** From now on no call waits for another's connection, while file descriptors last. */
  void liftLimit() {
    floods = true;
  }

  void send(Call<T> call) {
    Connection connection = idle.pollLast();
    if (connection != null) {
      connection.write(call);
      return;
    }
    waiting.add(call);
    if (mayConnect()) {
      connect();
    }
  }

  /** Gives up the calls that were due before {@code cutoff}, and tops up the ready connections. */
  void tend(long cutoff) {
    while (!waiting.isEmpty() && waiting.getFirst().due < cutoff) {
      owner.timedOut(waiting.removeFirst());
    }
    List.copyOf(busy).forEach(connection -> connection.abandonIfDueBefore(cutoff));
    for (int wanted = ready + waiting.size() - open(); wanted > 0 && mayConnect(); wanted--) {
      connect();
    }
  }

  private int open() {
    return idle.size() + busy.size() + connecting;
  }

  /** A flood leaves file descriptors for the other pools, and they leave some for files. */
  private boolean mayConnect() {
    return open() < MAX_CONNECTIONS
        ? ALL_CONNECTIONS.get() < FILE_DESCRIPTORS * 0.8
        : floods && ALL_CONNECTIONS.get() < FILE_DESCRIPTORS * 0.5;
  }

  private void connect() {
    connecting++;
    bootstrap
        .connect()
        .addListener(attempt -> {
          if (!attempt.isSuccess()) {
            connecting--;
            shun();
            List<Call<T>> stranded = List.copyOf(waiting);
            waiting.clear();
            stranded.forEach(call -> owner.broke(call, "cannot connect"));
          }
        });
  }

  private void shun() {
    router.broke();
    suspect = true;
    shunnedUntil = clock.now() + SHUNNED_FOR.toNanos();
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final Channel channel;
    private @Nullable Call<T> call;

    /**
     * Until its protocol has logged in, it counts as connecting, or a slow node would get ever
     * more.
     */
    private boolean admitted;

    Connection(Channel channel) {
      this.channel = channel;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      admitted = true;
      connecting--;
      takeNext();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      Call<T> answered = release();
      if (answered == null) {
        return;
      }
      if (suspect && response.status().equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
        shun();
        owner.broke(answered, "503 from a router that is starting");
      } else {
        suspect = false;
        owner.answered(answered, router, response);
      }
      if (HttpUtil.isKeepAlive(response)) {
        takeNext();
      } else {
        channel.close();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      connecting -= admitted ? 0 : 1;
      Call<T> lost = release();
      if (!admitted || idle.remove(this) || lost != null) {
        shun();
      }
      if (lost != null) {
        owner.broke(lost, "connection closed");
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      channel.close();
    }

    void write(Call<T> next) {
      call = next;
      busy.add(this);
      channel.writeAndFlush(owner.request(next, router), channel.voidPromise());
    }

    void abandonIfDueBefore(long cutoff) {
      Call<T> current = call;
      if (current != null && current.due < cutoff) {
        release();
        channel.close();
        owner.timedOut(current);
      }
    }

    private @Nullable Call<T> release() {
      Call<T> released = call;
      call = null;
      busy.remove(this);
      return released;
    }

    private void takeNext() {
      Call<T> next = waiting.poll();
      if (next == null) {
        idle.addLast(this);
      } else {
        write(next);
      }
    }
  }
}
