package io.varve.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.Version;
import io.varve.transport.Transport;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A peer that asks for much and reads nothing, as a paused or starved one does. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class UnreadRepliesTest {
  private static final int CALLS = 200;
  private static final byte[] MEBIBYTE = new byte[1 << 20];
  private static final Method<Empty, byte[]> MUCH =
      new Method<>(
          "much",
          Empty.CODEC,
          Codec.of((bytes, out) -> Wire.writeBytes(out, bytes), Wire::readBytes));
  private static final Method<Empty, Empty> PING = new Method<>("ping", Empty.CODEC, Empty.CODEC);

  private final Transport ours = new Transport(1);
  private final Transport theirs = new Transport(1);
  private final NettyRpcServer server = new NettyRpcServer(theirs, "127.0.0.1", 0, null);
  private final Rpc other = new NettyRpc(ours, null);

  @AfterEach
  void close() {
    ours.close();
    theirs.close();
  }

  @Test
  void itsRequestsWaitUntilItReadsAndAreThenAllAnswered() throws Exception {
    AtomicInteger served = new AtomicInteger();
    CountDownLatch began = new CountDownLatch(1);
    server.serve(PING, _ -> completedFuture(Empty.INSTANCE));
    server.serve(
        MUCH,
        _ -> {
          served.incrementAndGet();
          began.countDown();
          return completedFuture(MEBIBYTE);
        });

    try (Socket peer = askWithoutReading()) {
      began.await();
      call(PING); // The server has one thread, so it has now done all that it will.
      assertThat(served.get()).isLessThan(40);

      assertThat(failuresAmongReplies(peer)).isEmpty();
    }
  }

  @Test
  void repliesThatWereAlreadyUnderWayAreDroppedPastABound() throws Exception {
    CompletableFuture<byte[]> later = new CompletableFuture<>();
    CountDownLatch asked = new CountDownLatch(CALLS);
    server.serve(
        MUCH,
        _ -> {
          asked.countDown();
          return later;
        });

    try (Socket peer = askWithoutReading()) {
      asked.await();
      later.complete(MEBIBYTE);
      assertThat(call(MUCH)).hasSize(MEBIBYTE.length);

      assertThat(failuresAmongReplies(peer))
          .hasSizeBetween(CALLS - 90, CALLS - 64)
          .containsOnly(ErrorCode.UNAVAILABLE);
      ask(peer);
      assertThat(failuresAmongReplies(peer)).isEmpty();
    }
  }

  private <R> R call(Method<Empty, R> method) {
    return other
        .call("127.0.0.1:" + server.port(), method, Empty.INSTANCE, Duration.ofMinutes(1))
        .join();
  }

  private Socket askWithoutReading() throws IOException {
    Socket peer = new Socket(InetAddress.getLoopbackAddress(), server.port());
    byte[] greeting =
        ByteBufUtil.getBytes(
            new Greeting(false, false, null, 0, Version.OLDEST_PROTOCOL, Version.PROTOCOL)
                .encode());
    peer.getOutputStream().write(greeting);
    assertThat(peer.getInputStream().readNBytes(greeting.length)).isEqualTo(greeting);
    ask(peer);
    return peer;
  }

  private static void ask(Socket peer) throws IOException {
    ByteBuf all = Unpooled.buffer();
    for (int id = 0; id < CALLS; id++) {
      ByteBuf request = Frames.withId(Frames.request(MUCH, Version.PROTOCOL, Empty.INSTANCE), id);
      all.writeBytes(request);
      request.release();
    }
    peer.getOutputStream().write(ByteBufUtil.getBytes(all));
  }

  private static List<ErrorCode> failuresAmongReplies(Socket peer) throws IOException {
    DataInputStream in = new DataInputStream(peer.getInputStream());
    List<ErrorCode> failures = new ArrayList<>();
    for (int i = 0; i < CALLS; i++) {
      ByteBuf frame = Unpooled.wrappedBuffer(in.readNBytes(in.readInt())).skipBytes(Long.BYTES);
      try {
        assertThat(Frames.readReply(frame, MUCH.reply())).hasSize(MEBIBYTE.length);
      } catch (VarveException dropped) {
        failures.add(dropped.code());
      }
    }
    return failures;
  }
}
