package io.varve.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.util.function.Consumer;

/**
 * The bytes of a call. Integers are big-endian, and strings are as in {@link Wire}.
 *
 * <pre>
 * request: int32 length of the rest, int64 call id, byte protocol, string method, payload
 * reply:   int32 length of the rest, int64 call id, then 0 and the payload,
 *          or 1, string error code, string message
 * part:    as a reply, with 2 and the payload. The call goes on.
 * </pre>
 *
 * <p>A request is encoded before its connection is known, so it names its own version of the
 * protocol. Its replies use the same.
 */
final class Frames {
  static final int MAX_BYTES = 256 << 20;

  private static final byte SUCCEEDED = 0;
  private static final byte FAILED = 1;
  private static final byte PART = 2;

  private Frames() {}

  /** A request whose id is set later, on its connection's thread. */
  static <Q> ByteBuf request(Method<Q, ?> method, int protocol, Q request) {
    return frame(
        0,
        out -> {
          Wire.writeString(out.writeByte(protocol), method.name());
          method.request().at(protocol).write(request, out);
        });
  }

  static ByteBuf withId(ByteBuf request, long id) {
    return request.setLong(Integer.BYTES, id);
  }

  static <R> ByteBuf reply(long id, Codec<R> codec, R reply) {
    return answer(id, SUCCEEDED, codec, reply);
  }

  static <R> ByteBuf part(long id, Codec<R> codec, R part) {
    return answer(id, PART, codec, part);
  }

  /** Looks at what follows a reply's id. */
  static boolean isPart(ByteBuf in) {
    return in.isReadable() && in.getByte(in.readerIndex()) == PART;
  }

  /** What cannot be encoded becomes a failure, so that the caller always hears back. */
  private static <R> ByteBuf answer(long id, byte kind, Codec<R> codec, R reply) {
    try {
      return frame(id, out -> codec.write(reply, out.writeByte(kind)));
    } catch (RuntimeException | Error e) {
      return failure(id, VarveException.of(e));
    }
  }

  static ByteBuf failure(long id, VarveException failure) {
    return frame(
        id,
        out -> {
          Wire.writeString(out.writeByte(FAILED), failure.code().name());
          Wire.writeString(out, failure.getMessage());
        });
  }

  /** Reads what follows a reply's id, and throws the failure if it holds one. */
  static <R> R readReply(ByteBuf in, Codec<R> codec) {
    return Wire.decoding(() -> {
      byte kind = in.readByte();
      if (kind == SUCCEEDED || kind == PART) {
        return codec.read(in);
      }
      throw new VarveException(ErrorCode.valueOf(Wire.readString(in)), Wire.readString(in));
    });
  }

  private static ByteBuf frame(long id, Consumer<ByteBuf> contents) {
    ByteBuf out = ByteBufAllocator.DEFAULT.directBuffer(512);
    try {
      contents.accept(out.writeInt(0).writeLong(id));
      int length = out.readableBytes() - Integer.BYTES;
      if (length > MAX_BYTES) {
        throw new VarveException(
            ErrorCode.TOO_LARGE, "A message of " + length + " bytes is past the limit of 256 MiB");
      }
      return out.setInt(0, length).retain();
    } finally {
      out.release();
    }
  }
}
