package io.varve.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import java.util.function.Consumer;

/**
 * What the client and then the server send first, before TLS and any frame: {@code VRPC}, the
 * protocol version, and a byte each for {@code bulk} and {@code secure}.
 */
record Greeting(boolean bulk, boolean secure) {
  private static final int MAGIC = 0x56525043;
  private static final byte VERSION = 1;
  private static final int BYTES = 7;

  ByteBuf encode() {
    return Unpooled.buffer(BYTES)
        .writeInt(MAGIC)
        .writeByte(VERSION)
        .writeBoolean(bulk)
        .writeBoolean(secure);
  }

  /** A handler that reads the peer's greeting and leaves the pipeline. */
  static ByteToMessageDecoder reader(Consumer<Greeting> next) {
    return new ByteToMessageDecoder() {
      @Override
      protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
        if (in.readableBytes() < BYTES) {
          return;
        }
        // Neither side says more until it has been answered.
        if (in.readableBytes() > BYTES || in.readInt() != MAGIC || in.readByte() != VERSION) {
          in.skipBytes(in.readableBytes());
          throw new CorruptedFrameException("the peer does not speak Varve's RPC version 1");
        }
        Greeting greeting = new Greeting(in.readBoolean(), in.readBoolean());
        context.pipeline().remove(this);
        next.accept(greeting);
      }
    };
  }
}
