package io.varve.objects;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.SimpleChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.varve.base.Pools;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * Kept connections to one HTTP server, for requests whose replies must be a range of a known
 * length. Callers bound how many are open at once. Safe for many threads.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A connection that fails tells its reader.
final class RangeConnections {
  private static final int CORES_PER_THREAD = 4;
  private static final int MAX_THREADS = 8;
  private static final EventLoopGroup LOOPS =
      new MultiThreadIoEventLoopGroup(
          Math.clamp(Pools.CORES / CORES_PER_THREAD, 1, MAX_THREADS),
          new DefaultThreadFactory("ranges", true),
          NioIoHandler.newFactory());

  private static final int IDLE_SECONDS = 60;
  private static final int LEAST_READ_BYTES = 16 << 10;
  private static final int MOST_READ_BYTES = 128 << 10;

  private final String host;
  private final int port;
  private final @Nullable SSLContext tls;
  private final ChannelPool pool;
  private volatile List<InetAddress> addresses = List.of();

  /** {@code tls} is null for plain HTTP. */
  RangeConnections(String host, int port, @Nullable SSLContext tls) {
    this.host = host;
    this.port = port;
    this.tls = tls;
    Bootstrap sockets =
        new Bootstrap()
            .group(LOOPS)
            .channel(NioSocketChannel.class)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(
                    LEAST_READ_BYTES, LEAST_READ_BYTES, MOST_READ_BYTES));
    var setUp =
        new AbstractChannelPoolHandler() {
          @Override
          public void channelCreated(Channel channel) {
            setUp(channel);
          }
        };
    pool =
        new SimpleChannelPool(sockets, setUp) {
          @Override
          protected ChannelFuture connectChannel(Bootstrap bootstrap) {
            List<InetAddress> all = addresses;
            InetAddress any = all.get(ThreadLocalRandom.current().nextInt(all.size()));
            return bootstrap.connect(new InetSocketAddress(any, port));
          }
        };
  }

  /** Spreads new connections over the host's addresses. Call it before the first request. */
  void connectTo(List<InetAddress> resolved) {
    addresses = resolved;
  }

  /** Calls {@code refused} if the server answers with anything but a range of that length. */
  CompletableFuture<byte[]> send(
      HttpRequest request, int length, Duration limit, Runnable refused) {
    Read read = new Read(length, refused);
    var acquired = pool.acquire();
    acquired.addListener(_ -> {
      if (acquired.isSuccess()) {
        Channel channel = acquired.getNow();
        channel.eventLoop().execute(() -> begin(channel, request, read));
      } else {
        read.reply.completeExceptionally(acquired.cause());
      }
    });
    return read.reply.orTimeout(limit.toNanos(), TimeUnit.NANOSECONDS);
  }

  private static void begin(Channel channel, HttpRequest request, Read read) {
    Reader reader = channel.pipeline().get(Reader.class);
    if (reader == null || !channel.isActive()) {
      read.fail("The connection was closed");
      return;
    }
    reader.read = read;
    read.reply.whenComplete((_, failure) -> {
      if (failure != null) {
        channel.close();
      }
    });
    channel.writeAndFlush(request).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
  }

  private void setUp(Channel channel) {
    if (tls != null) {
      SSLEngine engine = tls.createSSLEngine(host, port);
      engine.setUseClientMode(true);
      SSLParameters parameters = engine.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      engine.setSSLParameters(parameters);
      channel.pipeline().addLast(new SslHandler(engine));
    }
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(IDLE_SECONDS),
            new HttpClientCodec(
                new HttpDecoderConfig().setMaxChunkSize(MOST_READ_BYTES), false, false),
            new Reader());
  }

  /** One request's reply, as far as it has come. */
  private static final class Read {
    final CompletableFuture<byte[]> reply = new CompletableFuture<>();
    final byte[] bytes;
    final Runnable refused;
    int filled;
    boolean keepAlive;

    Read(int length, Runnable refused) {
      bytes = new byte[length];
      this.refused = refused;
    }

    void fail(String why) {
      reply.completeExceptionally(new IOException(why));
    }
  }

  /** A connection goes back to the pool only after a whole reply. Any failure closes it. */
  private final class Reader extends SimpleChannelInboundHandler<HttpObject> {
    private @Nullable Read read;

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      Read open = read;
      if (open == null || open.reply.isDone() || message.decoderResult().isFailure()) {
        context.close();
      } else if (message instanceof HttpResponse head) {
        open.keepAlive = HttpUtil.isKeepAlive(head);
        if (!head.status().equals(HttpResponseStatus.PARTIAL_CONTENT)
            || HttpUtil.getContentLength(head, -1L) != open.bytes.length) {
          open.refused.run();
          open.fail("The reply is not the range, but " + head.status());
        }
      } else if (message instanceof HttpContent part) {
        ByteBuf content = part.content();
        int size = content.readableBytes();
        content.readBytes(open.bytes, open.filled, size);
        open.filled += size;
        if (part instanceof LastHttpContent) {
          end(context.channel(), open);
        }
      }
    }

    private void end(Channel channel, Read ended) {
      if (ended.filled < ended.bytes.length) {
        ended.fail("The reply was cut");
        return;
      }
      read = null;
      if (ended.reply.complete(ended.bytes) && ended.keepAlive) {
        pool.release(channel);
      } else {
        channel.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (read != null) {
        read.reply.completeExceptionally(cause);
      }
      context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (read != null) {
        read.fail("The connection was closed");
      }
    }
  }
}
