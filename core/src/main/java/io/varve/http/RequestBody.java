package io.varve.http;

import io.netty.buffer.ByteBuf;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * A body as it arrives, charged to the node's budget until its request has been answered. It grows
 * in pieces, so that an I/O thread never stops to allocate or copy megabytes.
 */
final class RequestBody {
  static final int MAX_BYTES = 64 << 20;

  /** Bodies up to this size are free, so that uploads can't crowd out queries. */
  private static final int FREE_BYTES = 16 << 10;

  private static final int MAX_PIECE_BYTES = 128 << 10;

  /** A body that trickles in would otherwise hold its part of the budget for ever. */
  private static final Duration ARRIVAL_LIMIT = Duration.ofMinutes(10);

  private final long begunNanos = System.nanoTime();
  private final Semaphore budget;
  private final long declared;
  private final List<byte[]> pieces = new ArrayList<>(1);
  private int size;
  private int room;
  private int charged;

  /** Takes the Content-Length, or -1, so that a request that can't fit is refused unread. */
  RequestBody(Semaphore budget, long declared) {
    this.budget = budget;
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
    if (charged > 0) {
      budget.release(charged);
      charged = 0;
    }
  }

  private void charge(long bytes) {
    if (bytes > MAX_BYTES) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "A request's body may be at most 64 MiB; send smaller batches");
    }
    if (bytes > FREE_BYTES && bytes > charged) {
      if (!budget.tryAcquire((int) bytes - charged)) {
        throw new VarveException(
            ErrorCode.OVERLOADED, "This node holds as many uploads as it can; try again shortly");
      }
      charged = (int) bytes;
    }
  }
}
