package io.varve.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.Version;
import io.varve.cli.admin.SecretsCommand;
import io.varve.cluster.node.Secrets;
import io.varve.transport.ClusterKey;
import io.varve.transport.Transport;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class NettyRpcTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final Codec<byte[]> BYTES =
      Codec.of((value, out) -> Wire.writeBytes(out, value), Wire::readBytes);
  private static final Method<Note, Note> ECHO = Method.of("echo", Note.class, Note.class);
  private static final Method<Empty, Empty> HOLD = new Method<>("hold", Empty.CODEC, Empty.CODEC);
  private static final Method<byte[], byte[]> COPY = Method.bulk("copy", BYTES, BYTES);

  record Note(String text, long number) {}

  private final Transport ours = new Transport(2);
  private final Transport theirs = new Transport(1);
  private final Rpc rpc = new NettyRpc(ours, null);
  private final AtomicInteger echoes = new AtomicInteger();
  private final NettyRpcServer server = echoServer(0, null);

  @AfterEach
  void close() {
    ours.close();
    theirs.close();
  }

  @Test
  void manyCallsAtOnceEachGetTheirOwnReply() {
    List<Note> notes = IntStream.range(0, 5_000).mapToObj(i -> new Note("é" + i, i)).toList();

    var replies =
        notes.parallelStream().map(note -> rpc.call(address(server), ECHO, note, LONG)).toList();

    assertThat(replies.stream().map(CompletableFuture::join)).isEqualTo(notes);
  }

  @Test
  void partsComeInOrderWhileTheCallGoesOn() {
    var reply = new CompletableFuture<byte[]>();
    server.serveInParts(
        COPY,
        (bytes, parts) -> {
          for (byte each : bytes) {
            parts.accept(new byte[] {each});
          }
          return reply;
        });
    List<Byte> heard = new CopyOnWriteArrayList<>();

    var call =
        rpc.call(
            address(server),
            COPY,
            new byte[] {1, 2, 3},
            LONG,
            part -> {
              heard.add(part[0]);
              if (heard.size() == 3) {
                reply.complete(new byte[] {4});
              }
            });

    assertThat(call.join()).containsExactly(4);
    assertThat(heard).containsExactly((byte) 1, (byte) 2, (byte) 3);
  }

  @Test
  void aPeersConnectionsGetAThreadEachWhateverConnectsBetweenThem() {
    try (var wide = new Transport(2)) {
      var store = new NettyRpcServer(wide, "127.0.0.1", 0, null);
      Set<Thread> threads = ConcurrentHashMap.newKeySet();
      store.serve(
          ECHO,
          note -> {
            threads.add(Thread.currentThread());
            return CompletableFuture.completedFuture(note);
          });
      store.serve(COPY, CompletableFuture::completedFuture);

      for (int key = 0; key < 2; key++) {
        CompletableFuture.completedFuture(store)
            .thenComposeAsync(to -> echo(rpc, to), ours.quickLoop(key))
            .join();
        rpc.call(address(store), COPY, new byte[1], LONG).join();
      }

      assertThat(threads).hasSize(2);
    }
  }

  @Test
  void aCallMadeOnAnIoThreadEndsOnThatThread() {
    for (int key = 0; key < 2; key++) {
      var same = new CompletableFuture<Boolean>();
      ours.quickLoop(key)
          .execute(() -> {
            Thread caller = Thread.currentThread();
            var _ =
                echo(rpc, server)
                    .thenRun(() -> same.complete(Thread.currentThread().equals(caller)));
          });
      assertThat(same.join()).isTrue();
    }
  }

  @Test
  void aBulkCallHoldsUpNoSmallOne() {
    var entered = new CompletableFuture<Void>();
    var released = new CompletableFuture<Void>();
    server.serve(
        COPY,
        bytes -> {
          entered.complete(null);
          released.join(); // Stands for a long decode on the I/O thread.
          return completedFuture(bytes);
        });
    byte[] big = new byte[70 << 20];
    new Random(1).nextBytes(big);

    var copy = rpc.call(address(server), COPY, big, LONG);
    entered.join();
    echo(rpc, server).join();
    released.complete(null);

    assertThat(Arrays.equals(copy.join(), big)).isTrue();
  }

  @Test
  void failuresKeepTheirCodeAndMessage() {
    server.serve(
        HOLD,
        _ -> {
          throw new VarveException(ErrorCode.CONFLICT, "no way");
        });

    VarveException failure = failureOf(rpc.call(address(server), HOLD, Empty.INSTANCE, LONG));

    assertThat(failure.code()).isEqualTo(ErrorCode.CONFLICT);
    assertThat(failure).hasMessage("no way");
    assertThat(failureOf(rpc.call(address(server), COPY, new byte[1], LONG)))
        .hasMessageContaining("does not serve copy");
  }

  @Test
  void aLateReplyIsDroppedAndTheConnectionLivesOn() {
    var late = new CompletableFuture<Empty>();
    server.serve(HOLD, _ -> late);
    echo(rpc, server).join();

    var call = rpc.call(address(server), HOLD, Empty.INSTANCE, Duration.ofMillis(20));

    assertThat(failureOf(call).code()).isEqualTo(ErrorCode.TIMEOUT);
    late.complete(Empty.INSTANCE);
    assertThat(echo(rpc, server).join().number()).isEqualTo(7);
  }

  @Test
  void aBrokenLinkFailsItsCallsAndTheNextCallReconnects() {
    var arrived = new CompletableFuture<Void>();
    server.serve(
        HOLD,
        _ -> {
          arrived.complete(null);
          return new CompletableFuture<>();
        });
    var held = rpc.call(address(server), HOLD, Empty.INSTANCE, Duration.ofDays(1));
    arrived.join();

    server.close();

    assertThat(failureOf(held).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(failureOf(echo(rpc, server)).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(echo(rpc, echoServer(server.port(), null)).join().number()).isEqualTo(7);
  }

  @Test
  void aFrameOfImpossibleLengthEndsOnlyItsConnection() throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      var out = new DataOutputStream(socket.getOutputStream());
      byte[] greeting =
          ByteBufUtil.getBytes(
              new Greeting(false, false, null, 0, Version.OLDEST_PROTOCOL, Version.PROTOCOL)
                  .encode());
      out.write(greeting);
      assertThat(socket.getInputStream().readNBytes(greeting.length)).isEqualTo(greeting);
      out.writeInt(Frames.MAX_BYTES + 1);

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(echo(rpc, server).join().number()).isEqualTo(7);
  }

  @Test
  void onlyHoldersOfTheClusterKeyAreServed(@TempDir Path dir) throws Exception {
    ClusterKey key = newKey(dir.resolve("ours"));
    ClusterKey foreign = newKey(dir.resolve("foreign"));
    NettyRpcServer guarded = echoServer(0, key);
    guarded.serve(COPY, CompletableFuture::completedFuture);

    assertThat(failureOf(echo(rpc, guarded))).hasMessageContaining("cluster key");
    assertThat(failureOf(echo(new NettyRpc(ours, key), server)))
        .hasMessageContaining("cluster key");
    assertThat(failureOf(echo(new NettyRpc(ours, foreign), guarded)).code())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(echoes).hasValue(0);

    Rpc member = new NettyRpc(ours, key);
    assertThat(echo(member, guarded).join().number()).isEqualTo(7);
    assertThat(member.call(address(guarded), COPY, new byte[3 << 20], LONG).join())
        .hasSize(3 << 20);
  }

  @Test
  void aNodeOfAnotherClusterIsRefused() {
    UUID cluster = UUID.randomUUID();
    UUID other = UUID.randomUUID();
    try (var member = new NettyRpcServer(theirs, "127.0.0.1", 0, null, () -> cluster)) {
      member.serve(ECHO, CompletableFuture::completedFuture);

      assertThat(failureOf(echo(new NettyRpc(ours, null, () -> other), member)))
          .hasMessageContainingAll(cluster.toString(), other.toString());
      assertThat(echo(new NettyRpc(ours, null, () -> cluster), member).join().number())
          .isEqualTo(7);
    }
  }

  @Test
  void aClientThatTrustsTheServerButHasNoKeyIsRefused(@TempDir Path dir) throws Exception {
    ClusterKey key = newKey(dir.resolve("ours"));
    var keyless =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build();

    var call = echo(new NettyRpc(ours, new ClusterKey(key.server(), keyless)), echoServer(0, key));

    assertThat(failureOf(call).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(echoes).hasValue(0);
  }

  private static ClusterKey newKey(Path folder) throws Exception {
    SecretsCommand.create(folder);
    return Secrets.load(folder).clusterKey();
  }

  private NettyRpcServer echoServer(int port, ClusterKey key) {
    var started = new NettyRpcServer(theirs, "127.0.0.1", port, key);
    started.serve(
        ECHO,
        note -> {
          echoes.incrementAndGet();
          return completedFuture(note);
        });
    return started;
  }

  private static CompletableFuture<Note> echo(Rpc client, NettyRpcServer target) {
    return client.call(address(target), ECHO, new Note("x", 7), LONG);
  }

  private static String address(NettyRpcServer target) {
    return "127.0.0.1:" + target.port();
  }

  private static VarveException failureOf(CompletableFuture<?> call) {
    Throwable thrown = catchThrowable(call::join);
    assertThat(thrown).isNotNull();
    return VarveException.of(thrown);
  }
}
