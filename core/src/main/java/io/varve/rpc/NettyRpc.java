package io.varve.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.transport.ClusterKey;
import io.varve.transport.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls over TCP, with a connection for each pair of peer and I/O thread. A call made on an I/O
 * thread is sent, answered and timed out on that thread.
 */
public final class NettyRpc implements Rpc {
  private record ConnectionKey(EventLoop loop, String address) {}

  private final Transport transport;
  private final @Nullable ClusterKey key;
  private final Supplier<@Nullable UUID> cluster;

  /** An entry is written only on its own loop. */
  private final Map<ConnectionKey, ClientConnection> connections = new ConcurrentHashMap<>();

  public NettyRpc(Transport transport, @Nullable ClusterKey key) {
    this(transport, key, () -> null);
  }

  /**
   * Once {@code cluster} gives an identity, nodes of other clusters refuse new connections' calls.
   */
  public NettyRpc(Transport transport, @Nullable ClusterKey key, Supplier<@Nullable UUID> cluster) {
    this.cluster = cluster;
    this.transport = transport;
    this.key = key;
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    return call(address, method, request, timeout, _ -> {});
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout, Consumer<R> onPart) {
    EventLoop loop = loopFor(address, method);
    var which = new ConnectionKey(loop, address);
    ClientConnection open = connections.get(which);
    int protocol = open == null ? transport.protocols().finalized() : open.protocol();
    ByteBuf frame;
    try {
      frame = Frames.request(method, protocol, request);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(VarveException.of(e));
    }
    var result = new CompletableFuture<R>();
    Runnable start =
        () ->
            connection(which, method.bulk()).call(method, protocol, frame, timeout, onPart, result);
    try {
      if (loop.inEventLoop()) {
        start.run();
      } else {
        loop.execute(start);
      }
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(
          new VarveException(ErrorCode.UNAVAILABLE, "This node is stopping", e));
    }
    return result;
  }

  @Override
  public void connect(String address, Method<?, ?> method) {
    EventLoop loop = loopFor(address, method);
    try {
      loop.execute(() -> connection(new ConnectionKey(loop, address), method.bulk()));
    } catch (RejectedExecutionException stopping) {
      // No call will follow.
    }
  }

  private EventLoop loopFor(String address, Method<?, ?> method) {
    return method.bulk() ? transport.bulkLoop(address) : transport.quickLoop(address);
  }

  private ClientConnection connection(ConnectionKey which, boolean bulk) {
    ClientConnection connection = connections.get(which);
    if (connection == null) {
      connection =
          new ClientConnection(
              which.loop(),
              which.address(),
              key,
              transport.zone(),
              transport.protocols(),
              () -> connections.remove(which));
      connections.put(which, connection);
      connection.open(transport, bulk, cluster.get());
    }
    return connection;
  }
}
