package io.varve.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The connections that have shown no valid token yet. What they send is paid for from the share of
 * callers without one, and they give up their places to new connections. Safe for many threads.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing follows a close.
final class Strangers {
  /** Enough for a browser's request, or for some health checks. */
  private static final int FREE_BYTES = 8 << 10;

  /** Kept free, so that a monitor's next check needs nothing from the share. */
  private static final int NEXT_HEAD_BYTES = 2 << 10;

  /** The decoder holds a byte in its input, in its line and in a string. */
  private static final int HELD_A_BYTE = 3;

  /** For the objects of a header, or of a request that waits behind another. */
  private static final int HELD_A_LINE = 128;

  /** The decoder gets so much at a time, so that a token is seen before what follows is charged. */
  private static final int PIECE_BYTES = 256;

  private final Shares budget;
  private final SequencedSet<Channel> oldestFirst = new LinkedHashSet<>();

  /**
   * Those that draw on the share, in the order in which they began to. It guards what they hold.
   */
  private final SequencedSet<Meter> holders = new LinkedHashSet<>();

  /** What closed connections have yet to free. It is at most one share more. */
  private long leaving;

  Strangers(Shares budget) {
    this.budget = budget;
  }

  /** Whether there was one. */
  boolean closeOldest() {
    Channel oldest;
    synchronized (oldestFirst) {
      if (oldestFirst.isEmpty()) {
        return false;
      }
      oldest = oldestFirst.removeFirst();
    }
    oldest.close();
    return true;
  }

  /** Stands before a connection's decoder until it has shown a token. Others only evict it. */
  final class Meter extends ChannelInboundHandlerAdapter {
    private final Shares.Holding holding = budget.open(Tokens.NOBODY);

    /** It counts all heads so far, since the decoder does not tell what it still has. */
    private long bytes;

    private long held;
    private boolean evicted;
    private @Nullable Channel channel;

    /** Whether the connection should end with its next response, which frees all that it holds. */
    boolean spent() {
      return bytes > FREE_BYTES - NEXT_HEAD_BYTES;
    }

    /** For a piece of a body, which is dropped or has a bound of its own. */
    void forgive(ByteBuf content) {
      bytes -= weightOf(content);
    }

    /** A head that comes at once takes the room of those that have stalled. */
    private boolean pay() {
      while (true) {
        Meter oldest;
        synchronized (holders) {
          if (evicted) {
            return false;
          } else if (holding.growTo(bytes, leaving)) {
            held = bytes;
            holders.add(this);
            return true;
          }
          oldest = holders.isEmpty() ? this : holders.getFirst();
          if (oldest.equals(this) || leaving + oldest.held > holding.most()) {
            return false;
          }
          holders.remove(oldest);
          oldest.evicted = true;
          leaving += oldest.held;
        }
        Objects.requireNonNull(oldest.channel).close();
      }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      channel = context.channel();
      synchronized (oldestFirst) {
        oldestFirst.add(context.channel());
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf input = (ByteBuf) message;
      try {
        while (input.isReadable() && !context.isRemoved()) {
          ByteBuf piece = input.readSlice(Math.min(input.readableBytes(), PIECE_BYTES));
          bytes += weightOf(piece);
          if (bytes > FREE_BYTES && !pay()) {
            context.close();
            return;
          }
          context.fireChannelRead(piece.retain());
        }
        if (input.isReadable()) {
          context.fireChannelRead(input.retain());
        }
      } finally {
        input.release();
      }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      synchronized (holders) {
        holding.close();
        holders.remove(this);
        leaving -= evicted ? held : 0;
      }
      synchronized (oldestFirst) {
        oldestFirst.remove(context.channel());
      }
    }
  }

  private static long weightOf(ByteBuf input) {
    long weight = (long) HELD_A_BYTE * input.readableBytes();
    for (int at = input.readerIndex(); at < input.writerIndex(); at++) {
      weight += input.getByte(at) == '\n' ? HELD_A_LINE : 0;
    }
    return weight;
  }
}
