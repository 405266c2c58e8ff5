package io.varve.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.varve.bench.check.Flaw;
import io.varve.bench.check.Ledger;
import io.varve.bench.check.Receipt;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Query;
import io.varve.bench.workload.QueryMix;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One I/O thread's share of the dashboard queries. It keeps a Poisson schedule of its own, since
 * such schedules add up to one, so no query crosses threads before its answer has been timed.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Timers end with their loop.
final class QueryLoop implements ConnectionPool.Owner<Query> {
  static final int TEND_MILLIS = 50;
  private static final byte[] NO_BODY = {};

  /**
   * A loop that is behind reads answers after so many queries, or it would open a connection for
   * each.
   */
  private static final int MAX_SENDS_AT_ONCE = 32;

  /** What all loops share. */
  record Shared(
      Ledger ledger,
      RunClock clock,
      List<Router> routers,
      Protocol protocol,
      String contextJson,
      Executor recorder,
      AtomicInteger unrecorded) {}

  private final Shared shared;
  private final Events events;
  private final RunClock clock;
  private final EventLoop loop;
  private final SplittableRandom random;
  private final List<ConnectionPool<Query>> pools;
  private QueryMix mix;
  private int schedule;
  private int turn;

  QueryLoop(Shared shared, EventLoop loop, SplittableRandom random) {
    this.shared = shared;
    this.events = shared.ledger().events();
    this.clock = shared.clock();
    this.loop = loop;
    this.random = random;
    this.mix = new QueryMix(events.workload(), events.layout());
    this.pools =
        shared.routers().stream()
            .map(to -> new ConnectionPool<>(to, shared.protocol(), this, clock, loop))
            .toList();
    loop.scheduleAtFixedRate(this::tend, 0, TEND_MILLIS, MILLISECONDS);
  }

  /** Returns once the old schedule has ended. */
  void setRate(double perSecond) {
    loop.submit(
            () -> {
              schedule++;
              pools.forEach(pool -> pool.expect(perSecond / pools.size()));
              if (perSecond > 0) {
                double meanGap = 1e9 / perSecond;
                tick(schedule, clock.now() + gap(meanGap), meanGap);
              }
            })
        .syncUninterruptibly();
  }

  void setMix(QueryMix other) {
    loop.execute(() -> mix = other);
  }

  void liftConnectionLimit() {
    loop.execute(() -> pools.forEach(ConnectionPool::liftLimit));
  }

  private void tick(int itsSchedule, long firstDue, double meanGap) {
    if (itsSchedule != schedule) {
      return;
    }
    long due = firstDue;
    long now = clock.now();
    for (int sent = 0; due <= now && sent < MAX_SENDS_AT_ONCE; sent++, due += gap(meanGap)) {
      shared.unrecorded().incrementAndGet();
      dispatch(new Call<>(mix.draw(random, events.layout().clock(due)), due));
    }
    long next = due;
    loop.schedule(() -> tick(itsSchedule, next, meanGap), next - clock.now(), NANOSECONDS);
  }

  private long gap(double mean) {
    return (long) (random.nextExponential() * mean);
  }

  /** Picks the router with the fewest queries out, as a load balancer would. */
  private void dispatch(Call<Query> call) {
    turn = (turn + 1) % pools.size();
    int best = turn;
    for (int i = 1; i < pools.size(); i++) {
      int other = (turn + i) % pools.size();
      best = loadOf(other) < loadOf(best) ? other : best;
    }
    call.attempts++;
    call.router = best;
    pools.get(best).send(call);
  }

  private long loadOf(int router) {
    return shared.routers().get(router).inService ? pools.get(router).load() : Long.MAX_VALUE;
  }

  private void tend() {
    long cutoff = clock.now() - QueryDriver.TIMEOUT.toNanos();
    pools.forEach(pool -> pool.tend(cutoff));
  }

  @Override
  public Object request(Call<Query> call, Router router) {
    Object request =
        shared
            .protocol()
            .request(call.subject.sql(events.workload()), shared.contextJson(), router);
    call.seen = router.seen();
    call.sent = clock.now();
    return request;
  }

  @Override
  public void answered(Call<Query> call, Router router, FullHttpResponse response) {
    long done = clock.now();
    String error = Http.error(response);
    if (error != null) {
      fail(call, error);
      return;
    }
    byte[] body = shared.protocol().jsonOf(response.content());

    HttpHeaders headers = response.headers();
    long commit = Long.parseLong(headers.get("X-Varve-Commit", "-1"));
    boolean stale = headers.contains("X-Varve-Stale");
    boolean partial = headers.contains("X-Varve-Live");
    boolean fetched = headers.contains("X-Varve-Fetched");
    Ledger ledger = shared.ledger();
    var receipt =
        new Receipt(
            call.due,
            call.sent,
            done,
            null,
            commit,
            stale,
            partial,
            ledger.sent(),
            fetched,
            headers.contains("X-Varve-Lagging"),
            Receipt.ageOf(headers.get("X-Varve-Age")));
    if (router.wentBack(call.seen, commit)) {
      ledger
          .findings()
          .wrong(
              receipt, Flaw.OUT_OF_ORDER, () -> "the commit went back from " + call.seen.commit());
    }
    record(call, receipt, body);
  }

  @Override
  public void broke(Call<Query> call, String why) {
    if (call.attempts < pools.size()) {
      shared.routers().get(call.router).resent.add(clock.now());
      dispatch(call);
    } else {
      giveUp(call, why);
    }
  }

  @Override
  public void timedOut(Call<Query> call) {
    giveUp(call, QueryDriver.TIMED_OUT);
  }

  private void giveUp(Call<Query> call, String why) {
    Receipt receipt = call.failed(why, clock.now());
    shared.routers().get(call.router).unanswered.add(receipt);
    record(call, receipt, NO_BODY);
  }

  private void fail(Call<Query> call, String why) {
    record(call, call.failed(why, clock.now()), NO_BODY);
  }

  private void record(Call<Query> call, Receipt receipt, byte[] body) {
    if (shared.ledger().addUnread(call.subject, receipt, body)) {
      shared.unrecorded().decrementAndGet();
      return;
    }
    shared
        .recorder()
        .execute(() -> {
          shared.ledger().add(call.subject, receipt, body);
          shared.unrecorded().decrementAndGet();
        });
  }
}
