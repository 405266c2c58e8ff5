package io.varve.bench.load;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.varve.base.Mappers;
import io.varve.bench.check.Ledger;
import io.varve.bench.check.Receipt;
import io.varve.bench.rig.Processes;
import io.varve.bench.workload.QueryMix;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Asks dashboard queries open loop: each is sent when it is due, whatever is still unanswered. */
public final class QueryDriver implements AutoCloseable {
  /** After this a query has failed. A failed query counts as taking this long. */
  public static final Duration TIMEOUT = Duration.ofSeconds(10);

  static final String TIMED_OUT = Receipt.NO_ANSWER + " in " + TIMEOUT.toSeconds() + " s";

  /** A query that had waited longer than this for a healthy router was not lost with it. */
  private static final Duration OUT_WHEN_LOST = Duration.ofSeconds(1);

  /** Each is full at about 27,000 queries a second, and its lag counts as latency. */
  private static final int MAX_THREADS = 8;

  private static final int CORES_PER_THREAD = 4;

  private final EventLoopGroup group;
  private final ExecutorService recorder;
  private final AtomicInteger unrecorded = new AtomicInteger();
  private final List<QueryLoop> loops;
  private final List<Router> routers;

  /** Starts at a rate of 0. */
  public QueryDriver(Ledger ledger, RunClock clock, Target target, SplittableRandom random) {
    int cores = Runtime.getRuntime().availableProcessors();
    int wanted = Math.max(cores / CORES_PER_THREAD, Math.min(cores / 2, target.routers().size()));
    int threads = Math.clamp(wanted, 1, MAX_THREADS);
    group = Http.threads("queries", threads);

    recorder = Executors.newFixedThreadPool(threads, new DefaultThreadFactory("answers", true));
    routers = target.routers().stream().map(Router::new).toList();
    var shared =
        new QueryLoop.Shared(
            ledger,
            clock,
            routers,
            target.protocol(),
            Mappers.JSON.writeValueAsString(target.queryContext()),
            recorder,
            unrecorded);
    loops =
        Stream.generate(() -> new QueryLoop(shared, group.next(), random.split()))
            .limit(threads)
            .toList();
  }

  public void setRate(double perSecond) {
    loops.forEach(loop -> loop.setRate(perSecond / loops.size()));
  }

  public void setMix(QueryMix mix) {
    loops.forEach(loop -> loop.setMix(mix));
  }

  /** Takes a router out of the load balancer, or puts it back. Another address changes nothing. */
  public void setInService(URI address, boolean inService) {
    routers.stream()
        .filter(router -> router.address().equals(address))
        .forEach(router -> router.inService = inService);
  }

  /** What became of the queries that a router had while it was out. */
  LostRouter lossAt(URI address, Span out) {
    Router router =
        routers.stream().filter(it -> it.address().equals(address)).findAny().orElseThrow();
    return new LostRouter(
        address,
        out,
        router.unanswered.stream()
            .filter(receipt -> receipt.done() > out.start() && receipt.due() < out.end())
            .filter(receipt -> receipt.sent() > out.start() - OUT_WHEN_LOST.toNanos())
            .toList(),
        router.resent.stream().filter(out::contains).count());
  }

  /** From now on a query that finds no connection free always opens one. */
  public void liftConnectionLimit() {
    loops.forEach(QueryLoop::liftConnectionLimit);
  }

  /** Stops asking, and returns once every query so far is in the ledger. */
  public void drain() {
    setRate(0);
    Processes.await("the last answers", TIMEOUT.multipliedBy(6), () -> unrecorded.get() == 0);
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    recorder.shutdownNow();
  }
}
