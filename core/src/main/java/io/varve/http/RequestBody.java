package io.varve.http;

import io.netty.buffer.ByteBuf;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A body as it arrives, charged to its caller's share until its request has been answered. It grows
 * in pieces, so that an I/O thread never stops to allocate or copy megabytes.
 */
final class RequestBody {
  static final int MAX_BYTES = 64 << 20;

  /** Bodies up to this size are free, so that uploads can't crowd out queries. */
  private static final int FREE_BYTES = 16 << 10;

  /** No route that is open to all reads a body. */
  private static final int MAX_BYTES_WITHOUT_TOKEN = 1 << 10;

  private static final int MAX_PIECE_BYTES = 128 << 10;

  /** A body that trickles in would otherwise hold its part of the budget for ever. */
  private static final Duration ARRIVAL_LIMIT = Duration.ofMinutes(10);

  private final long begunNanos = System.nanoTime();
  private final Shares.Holding holding;
  private final boolean stranger;
  private final long declared;
  private final List<byte[]> pieces = new ArrayList<>(1);
  private int size;
  private int room;
  private int charged;

  /** Takes the Content-Length, or -1, so that a request that can't fit is refused unread. */
  RequestBody(Shares bodies, Grant grant, long declared) {
    this.holding = bodies.open(grant);
    this.stranger = grant.access() == Access.OPEN;
    this.declared = declared;
    charge(declared);
  }

  int size() {
    return size;
  }

  void add(ByteBuf chunk) {
    if (System.nanoTime() - begunNanos > ARRIVAL_LIMIT.toNanos()) {
      throw new VarveException(
          ErrorCode.TIMEOUT, "A body must arrive within 10 minutes; send smaller batches");
    }
    charge((long) size + chunk.readableBytes());
    while (chunk.isReadable()) {
      if (room == 0) {
        long expected = declared < 0 ? Math.max(size, chunk.readableBytes()) : declared - size;
        room = Math.clamp(expected, 1, MAX_PIECE_BYTES);
        pieces.add(new byte[room]);
      }
      int length = Math.min(room, chunk.readableBytes());
      chunk.readBytes(pieces.getLast(), pieces.getLast().length - room, length);
      room -= length;
      size += length;
    }
  }

  /** Hands over the bytes. Call it once. */
  byte[] join() {
    if (pieces.size() == 1 && room == 0) {
      return pieces.removeFirst();
    }
    byte[] whole = new byte[size];
    int at = 0;
    for (byte[] piece : pieces) {
      System.arraycopy(piece, 0, whole, at, Math.min(piece.length, size - at));
      at += piece.length;
    }
    pieces.clear();
    return whole;
  }

  void release() {
    holding.close();
  }

  private void charge(long bytes) {
    if (bytes > MAX_BYTES) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "A request's body may be at most 64 MiB; send smaller batches");
    }
    if (stranger && bytes > MAX_BYTES_WITHOUT_TOKEN) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "Without a token, a request's body may be at most 1 KiB");
    }
    if (bytes > FREE_BYTES && bytes > charged) {
      if (bytes > holding.most()) {
        throw new VarveException(
            ErrorCode.TOO_LARGE,
            "On this node, this token may send a body of at most " + holding.most() + " bytes");
      }
      if (!holding.growTo(bytes)) {
        throw new VarveException(
            ErrorCode.OVERLOADED,
            "This node holds as many uploads as it can for this token; try again shortly");
      }
      charged = (int) bytes;
    }
  }
}
