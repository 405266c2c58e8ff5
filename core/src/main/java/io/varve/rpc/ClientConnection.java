package io.varve.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslHandler;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.transport.ClusterKey;
import io.varve.transport.Protocols;
import io.varve.transport.Transport;
import io.varve.transport.ZoneMeter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The calls in flight to one peer. Once broken it stays broken. Used only on its loop, but for
 * {@link #protocol}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in breakOff.
final class ClientConnection extends FrameHandler {
  /** With this much unsent, as when the peer is paused, further calls fail at once. */
  private static final int MAX_UNSENT_BYTES = 128 << 20;

  private static final long GREETING_TIMEOUT_SECONDS = 15;

  private record Call<R>(
      Codec<R> codec, Consumer<R> onPart, CompletableFuture<R> result, Future<?> timer) {
    void hear(ByteBuf frame) {
      try {
        if (!result.isDone()) {
          Consumer<R> receiver = Frames.isPart(frame) ? onPart : result::complete;
          receiver.accept(Frames.readReply(frame, codec));
        }
      } catch (RuntimeException | Error e) {
        result.completeExceptionally(VarveException.of(e));
      }
    }
  }

  private final EventLoop loop;
  private final String address;
  private final @Nullable ClusterKey key;
  private final ZoneMeter zone;
  private final Protocols protocols;
  private final Runnable onBroken;
  private final Long2ObjectMap<Call<?>> calls = new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<ByteBuf> awaitingGreeting = new Long2ObjectLinkedOpenHashMap<>();
  private long bytesAwaitingGreeting;
  private @Nullable Channel channel;
  private volatile int agreed;
  private int peerZone;
  private boolean greeted;
  private boolean broken;
  private long nextId;

  ClientConnection(
      EventLoop loop,
      String address,
      @Nullable ClusterKey key,
      ZoneMeter zone,
      Protocols protocols,
      Runnable onBroken) {
    this.loop = loop;
    this.address = address;
    this.key = key;
    this.zone = zone;
    this.protocols = protocols;
    this.onBroken = onBroken;
  }

  /** The newest version that the peer is known to speak. */
  int protocol() {
    return Math.max(agreed, protocols.finalized());
  }

  /** Looks the name up on a thread of its own, because a name server may take seconds. */
  void open(Transport transport, boolean bulk, @Nullable UUID cluster) {
    CompletableFuture.supplyAsync(this::resolve, Thread::startVirtualThread)
        .thenAcceptAsync(
            peer -> connect(transport, peer, Greeting.of(transport, bulk, key != null, cluster)),
            loop)
        .exceptionallyAsync(
            failure -> {
              breakOff(VarveException.of(failure).getMessage());
              return null;
            },
            loop);
    loop.schedule(
        () -> {
          if (!greeted) {
            breakOff("it did not answer in " + GREETING_TIMEOUT_SECONDS + " s");
          }
        },
        GREETING_TIMEOUT_SECONDS,
        TimeUnit.SECONDS);
  }

  <R> void call(
      Method<?, R> method,
      int protocol,
      ByteBuf frame,
      Duration timeout,
      Consumer<R> onPart,
      CompletableFuture<R> result) {
    Channel ready = greeted ? channel : null;
    if (ready == null ? bytesAwaitingGreeting > MAX_UNSENT_BYTES : !ready.isWritable()) {
      frame.release();
      result.completeExceptionally(unavailable("it is not taking what was sent before"));
      return;
    }
    long id = nextId++;
    Future<?> timer =
        loop.schedule(
            () -> expire(id, method, timeout),
            TimeUnit.NANOSECONDS.convert(timeout),
            TimeUnit.NANOSECONDS);
    calls.put(id, new Call<>(method.reply().at(protocol), onPart, result, timer));
    if (ready == null) {
      bytesAwaitingGreeting += frame.readableBytes();
      awaitingGreeting.put(id, Frames.withId(frame, id));
    } else {
      zone.count(peerZone, frame.readableBytes());
      send(ready, Frames.withId(frame, id));
    }
  }

  @Override
  void onFrame(long id, ByteBuf frame) {
    zone.count(peerZone, Integer.BYTES + frame.writerIndex());
    Call<?> call = calls.get(id);
    if (call != null) {
      if (!Frames.isPart(frame)) {
        calls.remove(id);
        call.timer().cancel(false);
      }
      call.hear(frame);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    breakOff("the connection closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    breakOff(String.valueOf(cause.getMessage()));
  }

  private InetSocketAddress resolve() {
    int colon = address.lastIndexOf(':');
    var peer =
        new InetSocketAddress(
            address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
    if (peer.isUnresolved()) {
      throw VarveException.badInput("its host name is unknown");
    }
    return peer;
  }

  private void connect(Transport transport, InetSocketAddress peer, Greeting ours) {
    if (broken) {
      return;
    }
    var connecting =
        transport.connect(
            loop,
            peer,
            fresh ->
                fresh.pipeline().addLast(Greeting.reader(theirs -> greet(fresh, theirs)), this));
    channel = connecting.channel();
    connecting.addListener(done -> {
      if (done.isSuccess()) {
        connecting.channel().writeAndFlush(ours.encode());
      } else {
        breakOff(String.valueOf(done.cause().getMessage()));
      }
    });
  }

  private void greet(Channel fresh, Greeting theirs) {
    if (theirs.secure() != (key != null)) {
      breakOff("only one of the two nodes has a cluster key; give all nodes the same secrets");
      return;
    }
    if (!theirs.suits(protocols)) {
      breakOff(
          "it speaks protocols %d to %d, and this node %d to %d; upgrade the older of the two"
              .formatted(
                  theirs.oldest(), theirs.newest(), protocols.finalized(), protocols.newest()));
      return;
    }
    agreed = Math.min(theirs.newest(), protocols.newest());
    if (key != null) {
      SslHandler tls = key.client().newHandler(fresh.alloc());
      fresh.pipeline().addFirst(tls);
    }
    fresh
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_UNSENT_BYTES, MAX_UNSENT_BYTES));
    greeted = true;
    peerZone = theirs.zone();
    zone.count(peerZone, Math.toIntExact(bytesAwaitingGreeting));
    List<ByteBuf> frames = List.copyOf(awaitingGreeting.values());
    awaitingGreeting.clear();
    frames.forEach(frame -> send(fresh, frame));
  }

  private void expire(long id, Method<?, ?> method, Duration timeout) {
    ByteBuf unsent = awaitingGreeting.remove(id);
    if (unsent != null) {
      bytesAwaitingGreeting -= unsent.readableBytes();
      unsent.release();
    }
    Call<?> call = calls.remove(id);
    if (call != null) {
      String message =
          "%s did not answer %s in %d ms".formatted(address, method.name(), timeout.toMillis());
      call.result().completeExceptionally(new VarveException(ErrorCode.TIMEOUT, message));
    }
  }

  private void breakOff(String reason) {
    if (broken) {
      return;
    }
    broken = true;
    onBroken.run(); // First, so that a caller who retries at once gets a new connection.
    if (channel != null) {
      channel.close();
    }
    awaitingGreeting.values().forEach(ByteBuf::release);
    awaitingGreeting.clear();
    List<Call<?>> failed = List.copyOf(calls.values());
    calls.clear();
    VarveException failure = unavailable(reason);
    for (Call<?> call : failed) {
      call.timer().cancel(false);
      call.result().completeExceptionally(failure);
    }
  }

  private VarveException unavailable(String reason) {
    return new VarveException(ErrorCode.UNAVAILABLE, "Cannot reach " + address + ": " + reason);
  }
}
