package io.varve.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.varve.transport.Protocols;
import io.varve.transport.Transport;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the client and then the server send first, before TLS and any frame: {@code VRPC}, the
 * version of this framing, a byte each for {@code bulk} and {@code secure}, the cluster, the tag of
 * the zone, and a byte each for the oldest and the newest protocol that the node speaks. The two
 * use the newest that both do.
 *
 * @param cluster null, sent as zeros, from a node that does not know its cluster yet
 */
record Greeting(
    boolean bulk, boolean secure, @Nullable UUID cluster, int zone, int oldest, int newest) {
  private static final int MAGIC = 0x56525043;
  private static final byte VERSION = 5;
  private static final int VERSIONED_BYTES = 5;
  private static final int BYTES = 29;
  private static final UUID UNKNOWN = new UUID(0, 0);

  static Greeting of(Transport transport, boolean bulk, boolean secure, @Nullable UUID cluster) {
    Protocols ours = transport.protocols();
    return new Greeting(
        bulk, secure, cluster, transport.zone().tag(), ours.finalized(), ours.newest());
  }

  /** This may turn false while a connection is open, when an upgrade is finalized. */
  boolean suits(Protocols ours) {
    return ours.overlap(oldest, newest);
  }

  ByteBuf encode() {
    UUID id = cluster == null ? UNKNOWN : cluster;
    return Unpooled.buffer(BYTES)
        .writeInt(MAGIC)
        .writeByte(VERSION)
        .writeBoolean(bulk)
        .writeBoolean(secure)
        .writeLong(id.getMostSignificantBits())
        .writeLong(id.getLeastSignificantBits())
        .writeInt(zone)
        .writeByte(oldest)
        .writeByte(newest);
  }

  /** A handler that reads the peer's greeting and leaves the pipeline. */
  static ByteToMessageDecoder reader(Consumer<Greeting> next) {
    return new ByteToMessageDecoder() {
      @Override
      protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
        if (in.readableBytes() < VERSIONED_BYTES) {
          return;
        }
        // Neither side says more until it has been answered.
        if (in.readableBytes() > BYTES
            || in.getInt(in.readerIndex()) != MAGIC
            || in.getByte(in.readerIndex() + Integer.BYTES) != VERSION) {
          in.skipBytes(in.readableBytes());
          throw new CorruptedFrameException(
              "the peer does not speak Varve's RPC version " + VERSION);
        }
        if (in.readableBytes() < BYTES) {
          return;
        }
        boolean bulk = in.skipBytes(VERSIONED_BYTES).readBoolean();
        boolean secure = in.readBoolean();
        UUID id = new UUID(in.readLong(), in.readLong());
        Greeting greeting =
            new Greeting(
                bulk,
                secure,
                id.equals(UNKNOWN) ? null : id,
                in.readInt(),
                in.readUnsignedByte(),
                in.readUnsignedByte());
        context.pipeline().remove(this);
        next.accept(greeting);
      }
    };
  }
}
