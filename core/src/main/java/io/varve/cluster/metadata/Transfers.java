package io.varve.cluster.metadata;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.rpc.Codec;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.rpc.RpcServer;
import io.varve.timeline.Timeline;
import io.varve.timeline.Timelines;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Moves a timeline of any size between nodes, in pieces. The giver encodes it once for all takers,
 * who decode each piece while the next is being made.
 */
public final class Transfers {
  private static final int PIECE_BYTES = 1 << 20;
  private static final Duration PIECE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration KEEP_UNREAD = Duration.ofSeconds(15);

  /** An empty piece ends the transfer. */
  private static final Method<Fragment, byte[]> PIECE =
      Method.bulk("meta.piece", Codec.of(Fragment.class), MetaApi.BYTES);

  /** Names an offered timeline. */
  public record Ticket(long id, long commit) {}

  record Fragment(long ticket, int number) {}

  private final Cache<Long, Offer> offers =
      Caffeine.newBuilder()
          .expireAfterAccess(KEEP_UNREAD)
          .scheduler(Scheduler.systemScheduler())
          .build();

  public Transfers(RpcServer server) {
    server.serve(PIECE, this::piece);
  }

  /** Starts encoding a timeline in the background. */
  public Ticket offer(Timeline timeline) {
    Ticket ticket = new Ticket(ThreadLocalRandom.current().nextLong(), timeline.commit());
    Offer offer = new Offer();
    offers.put(ticket.id(), offer);
    Thread.ofPlatform().name("timeline-offer").daemon().start(() -> offer.encode(timeline));
    return ticket;
  }

  /** Whether a ticket is still good, which it then stays for a while. */
  public boolean renew(Ticket ticket) {
    return offers.getIfPresent(ticket.id()) != null;
  }

  private CompletableFuture<byte[]> piece(Fragment piece) {
    Offer offer = offers.getIfPresent(piece.ticket());
    if (offer == null) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "That timeline is no longer on offer");
    }
    return offer.piece(piece.number());
  }

  /** Blocks until the whole timeline has come from the node that gave the ticket. */
  public static Timeline take(Rpc rpc, String address, Ticket ticket) {
    try (InputStream in =
        new FragmentStream(
            n -> rpc.call(address, PIECE, new Fragment(ticket.id(), n), PIECE_TIMEOUT).join())) {
      return Timelines.read(in);
    } catch (IOException | RuntimeException e) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "Could not fetch the timeline from " + address + ": " + VarveException.of(e).getMessage(),
          e);
    }
  }

  private static final class Offer extends OutputStream {
    private final Map<Integer, CompletableFuture<byte[]>> pieces = new ConcurrentHashMap<>();
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private int made;

    CompletableFuture<byte[]> piece(int number) {
      return pieces.computeIfAbsent(number, _ -> new CompletableFuture<>());
    }

    void encode(Timeline timeline) {
      try {
        Timelines.write(timeline, this);
        if (buffer.size() > 0) {
          cut();
        }
        cut();
      } catch (IOException | RuntimeException e) {
        piece(made).completeExceptionally(e);
      }
    }

    @Override
    public void write(int value) {
      buffer.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      buffer.write(bytes, offset, length);
      if (buffer.size() >= PIECE_BYTES) {
        cut();
      }
    }

    private void cut() {
      piece(made++).complete(buffer.toByteArray());
      buffer.reset();
    }
  }
}
