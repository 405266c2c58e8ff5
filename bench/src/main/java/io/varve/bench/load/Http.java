package io.varve.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.varve.base.TimeSlices;
import io.varve.bench.rig.VarveClient;
import io.varve.transport.Transport;
import org.jspecify.annotations.Nullable;

/** What the open-loop clients share. */
final class Http {
  private static final int MAX_ERROR_BYTES = 300;
  private static final int TOO_MANY_REQUESTS = 429;

  private Http() {}

  static EventLoopGroup threads(String name, int count) {
    return new MultiThreadIoEventLoopGroup(
        count,
        TimeSlices.of(Transport.QUICK_SLICE, new DefaultThreadFactory(name, true)),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  static FullHttpRequest post(Router to, String path, CharSequence type, ByteBuf body) {
    var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, path, body);
    request
        .headers()
        .add(HttpHeaderNames.HOST, to.address().getAuthority())
        .add(HttpHeaderNames.CONTENT_TYPE, type)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    VarveClient.AUTHORIZATION.ifPresent(
        token -> request.headers().add(HttpHeaderNames.AUTHORIZATION, token));
    return request;
  }

  /** What is wrong with a response, or null. Refusals come by the million, so they share a text. */
  static @Nullable String error(FullHttpResponse response) {
    int status = response.status().code();
    if (status == 200 && response.decoderResult().isSuccess()) {
      return null;
    }
    ByteBuf body = response.content();
    String error =
        status
            + " "
            + body.toString(
                body.readerIndex(), Math.min(body.readableBytes(), MAX_ERROR_BYTES), UTF_8);
    return status == TOO_MANY_REQUESTS ? error.intern() : error;
  }
}
