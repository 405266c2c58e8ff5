package io.varve.store.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.store.scheduler.RunQueue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One core in virtual time, on which each slice of a scan takes a millisecond. */
final class ScanGateTest implements Clock {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final Deque<Runnable> threads = new ArrayDeque<>();
  private final ScanGate gate = new ScanGate(this, new RunQueue(this, threads::add, 1, 0));
  private final List<Runnable> eachMilli = new ArrayList<>();
  private final List<Job> jobs = new ArrayList<>();
  private long millis;

  private final class Job implements Runnable {
    final Ticket ticket;
    final CompletableFuture<Boolean> result = new CompletableFuture<>();
    final long sentAt = millis;
    int slicesLeft;
    long startedAt = -1;
    long endedAt = -1;

    Job(Flow flow, int slices, Duration timeout) {
      ticket = gate.issue(jobs.size(), flow, false, nanos() + timeout.toNanos(), _ -> {});
      slicesLeft = slices;
      jobs.add(this);
      var _ =
          result.whenComplete((_, _) -> {
            endedAt = millis;
            ticket.close();
          });
    }

    Job start() {
      return endWith(ticket.start(this::begin));
    }

    Job startAfter(int lacked, CompletableFuture<?> files) {
      return endWith(
          ticket.start(() -> ticket.after(ticket.lacking(lacked, () -> files), this::begin)));
    }

    private Job endWith(CompletableFuture<Boolean> outcome) {
      var _ = outcome.exceptionally(result::completeExceptionally);
      return this;
    }

    private CompletableFuture<Boolean> begin() {
      startedAt = millis;
      run();
      return result;
    }

    @Override
    public void run() {
      tick();
      if (--slicesLeft > 0) {
        ticket.proceed(this, result::completeExceptionally);
      } else {
        result.complete(true);
      }
    }

    boolean refused() {
      return result.handle((_, failure) -> failure instanceof Refusal).getNow(false);
    }

    boolean answered() {
      return result.state() == CompletableFuture.State.SUCCESS;
    }

    long took() {
      return endedAt - sentAt;
    }
  }

  @Test
  void aKeysBacklogStartsInOrderAndAFewAtATime() {
    List<Job> backlog = many(100, _ -> job(flow(1, 1), 4));
    List<Long> underWay = new ArrayList<>();
    eachMilli.add(() ->
        underWay.add(backlog.stream().filter(it -> it.startedAt >= 0 && it.endedAt < 0).count()));
    runAll();

    assertThat(underWay).hasSize(400).allMatch(scans -> scans <= ScanClass.SHORT.places(1));
    assertThat(backlog.stream().map(scan -> scan.startedAt).toList()).isSorted();
  }

  @Test
  void aBurstThatTakesUnderTwoSecondsIsWaitedOut() {
    List<Job> burst = many(1_900, key -> job(flow(1, key), 1));
    runAll();

    assertThat(burst).allMatch(Job::answered);
  }

  @Test
  void soIsAPauseOfTheStore() {
    List<Job> waiting = many(30, key -> job(flow(1, key), 1));
    millis += 20_000;
    gate.refuseOverdue();
    runAll();

    assertThat(waiting).allMatch(Job::answered);
  }

  @Test
  void andAStallUnderALightLoad() {
    List<Job> waiting = many(400, key -> job(flow(1, key), 3));
    millis += 4_000;
    gate.refuseOverdue();
    runAll();

    assertThat(waiting).allMatch(Job::answered);
  }

  /** N3082. Routers send so many before the first late answer, and then hold the rest. */
  @Test
  void andWhatComesToAColdStoreAtFirst() {
    List<Job> onset = many(1_000, key -> new Job(flow(1, key), 4, Duration.ofSeconds(10)).start());
    runAll();

    assertThat(onset).allMatch(Job::answered);
  }

