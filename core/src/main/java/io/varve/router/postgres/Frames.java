package io.varve.router.postgres;

import io.netty.buffer.ByteBuf;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.router.postgres.types.SqlState;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Cuts a connection's bytes into messages. Each is judged by its length before it is held. */
final class Frames {
  static final int MAX_BYTES = 4 << 20;

  /** For a client that has not been let in. */
  private static final int MAX_STARTUP_BYTES = 10_000;

  /** Postgres takes none that is longer, so such a length means that the framing is lost. */
  private static final int MAX_SKIPPED_BYTES = 1 << 30;

  /** A message's tokens and its translation take many times its length, for a moment. */
  private static final int HELD_A_BYTE = 16;

  private final ByteBuffer head = ByteBuffer.allocate(1 + Integer.BYTES);
  private byte @Nullable [] body;
  private Holdings.@Nullable Held held;
  private char type;
  private int filled;
  private int skipping;

  /** Whether a message has begun to arrive. */
  boolean inMessage() {
    return head.position() > 0 || body != null || skipping > 0;
  }

  /**
   * Reads up to the end of a message, or gives null. If it throws, the connection must close.
   *
   * @param typed whether the startup message has come
   * @param account null until the client is let in
   */
  @Nullable Message next(ByteBuf in, boolean typed, Holdings.@Nullable Account account) {
    int skipped = Math.min(skipping, in.readableBytes());
    in.skipBytes(skipped);
    skipping -= skipped;
    if (body == null) {
      int headBytes = typed ? head.capacity() : Integer.BYTES;
      while (head.position() < headBytes && in.isReadable()) {
        head.put(in.readByte());
      }
      if (head.position() < headBytes) {
        return null;
      }
      type = typed ? (char) (head.get(0) & 0xff) : Message.STARTUP;
      int length = head.getInt(headBytes - Integer.BYTES) - Integer.BYTES;
      head.clear();
      if (length < 0 || length > (account == null ? MAX_STARTUP_BYTES : MAX_SKIPPED_BYTES)) {
        throw SqlState.PROTOCOL_VIOLATION.failure(
            "A message has an impossible length. This port serves the Postgres protocol.");
      }
      try {
        body = room(length, account);
      } catch (VarveException refusal) {
        skipping = length;
        return new Message(type, new byte[0], null, refusal);
      }
    }
    int taken = Math.min(body.length - filled, in.readableBytes());
    in.readBytes(body, filled, taken);
    filled += taken;
    if (filled < body.length) {
      return null;
    }
    var whole = new Message(type, body, held, null);
    body = null;
    filled = 0;
    return whole;
  }

  private byte[] room(int length, Holdings.@Nullable Account account) {
    if (length > MAX_BYTES) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "A message is past the limit of " + (MAX_BYTES >> 20) + " MiB");
    }
    held =
        account == null || length <= MAX_STARTUP_BYTES
            ? null
            : account.hold((long) HELD_A_BYTE * length);
    return new byte[length];
  }
}
