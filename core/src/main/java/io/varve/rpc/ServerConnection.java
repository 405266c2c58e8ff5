package io.varve.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.ReferenceCountUtil;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.Version;
import io.varve.transport.ClusterKey;
import io.varve.transport.IoTurn;
import io.varve.transport.ReplyBudget;
import io.varve.transport.Transport;
import java.io.IOException;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One peer's calls to this node, and the replies that it has yet to read. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed connection reaches exceptionCaught.
final class ServerConnection extends FrameHandler {
  private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
  private static final long GREETING_TIMEOUT_SECONDS = 30;

  /** With more unsent replies than this, a connection's requests are left unread. */
  private static final WriteBufferWaterMark UNSENT_REPLIES =
      new WriteBufferWaterMark(8 << 20, 16 << 20);

  /** Requests that were read before that may still add this much. */
  private static final int MAX_UNSENT_BYTES = 64 << 20;

  private final Channel channel;
  private final Map<String, Service<?, ?>> services;
  private final ReplyBudget allUnsent;
  private final Transport transport;
  private final @Nullable ClusterKey key;
  private final Supplier<@Nullable UUID> cluster;
  private final ReplyBudget unsent = new ReplyBudget(MAX_UNSENT_BYTES);
  private volatile boolean answered;
  private volatile @Nullable UUID theirCluster;
  private volatile int theirNewest;
  private boolean warned;

  ServerConnection(
      Channel channel,
      Map<String, Service<?, ?>> services,
      ReplyBudget allUnsent,
      Transport transport,
      @Nullable ClusterKey key,
      Supplier<@Nullable UUID> cluster) {
    this.cluster = cluster;
    this.channel = channel;
    this.services = services;
    this.allUnsent = allUnsent;
    this.transport = transport;
    this.key = key;
  }

  void accept() {
    channel.config().setWriteBufferWaterMark(UNSENT_REPLIES);
    var timer =
        channel
            .eventLoop()
            .schedule(() -> channel.close(), GREETING_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    Consumer<Greeting> onGreeting =
        theirs -> {
          timer.cancel(false);
          EventLoop loop = theirs.bulk() ? transport.bulkLoop(channel) : transport.seat(channel);
          moveTo(loop, () -> answer(theirs));
        };
    channel.pipeline().addLast(Greeting.reader(onGreeting), this);
  }

  private void moveTo(EventLoop loop, Runnable next) {
    if (loop.inEventLoop()) {
      next.run();
    } else {
      channel.deregister().addListener(_ -> loop.register(channel).addListener(_ -> next.run()));
    }
  }

  private void answer(Greeting theirs) {
    theirCluster = theirs.cluster();
    theirNewest = theirs.newest();
    var sent =
        channel.writeAndFlush(Greeting.of(transport, theirs.bulk(), key != null, null).encode());
    if (!theirs.suits(transport.protocols())) {
      sent.addListener(_ -> channel.close());
      return;
    }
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
    IoTurn.noteRequest(channel.eventLoop());
    int protocol = frame.readUnsignedByte();
    String name = Wire.readString(frame);
    Service<?, ?> service = services.get(name);
    UUID ours = cluster.get();
    if (ours != null && theirCluster != null && !ours.equals(theirCluster)) {
      refuseStranger(id, ours);
    } else if (peerIsOutdated()) {
      channel.close();
    } else if (protocol < Version.OLDEST_PROTOCOL || protocol > transport.protocols().newest()) {
      fail(id, ErrorCode.UNAVAILABLE, "The node does not speak protocol " + protocol);
    } else if (service == null) {
      String message = "The node is still starting, or does not serve " + name;
      fail(id, ErrorCode.UNAVAILABLE, message);
    } else {
      service.answer(id, protocol, frame, this);
    }
  }

  /** It might misread what it is told from now on. Its next greeting shows it why it is cut off. */
  private boolean peerIsOutdated() {
    return theirNewest < transport.protocols().finalized();
  }

  private void refuseStranger(long id, UUID ours) {
    String message =
        "The node at %s belongs to cluster %s, and its caller at %s to cluster %s. Check the objects and meta settings of both."
            .formatted(channel.localAddress(), ours, channel.remoteAddress(), theirCluster);
    if (!warned) {
      warned = true;
      LOG.warn(message);
    }
    fail(id, ErrorCode.UNAVAILABLE, message);
  }

  /** A peer that has taken its earlier replies always gets the next, whatever others hold. */
  void reply(boolean onlyReads, long id, ByteBuf frame) {
    int bytes = frame.readableBytes();
    if (peerIsOutdated()) {
      frame.release();
      channel.close();
    } else if (!ReplyBudget.counts(bytes)) {
      sendOnLoop(frame, channel.voidPromise());
    } else if (unsent.full() || (unsent.held() > 0 && allUnsent.full())) {
      frame.release();
      // The caller of a change must be as unsure of it as after a broken link.
      String message = "The reply was dropped, because too many earlier ones are still unread";
      fail(id, onlyReads ? ErrorCode.OVERLOADED : ErrorCode.UNAVAILABLE, message);
    } else {
      sendOnLoop(frame, holdUntilSent(bytes));
    }
  }

  private void fail(long id, ErrorCode code, String message) {
    sendOnLoop(Frames.failure(id, new VarveException(code, message)), channel.voidPromise());
  }

  private ChannelPromise holdUntilSent(int bytes) {
    unsent.hold(bytes);
    allUnsent.hold(bytes);
    return channel
        .newPromise()
        .addListener(sent -> {
          unsent.release(bytes);
          allUnsent.release(bytes);
          if (!sent.isSuccess()) {
            channel.close();
          }
        });
  }

  private void sendOnLoop(ByteBuf frame, ChannelPromise sent) {
    if (channel.eventLoop().inEventLoop()) {
      send(channel, frame, sent);
    } else {
      channel.eventLoop().execute(() -> send(channel, frame, sent));
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
    if (channel.isWritable()) {
      channel.eventLoop().execute(() -> takeWaitingFrames(context));
    }
  }

  private void takeWaitingFrames(ChannelHandlerContext context) {
    try {
      if (channel.isActive()) {
        super.channelRead(context, Unpooled.EMPTY_BUFFER);
      }
    } catch (Exception e) {
      exceptionCaught(context, e);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.warn("Dropping the connection from {}: {}", channel.remoteAddress(), cause.toString());
    }
    channel.close();
  }
}