  @Test
  void aLastingFloodOnOneKeyIsRefusedYoungAndDelaysNoOtherKey() {
    List<Job> flood = every(1, 10_000, _ -> job(flow(1, 0), 3));
    List<Job> others = every(10, 10_000, at -> job(flow(1, at), 1));
    runAll();

    assertThat(others).allMatch(it -> it.answered() && it.took() < 30);
    assertThat(flood.stream().filter(Job::answered).count()).isGreaterThan(2_900);
    assertThat(flood.subList(4_000, 10_000)).allMatch(it -> it.took() < 250);
    assertThat(gate.demand()).isZero();
  }

  @Test
  void aFloodOverManyKeysDelaysNoOtherTenantTableOrQuery() {
    var _ = every(1, 10_000, at -> job(flow(1, at), 3));
    List<Flow> flows = List.of(new Flow("b", 1, 1, 1), new Flow("a", 2, 1, 1), flow(2, 1));
    List<Job> others = every(10, 10_000, at -> job(flows.get(at % 3), 1));
    runAll();

    assertThat(others).hasSize(1_000).allMatch(it -> it.answered() && it.took() < 30);
  }

  @Test
  void aFloodWithShortTimeoutsStillGetsAnswersInTime() {
    List<Job> flood =
        every(1, 10_000, at -> new Job(flow(1, at), 3, Duration.ofSeconds(1)).start());
    runAll();

    assertThat(flood.stream().filter(it -> it.answered() && it.took() < 1_000).count())
        .isGreaterThan(3_300);
  }

  @Test
  void afterAFloodABurstIsWaitedOutAgain() {
    var _ = every(1, 5_000, at -> job(flow(1, at), 3));
    runAll();
    millis += 2_500;
    List<Job> burst = many(1_000, key -> job(flow(1, key), 1));
    runAll();

    assertThat(burst).allMatch(Job::answered);
  }

  @Test
  void shorterScansPassLongOnesOfTheSameQueryAndKey() {
    List<Job> longOnes = many(10, _ -> job(flow(1, 1), 2_000));
    List<Job> shorter = every(1_000, 15_000, _ -> job(flow(1, 1), 50));
    runAll();

    assertThat(longOnes).allMatch(Job::answered);
    assertThat(shorter.subList(3, 15)).allMatch(it -> it.answered() && it.took() < 120);
  }

  @Test
  void aLongScanThatWaitedHalfOfItsTimeIsRefusedAndOneThatBeganIsNot() {
    List<Job> first = many(2, _ -> new Job(flow(1, 1), 3_000, Duration.ofSeconds(8)).start());
    List<Job> later =
        every(
            500,
            501,
            at -> new Job(flow(1, 1), 3_000, at == 0 ? Duration.ofSeconds(8) : MINUTE).start());
    runAll();

    assertThat(first).allMatch(Job::answered);
    assertThat(later.getFirst().refused()).isTrue();
    assertThat(later.getFirst().took()).isBetween(4_000L, 5_500L);
    assertThat(later.getLast().answered()).isTrue();
  }

  @Test
  void scansThatWaitForStorageHoldNoCoresPlace() {
    CompletableFuture<Boolean> files = new CompletableFuture<>();
    List<Job> cold = many(100, key -> new Job(flow(1, key), 1, MINUTE).startAfter(1, files));
    runAll();
    Job warm = job(flow(1, 1), 1);
    runAll();

    assertThat(warm.took()).isEqualTo(1);
    assertThat(gate.demand()).isZero();
    files.complete(true);
    runAll();
    assertThat(cold).allMatch(Job::answered);
  }

  @Test
  void aScanThatHasFetchedGoesAheadOfThoseThatHaveNotBegun() {
    CompletableFuture<Boolean> files = new CompletableFuture<>();
    Job begun = new Job(flow(1, 1), 1, MINUTE).startAfter(1, files);
    runAll();
    var _ = many(500, _ -> job(flow(1, 1), 1));
    files.complete(true);
    runAll();

    assertThat(begun.took()).isLessThan(10);
  }

