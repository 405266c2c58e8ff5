package io.varve.bench.load;

import io.varve.bench.check.Checker;
import io.varve.bench.check.Ledger;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;

/** Checks a load's answers while it runs, so that they need not all be kept. */
final class Checks implements AutoCloseable {
  private static final Duration LOOK_GAP = Duration.ofSeconds(1);

  /** While queries are being asked, half of the cores are left to them and to the collector. */
  private final ForkJoinPool pool = new ForkJoinPool(Math.max(1, cores() / 2));

  private final Queue<Span> rounds = new ConcurrentLinkedQueue<>();
  private final Crew crew = new Crew();
  private final Ledger ledger;
  private final Checker checker;

  Checks(Ledger ledger, RunClock clock) {
    this.ledger = ledger;
    this.checker = new Checker(ledger);
    crew.repeat(
        "checks",
        LOOK_GAP,
        () -> {
          if (checker.isRoundDue()) {
            long start = clock.now();
            pool.submit(() -> checker.checkSettled(start)).join();
            rounds.add(new Span(start, clock.now()));
          }
        });
  }

  List<Span> rounds() {
    return List.copyOf(rounds);
  }

  /** Throws if a round could not be made. */
  void check() {
    crew.check();
  }

  /** Lets the rounds take every core, since no query is being timed any more. */
  void hurry() {
    pool.setParallelism(cores());
  }

  /** Waits for the round that is running, and hands over the checker. */
  Checker finish() {
    crew.finish();
    return checker;
  }

  @Override
  public void close() {
    crew.close();
    pool.shutdownNow();
    ledger.dropUnchecked();
  }

  private static int cores() {
    return Runtime.getRuntime().availableProcessors();
  }
}
