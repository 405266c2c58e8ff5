package io.varve.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.varve.bench.check.Filler;
import io.varve.bench.check.Ledger;
import io.varve.bench.check.Receipt;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.RowText;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Pushes batches of {@link Filler} open loop, on as many connections as that takes, and drops those
 * that are refused. The batches are made once, so the rate is bound only by the network.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Timers end with their loop.
public final class EventFlood implements AutoCloseable {
  private static final int DISTINCT_BATCHES = 64;
  private static final int ROWS_PER_THREAD = 5_000_000;
  private static final Duration COUNT_GAP = Duration.ofMillis(200);

  private final Ledger ledger;
  private final RunClock clock;
  private final String path;
  private final List<ByteBuf> batches;
  private final EventLoopGroup group;
  private final AtomicInteger unanswered = new AtomicInteger();
  private final Crew counter = new Crew();
  private final long end;

  /** Pushes until the span ends, and counts what is visible until it is closed. */
  EventFlood(
      Ledger ledger, RunClock clock, Target target, Prober prober, long rowsPerSecond, Span span) {
    this.ledger = ledger;
    this.clock = clock;
    this.path = "/v1/tables/" + ledger.events().workload().table() + "/append";
    this.batches = batches(ledger.events(), span.start());
    this.end = span.end();
    int threads = (int) Math.ceilDiv(rowsPerSecond, ROWS_PER_THREAD);
    this.group = Http.threads("flood", threads);
    long gap = 1_000_000_000L * Filler.BATCH_ROWS / rowsPerSecond;
    for (int i = 0; i < threads; i++) {
      new Pusher(group.next(), target.appenders(), span.start() + i * gap, threads * gap).start();
    }
    counter.repeat("filler", COUNT_GAP, prober::countFiller);
  }

  /** Returns once every batch has been answered or given up. */
  @Override
  public void close() {
    Processes.await(
        "the flood's last answers",
        QueryDriver.TIMEOUT.multipliedBy(6),
        () -> unanswered.get() == 0);
    counter.finish();
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** Each has one marker, which is a probe of the first key, and no other probe. */
  private static List<ByteBuf> batches(Events events, long at) {
    RowText text = RowText.filler(events, events.layout().clock(at));
    return IntStream.range(0, DISTINCT_BATCHES)
        .mapToObj(batch -> {
          IntStream others =
              IntStream.iterate(2 * batch * Filler.BATCH_ROWS, index -> index + 1)
                  .filter(index -> !events.isProbe(index));
          byte[] csv =
              text.batch(IntStream.concat(IntStream.of(0), others.limit(Filler.BATCH_ROWS - 1)));
          return Unpooled.unreleasableBuffer(
              Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(csv.length).put(csv).flip()));
        })
        .toList();
  }

  private final class Pusher implements ConnectionPool.Owner<ByteBuf> {
    private final EventLoop loop;
    private final List<ConnectionPool<ByteBuf>> pools;
    private final long gap;
    private long due;
    private int turn;

    Pusher(EventLoop loop, List<URI> nodes, long first, long gap) {
      this.loop = loop;
      this.pools =
          nodes.stream()
              .map(node -> new ConnectionPool<>(new Router(node), this, clock, loop))
              .toList();
      this.due = first;
      this.gap = gap;
    }

    void start() {
      pools.forEach(ConnectionPool::liftLimit);
      loop.scheduleAtFixedRate(this::tend, 0, QueryLoop.TEND_MILLIS, MILLISECONDS);
      loop.schedule(this::push, due - clock.now(), TimeUnit.NANOSECONDS);
    }

    private void tend() {
      pools.forEach(pool -> pool.tend(clock.now() - QueryDriver.TIMEOUT.toNanos()));
    }

    private void push() {
      if (clock.now() < end) {
        unanswered.incrementAndGet();
        pools.get(turn % pools.size()).send(new Call<>(batches.get(turn++ % batches.size()), due));
        due += gap;
        loop.schedule(this::push, due - clock.now(), TimeUnit.NANOSECONDS);
      }
    }

    @Override
    public FullHttpRequest request(Call<ByteBuf> call, Router node) {
      call.sent = clock.now();
      return Http.post(node, path, VarveClient.CSV, call.subject.duplicate());
    }

    @Override
    public void answered(Call<ByteBuf> call, Router node, FullHttpResponse response) {
      record(
          new Receipt(call.due, call.sent, clock.now(), Http.error(response), -1, false, false, 0));
    }

    @Override
    public void broke(Call<ByteBuf> call, String why) {
      record(call.failed(why, clock.now()));
    }

    @Override
    public void timedOut(Call<ByteBuf> call) {
      record(call.failed(QueryDriver.TIMED_OUT, clock.now()));
    }

    private void record(Receipt receipt) {
      ledger.filler().pushed(receipt);
      unanswered.decrementAndGet();
    }
  }
}