  @Test
  void coldScansGoAFewAtATimeAndHoldUpNoneThatLacksFewFiles() {
    CompletableFuture<Boolean> files = new CompletableFuture<>();
    List<Job> weeks = many(20, key -> new Job(flow(1, key), 1, MINUTE).startAfter(256, files));
    Job day = new Job(flow(1, 1), 1, MINUTE).startAfter(3, CompletableFuture.completedFuture(true));
    runAll();

    assertThat(day.answered()).isTrue();
    assertThat(gate.line(ScanClass.COLD).placed()).isEqualTo(4);
    files.complete(true);
    runAll();
    assertThat(weeks).allMatch(Job::answered);
  }

  @Test
  void aLastingFloodOfColdScansIsRefusedWithinTwoSeconds() {
    CompletableFuture<Boolean> files = CompletableFuture.completedFuture(true);
    List<Job> flood =
        every(5, 10_000, at -> new Job(flow(1, at), 20, MINUTE).startAfter(168, files));
    runAll();

    assertThat(flood).allMatch(it -> it.answered() || (it.refused() && it.took() < 2_000));
    assertThat(flood.stream().filter(Job::answered).count()).isGreaterThan(480);
  }

  @Test
  void soIsOneOfWhichOnlyFourEndInASecond() {
    CompletableFuture<Boolean> files = CompletableFuture.completedFuture(true);
    List<Job> flood =
        every(20, 10_000, at -> new Job(flow(1, at), 250, MINUTE).startAfter(256, files));
    runAll();

    assertThat(flood).allMatch(it -> it.answered() || (it.refused() && it.took() < 2_500));
  }

  @Test
  void aCancelledScanLeavesItsLineAtOnce() {
    List<Job> backlog = many(10, _ -> job(flow(1, 1), 1));
    gate.cancel(8);

    assertThat(VarveException.of(backlog.get(8).result.exceptionNow()).code())
        .isEqualTo(ErrorCode.CANCELLED);
    runAll();
    assertThat(backlog.stream().filter(Job::answered)).hasSize(9);
  }

  /** N2564. Each that moves on frees a place for the next, which then does the same. */
  @Test
  void thousandsOfWaitingScansFollowTheirFloodToAnotherLine() {
    IntFunction<Ticket> issue = id -> gate.issue(id, flow(1, 1), false, MINUTE.toNanos(), _ -> {});
    List<Ticket> tickets = IntStream.range(0, 15_000).mapToObj(issue).toList();
    tickets.forEach(ticket -> assertThat(ticket.enter()).isNotCompletedExceptionally());
    tickets.subList(14_970, 15_000).forEach(ticket -> ticket.spent(MINUTE.toNanos()));

    tickets.subList(0, 4).forEach(Ticket::close);

    assertThat(gate.line(ScanClass.SHORT).placed()).isZero();
    assertThat(gate.line(ScanClass.LONG).waiting()).isEqualTo(15_000 - 4 - 2);
  }

  private static Flow flow(long shape, long key) {
    return new Flow("a", 1, shape, key);
  }

  private Job job(Flow flow, int slices) {
    return new Job(flow, slices, MINUTE).start();
  }

  private static List<Job> many(int count, IntFunction<Job> job) {
    return IntStream.range(0, count).mapToObj(job).toList();
  }

  /** Starts a job now and after each period. The list fills as time passes. */
  private List<Job> every(int period, int during, IntFunction<Job> job) {
    long start = millis;
    List<Job> started = new ArrayList<>(List.of(job.apply(0)));
    eachMilli.add(() -> {
      int after = (int) (millis - start);
      if (after % period == 0 && after < during) {
        started.add(job.apply(after));
      }
    });
    return started;
  }

  private void tick() {
    if (++millis % 1_000 == 0) {
      gate.refuseOverdue();
    }
    eachMilli.forEach(Runnable::run);
  }

  private void runAll() {
    while (!threads.isEmpty()) {
      threads.remove().run();
    }
  }

  @Override
  public long nanos() {
    return millis * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return millis;
  }
}
