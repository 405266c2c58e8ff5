package io.varve.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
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
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Pushes batches of {@link Filler} open loop, on as many connections as that takes, and drops those
 * that are refused. The batches are made once, so the rate is bound only by the network.
 *
 * <p>A batch that got no clear answer may still commit, at any time. So each has a producer and a
 * number, and those are sent again at the end. Then the table has exactly those not refused.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Timers end with their loop.
public final class EventFlood implements AutoCloseable {
  private static final int DISTINCT_BATCHES = 64;
  private static final int ROWS_PER_THREAD = 5_000_000;
  private static final Duration COUNT_GAP = Duration.ofMillis(200);

  /** A producer has one batch in flight, and uses its number again after a refusal. */
  private record Turn(String producer, long seq) {}

  private record Batch(Turn turn, ByteBuf rows) {}

  private final Ledger ledger;
  private final RunClock clock;
  private final String table;
  private final Endpoints appenders;
  private final Queue<Batch> inDoubt = new ConcurrentLinkedQueue<>();
  private final AtomicInteger producers = new AtomicInteger();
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
    this.table = ledger.events().workload().table();
    this.appenders = new Endpoints(target.appenders(), 0, QueryDriver.TIMEOUT);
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

  /** Returns once every batch has been refused or committed. */
  @Override
  public void close() {
    Processes.await(
        "the flood's last answers",
        QueryDriver.TIMEOUT.multipliedBy(6),
        () -> unanswered.get() == 0);
    inDoubt.parallelStream().forEach(this::resend);
    counter.finish();
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void resend(Batch batch) {
    byte[] rows = ByteBufUtil.getBytes(batch.rows);
    appenders.call(
        client -> client.append(table, batch.turn.producer, batch.turn.seq, VarveClient.CSV, rows));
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

  private final class Pusher implements ConnectionPool.Owner<Batch> {
    private final EventLoop loop;
    private final List<ConnectionPool<Batch>> pools;
    private final Deque<Turn> idle = new ArrayDeque<>();
    private final long gap;
    private long due;
    private int sent;

    Pusher(EventLoop loop, List<URI> nodes, long first, long gap) {
      this.loop = loop;
      this.pools =
          nodes.stream()
              .map(node -> new ConnectionPool<>(new Router(node), Protocol.HTTP, this, clock, loop))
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
        Turn turn =
            idle.isEmpty()
                ? new Turn("flood-" + end + "-" + producers.incrementAndGet(), 0)
                : idle.pop();
        Batch batch = new Batch(turn, batches.get(sent % batches.size()));
        pools.get(sent++ % pools.size()).send(new Call<>(batch, due));
        due += gap;
        loop.schedule(this::push, due - clock.now(), TimeUnit.NANOSECONDS);
      }
    }

    @Override
    public FullHttpRequest request(Call<Batch> call, Router node) {
      call.sent = clock.now();
      Turn turn = call.subject.turn;
      String path = VarveClient.appendPath(table, turn.producer, turn.seq);
      return Http.post(node, path, VarveClient.CSV, call.subject.rows.duplicate());
    }

    @Override
    public void answered(Call<Batch> call, Router node, FullHttpResponse response) {
      record(
          call.subject,
          new Receipt(call.due, call.sent, clock.now(), Http.error(response), -1, false, false, 0));
    }

    @Override
    public void broke(Call<Batch> call, String why) {
      record(call.subject, call.failed(why, clock.now()));
    }

    @Override
    public void timedOut(Call<Batch> call) {
      record(call.subject, call.failed(QueryDriver.TIMED_OUT, clock.now()));
    }

    private void record(Batch batch, Receipt receipt) {
      if (receipt.refused()) {
        idle.push(batch.turn);
      } else if (receipt.failed()) {
        inDoubt.add(batch);
      } else {
        idle.push(new Turn(batch.turn.producer, batch.turn.seq + 1));
      }
      ledger.filler().pushed(receipt);
      unanswered.decrementAndGet();
    }
  }
}
