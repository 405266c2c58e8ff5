package io.varve.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.transport.ClusterKey;
import io.varve.transport.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers calls over TCP. With a cluster key, it reads no frame from a peer that lacks it. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed connection reaches exceptionCaught.
public final class NettyRpcServer implements RpcServer, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyRpcServer.class);
  private static final long GREETING_TIMEOUT_SECONDS = 30;

  /** With more unsent replies than this, a connection's requests are left unread. */
  private static final WriteBufferWaterMark UNSENT_REPLIES =
      new WriteBufferWaterMark(8 << 20, 16 << 20);

  private record Service<Q, R>(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    void answer(long id, ByteBuf request, Consumer<ByteBuf> replies) {
      CompletableFuture<R> result;
      try {
        result = handler.apply(method.request().read(request));
      } catch (RuntimeException | Error e) {
        result = CompletableFuture.failedFuture(e);
      }
      result.whenComplete((reply, failure) ->
          replies.accept(
              failure == null ? Frames.reply(id, method.reply(), reply) : failed(id, failure)));
    }

    private ByteBuf failed(long id, Throwable thrown) {
      VarveException failure = VarveException.of(thrown);
      if (failure.code() == ErrorCode.INTERNAL) {
        LOG.error("Call {} failed", method.name(), failure);
      }
      return Frames.failure(id, failure);
    }
  }

  private final Map<String, Service<?, ?>> services = new ConcurrentHashMap<>();
  private final ChannelGroup channels =
      new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);
  private final Transport transport;
  private final @Nullable ClusterKey key;
  private final int port;

  /** Listens at once. Port 0 takes any free one. */
  public NettyRpcServer(Transport transport, String host, int port, @Nullable ClusterKey key) {
    this.transport = transport;
    this.key = key;
    Channel listener = transport.listen(host, port, channel -> new Connection(channel).accept());
    channels.add(listener);
    this.port = ((InetSocketAddress) listener.localAddress()).getPort();
  }

  public int port() {
    return port;
  }

  @Override
  public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    if (services.putIfAbsent(method.name(), new Service<>(method, handler)) != null) {
      throw new IllegalStateException("Two methods are named " + method.name());
    }
  }

  @Override
  public void close() {
    channels.close().awaitUninterruptibly(1, TimeUnit.SECONDS);
  }

  private final class Connection extends FrameHandler {
    private final Channel channel;
    private volatile boolean answered;

    Connection(Channel channel) {
      this.channel = channel;
    }

    void accept() {
      channels.add(channel);
      channel.config().setWriteBufferWaterMark(UNSENT_REPLIES);
      var timer =
          channel
              .eventLoop()
              .schedule(() -> channel.close(), GREETING_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      Consumer<Greeting> onGreeting =
          theirs -> {
            timer.cancel(false);
            if (theirs.bulk()) {
              moveToBulkLoop(() -> answer(theirs));
            } else {
              answer(theirs);
            }
          };
      channel.pipeline().addLast(Greeting.reader(onGreeting), this);
    }

    private void moveToBulkLoop(Runnable next) {
      channel
          .deregister()
          .addListener(
              _ -> transport.bulkLoop(channel).register(channel).addListener(_ -> next.run()));
    }

    private void answer(Greeting theirs) {
      channel.writeAndFlush(new Greeting(theirs.bulk(), key != null).encode());
      if (key != null) {
        channel.pipeline().addFirst(key.server().newHandler(channel.alloc()));
      }
      answered = true;
    }

    /** Bytes that come between the two greetings have bypassed TLS, so they end the connection. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
      if (answered) {
        super.channelRead(context, bytes);
      } else {
        ReferenceCountUtil.release(bytes);
        channel.close();
      }
    }

    @Override
    void onFrame(long id, ByteBuf frame) {
      String name = Wire.readString(frame);
      Service<?, ?> service = services.get(name);
      if (service == null) {
        String message = "The node is still starting, or does not serve " + name;
        reply(Frames.failure(id, new VarveException(ErrorCode.UNAVAILABLE, message)));
      } else {
        service.answer(id, frame, this::reply);
      }
    }

    private void reply(ByteBuf frame) {
      if (channel.eventLoop().inEventLoop()) {
        send(channel, frame);
      } else {
        channel.eventLoop().execute(() -> send(channel, frame));
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      channel.config().setAutoRead(channel.isWritable());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) {
        LOG.warn("Dropping the connection from {}: {}", channel.remoteAddress(), cause.toString());
      }
      channel.close();
    }
  }
}
