package io.varve.router.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.base.VarveException;
import io.varve.router.postgres.types.BinaryValues;
import io.varve.router.postgres.types.SqlState;
import org.jspecify.annotations.Nullable;

/** A client's message, and a reader of its fields. */
final class Message implements AutoCloseable {
  /** The type of those that open a connection, which have none on the wire. */
  static final char STARTUP = 0;

  final char type;
  private final ByteBuf body;
  private final Holdings.@Nullable Held held;

  /** Why its body was not kept. */
  private final @Nullable VarveException refusal;

  Message(char type, byte[] body, Holdings.@Nullable Held held, @Nullable VarveException refusal) {
    this.type = type;
    this.body = Unpooled.wrappedBuffer(body);
    this.held = held;
    this.refusal = refusal;
  }

  int size() {
    return body.capacity();
  }

  private ByteBuf next(int bytes) {
    if (refusal != null) {
      throw refusal;
    }
    if (bytes < 0 || body.readableBytes() < bytes) {
      throw SqlState.PROTOCOL_VIOLATION.failure("A message is shorter than its fields");
    }
    return body;
  }

  char letter() {
    return (char) next(1).readUnsignedByte();
  }

  int int16() {
    return next(Short.BYTES).readUnsignedShort();
  }

  int int32() {
    return next(Integer.BYTES).readInt();
  }

  long int64() {
    return next(Long.BYTES).readLong();
  }

  String text() {
    int length = next(1).bytesBefore((byte) 0);
    String text = BinaryValues.text(next(length).readSlice(length));
    body.skipBytes(1);
    return text;
  }

  /** Bytes after their length, or null. */
  @Nullable ByteBuf value() {
    int length = int32();
    return length == -1 ? null : next(length).readSlice(length);
  }

  void end() {
    if (next(0).isReadable()) {
      throw SqlState.PROTOCOL_VIOLATION.failure("A message is longer than its fields");
    }
  }

  @Override
  public void close() {
    if (held != null) {
      held.close();
    }
  }
}
