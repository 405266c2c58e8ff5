package io.varve.router.scatter;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.api.Timeouts;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A store that answers in order at a steady rate, in steps of 100 microseconds. One kind refuses
 * what has waited too long. The other never does, as when its queue lies in a socket, so only the
 * router can keep its delays short.
 */
@ParameterizedClass(name = "store refuses: {0}")
@ValueSource(booleans = {false, true})
class CreditTest {
  private static final int STEPS_A_SECOND = 10_000;
  private static final Flow NEIGHBOUR = new Flow(10, 99);
  private static final Trip QUEUED = new Trip(0, 0, 0);

  private record Leg(Flow flow, long sinceNanos, long deadlineNanos) implements Credit.Waiter {
    @Override
    public int key() {
      return flow.key();
    }
  }

  private record Call(Leg leg, Credit<Leg> credit, long sentAt, Trip trip) {}

  private record Trip(long nanos, long ranNanos, long ownLagNanos) {}

  private final Map<Integer, Trip> trips = new HashMap<>();
  private final Queue<Call> travelling =
      new PriorityQueue<>(Comparator.comparingLong(CreditTest::arrivalOf));
  private final boolean storeRefuses;
  private final Random random = new Random(1);
  private final Credits<Leg> credits = new Credits<>(this::send);
  private final Deque<Call> waiting = new ArrayDeque<>();
  private final LongArrayList delayMillis = new LongArrayList();
  private Duration timeout = Duration.ofMinutes(1);
  private long now;
  private long pausedUntil;
  private boolean routerFull;
  private int travelled;

  /** By the router, and by the store. */
  private int refused;

  private int dropped;
  private Runnable eachStep = () -> {};

  CreditTest(boolean storeRefuses) {
    this.storeRefuses = storeRefuses;
    credits.shareWith(2);
  }

  @Test
  void atTenTimesCapacityTheStoreStaysBusyAndFewAnswersAreSlow() {
    run(30, 100_000, 10_000, this::anyKey);

    assertThat(delayMillis.size()).isGreaterThan(299_000);
    delayMillis.sort(null);
    assertThat(delayMillis.getLong(delayMillis.size() / 100 * 99)).isLessThan(100);

    run(0.1, 750, 10_000, this::anyKey);
    refused = 0;
    dropped = 0;
    run(3, 750, 10_000, this::anyKey);
    assertThat(refused + dropped).isZero();
  }

  @Test
  void aPauseIsRiddenOutAndSoIsASlowStart() {
    startSlowlyAndPause(10);
  }

  @Test
  void aPauseIsRiddenOutAndSoIsABriefSlowStart() {
    startSlowlyAndPause(3);
  }

  @Test
  void aLightLoadWaitsForAStoreThatStallsAndThenCatchesUpSlowly() {
    run(2, 100, 2_000, this::anyKey);
    run(4, 100, 0, this::anyKey);
    run(10, 100, 150, this::anyKey);

    assertThat(refused + dropped).isZero();
  }

  private void startSlowlyAndPause(int slowSeconds) {
    run(slowSeconds, 100, 20, this::anyKey);
    run(15, 750, 10_000, this::anyKey);
    run(1, 750, 0, this::anyKey);
    run(1, 750, 10_000, this::anyKey);

    assertThat(refused + dropped).isZero();
  }

  @Test
  void aFloodOfOneKeyOneShapeOrOneTableLeavesCreditForOthers() {
    eachStep = () -> assertThat(admits(NEIGHBOUR)).isTrue();
    run(5, 50_000, 5_000, () -> new Flow(10, 100));
    run(1, 0, 5_000, this::anyKey);
    run(5, 50_000, 50, () -> new Flow(11, 100 + random.nextInt(10_000)));
    run(1, 0, 5_000, this::anyKey);
    run(5, 50_000, 5_000, () -> new Flow(20 + random.nextInt(8), 100 + random.nextInt(10_000)));

    assertThat(refused).isGreaterThan(500_000);
  }

  @Test
  void unevenKeysAreNotRefusedBesideAFloodOnOneWhileTheStoreStutters() {
    eachStep =
        () -> {
          if (now % 2_000_000 == 0) {
            Flow other = new Flow(10, 101 + (int) Math.pow(1_000, random.nextDouble()));
            assertThat(admits(other)).isTrue();
            offer(other);
          }
        };
    for (int i = 0; i < 10; i++) {
      run(0.5, 50_000, 5_000, () -> new Flow(10, 100));
      run(0.12, 50_000, 0, () -> new Flow(10, 100));
    }

    assertThat(refused).isGreaterThan(250_000);
  }

  @Test
  void aHeavyFlowBesideLightOnesHardlyQueuesInTheEnd() {
    expectAHeavyFlowToBeBraked();
  }

  private void expectAHeavyFlowToBeBraked() {
    eachStep =
        () -> {
          assertThat(admits(NEIGHBOUR)).isTrue();
          answerNeighbour();
        };
    run(60, 160, 10, () -> new Flow(11, 100));

    assertThat(delayMillis.size()).isGreaterThan(595);
    assertThat(delayMillis.getLong(delayMillis.size() - 1)).isLessThan(600);
  }

  @Test
  void andAtFirstForAboutTwoSeconds() {
    expectAHeavyFlowToBeBraked();

    assertThat(delayMillis.longStream().max().orElseThrow())
        .as("the longest wait")
        .isLessThan(3_000);
  }

  @Test
  void aBusyKeyThatStallsForASecondBesideOthersIsNotRefused() {
    eachStep = this::answerNeighbour;
    run(10, 150, 1_000, () -> new Flow(11, 100));
    run(1, 150, 0, () -> new Flow(11, 100));
    run(2, 150, 1_000, () -> new Flow(11, 100));

    assertThat(refused + dropped).isZero();
  }

  /** As the largest key is, while stores take in what writers read after an outage. */
  @Test
  void aQuickKeyThatFallsBehindForThreeSecondsIsNotRefused() {
    timeout = Duration.ofSeconds(10);
    eachStep = this::answerNeighbour;
    run(10, 56, 1_000, () -> new Flow(11, 100));
    run(0.5, 0, 1_000, this::anyKey);
    run(3, 56, 15, () -> new Flow(11, 100));
    run(2, 56, 1_000, () -> new Flow(11, 100));

    assertThat(refused + dropped).isZero();
  }

  /** N1580. The late answers come only once the stall is over. */
  @Test
  void norIsOneWhoseQueueDrainsAfterAStall() {
    timeout = Duration.ofSeconds(10);
    eachStep = this::answerNeighbour;
    run(10, 56, 1_000, () -> new Flow(11, 100));
    run(3.5, 56, 0, () -> new Flow(11, 100));
    run(4, 56, 150, () -> new Flow(11, 100));

    assertThat(refused + dropped).isZero();
  }

  @Test
  void aDashboardOfSlowPanelsIsNotRefusedBesideLightQueries() {
    eachStep = this::answerNeighbour;
    run(10, 1, 4, () -> new Flow(11, 100));
    run(0.04, 1_000, 0, () -> new Flow(11, 100));

    assertThat(refused + dropped).isZero();
  }

  @Test
  void aBatchOfQueriesOnAQuietKeyIsNotRefused() {
    run(1, 1_000, 5_000, this::anyKey);
    run(0.01, 50_000, 5_000, () -> new Flow(9, 9));

    assertThat(refused + dropped).isZero();
  }

  @Test
  void aSlowStartIsNotRiddenOutIntoTimeoutsButAPauseIs() {
    timeout = Duration.ofSeconds(10);
    run(2, 100, 2_000, this::anyKey);
    run(4, 100, 0, this::anyKey);
    run(2, 100, 2_000, this::anyKey);
    assertThat(refused + dropped).isZero();

    run(40, 100, 50, this::anyKey);

    assertThat(delayMillis.longStream().max().orElseThrow()).isLessThan(7_500);
    assertThat(delayMillis.getLong(delayMillis.size() - 1)).isLessThan(1_000);
  }

  @Test
  void repeatedStallsAtThreeQuartersOfCapacityRefuseNothing() {
    for (int i = 0; i < 10; i++) {
      run(0.1, 15_000, 0, this::anyKey);
      run(0.5, 15_000, 20_000, this::anyKey);
    }

    assertThat(refused + dropped).isZero();
  }

  /** As from a client or a router that is itself short of time. */
  @Test
  void anOverloadThatComesInBurstsKeepsMuchOfEach() {
    run(3, 100_000, 10_000, this::anyKey);
    delayMillis.clear();

    for (int burst = 0; burst < 20; burst++) {
      run(0.001, 10_000_000, 10_000, this::anyKey);
      run(0.5, 0, 10_000, this::anyKey);
    }

    assertThat(delayMillis.size()).isGreaterThan(20 * 400);
  }

  @Test
  void aFewSlowQueriesAndRepeatedStallsDoNotStartRefusalsBelowCapacity() {
    eachStep =
        () -> {
          if (now % 2_000_000 == 0) {
            travel(new Flow(9, 9), 60_000_000, 60_000_000, 0);
          }
        };
    run(1, 20_000, 27_000, this::anyKey);
    run(0.2, 20_000, 0, this::anyKey);
    run(1, 20_000, 27_000, this::anyKey);
    assertThat(refused + dropped).isLessThan(2_000);

    refused = 0;
    dropped = 0;
    for (int i = 0; i < 10; i++) {
      run(0.05, 20_000, 0, this::anyKey);
      run(0.5, 20_000, 27_000, this::anyKey);
    }
    assertThat(refused + dropped).isZero();
  }

  @Test
  void queriesThatAreLongByNatureDoNotProlongAnOverload() {
    eachStep =
        () -> {
          if (now % 1_600_000 == 0) {
            travel(new Flow(9, 9), 60_000_000, 60_000_000, 0);
          }
        };
    run(2, 50_000, 25_000, this::anyKey);
    run(2, 15_000, 25_000, this::anyKey);
    refused = 0;
    dropped = 0;
    run(2, 15_000, 25_000, this::anyKey);

    assertThat(refused + dropped).isZero();
  }

  @Test
  void aClientWithFewConnectionsGetsAllThatTheStoreCanAnswer() {
    eachStep =
        () -> {
          if (credits.outstanding() < 500) {
            offer(anyKey());
          }
        };
    run(5, 0, 1_000, this::anyKey);

    assertThat(delayMillis.size()).isGreaterThan(4_990);
    assertThat(waiting).hasSizeLessThan(250);
    assertThat(delayMillis.longStream().max().orElseThrow())
        .isLessThan(Timeouts.LONG_QUEUE.toMillis());
  }

  @Test
  void butOneWithManyIsRefusedOnceItsQueueHasLasted() {
    eachStep =
        () -> {
          if (credits.outstanding() < 1_000) {
            offer(anyKey());
          }
        };
    run(1, 0, 5_000, this::anyKey);
    assertThat(refused + dropped).isZero();
    run(4, 0, 5_000, this::anyKey);

    assertThat(refused).isPositive();
    assertThat(delayMillis.size()).isGreaterThan(24_950);
    assertThat(credits.outstanding()).isLessThan(500);
    assertThat(delayMillis.getLong(delayMillis.size() - 1)).isLessThan(250);
  }

  @Test
  void callsThatTimeOutShortenTheQueueAtAnyRate() {
    run(10, 100, 0, this::anyKey);
    assertThat(refused + dropped).isZero();
    for (int i = 0; i < 20; i++) {
      Call call = waiting.remove();
      credits.unserved(call.leg, call.credit, now);
    }
    run(1, 100, 0, this::anyKey);

    assertThat(refused).isEqualTo(100);
  }

  @Test
  void aFewPromptAnswersFromAColdStoreDoNotMakeAFlowAFlood() {
    eachStep =
        () -> {
          if (now % 2_000_000 == 0) {
            travel(NEIGHBOUR, random.nextBoolean() ? 0 : 60_000_000, 0, 0);
          }
        };
    run(3, 40, 0, () -> new Flow(11, 100));

    assertThat(refused + dropped).isZero();
  }

  @Test
  void aQueueInTheRoutersOwnSocketsBrakesTheFloodAlone() {
    run(0.5, 6_000, 5_000, () -> new Flow(10, 100));
    assertThat(refused).isZero();

    routerFull = true;
    eachStep = () -> assertThat(admits(NEIGHBOUR)).isTrue();
    run(1, 6_000, 5_000, () -> new Flow(10, 100));

    assertThat(credits.outstanding()).isLessThan(200);
  }

  /** K18. The flood fills the router's sockets, which delays its neighbour. */
  @Test
  void anotherTableIsNotRefusedForTheDelayThatAFloodCauses() {
    routerFull = true;
    eachStep =
        () -> {
          if (now % 2_000_000 == 0) {
            assertThat(admits(NEIGHBOUR)).isTrue();
            travel(NEIGHBOUR, 400_000_000, 1_000_000, 400_000_000);
          }
        };
    run(5, 20_000, 2_000, () -> new Flow(20 + random.nextInt(8), 100 + random.nextInt(10_000)));

    assertThat(credits.outstanding()).isLessThan(1_500);
  }

  /** As when both processes wait for cores. Fewer legs in flight would not be answered sooner. */
  @ParameterizedTest
  @CsvSource({"0, 5000", "200000000, 19000"})
  void aDelayThatIsNoQueueDoesNotStarveTheStore(long ownLagNanos, int answersASecond) {
    eachStep =
        () -> {
          travel(anyKey(), 200_000_000, 300_000, ownLagNanos);
          travel(anyKey(), 200_000_000, 300_000, ownLagNanos);
        };
    run(10, 0, 0, this::anyKey);

    assertThat(travelled).isGreaterThan(10 * answersASecond);
  }

  /** N3081. As when a whole machine is cold. The store has a core for each of these legs. */
  @Test
  void norOneWhoseScansAreSlow() {
    timeout = Duration.ofSeconds(10);
    credits.runsOn(32);
    eachStep =
        () -> {
          if (now % 2_500_000 == 0) {
            travel(new Flow(11, 100 + random.nextInt(10_000)), 60_000_000, 8_000_000, 0);
          }
        };
    run(10, 0, 0, this::anyKey);

    assertThat(refused).isZero();
    assertThat(credits.outstanding()).isLessThan(40);
  }

  /** N3082. The queue gets 3.6 s old while it still grows, as after the first load of a table. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aColdStartThatCanBeWorkedOffInTimeIsNotRefused(boolean even) {
    timeout = Duration.ofSeconds(10);
    credits.shareWith(1);
    Supplier<Flow> flows =
        even
            ? this::anyKey
            : () -> new Flow(30 + random.nextInt(8), (int) Math.pow(10_000, random.nextDouble()));
    run(2, 1_500, 100, flows);
    run(2, 1_500, 600, flows);
    run(1.5, 1_500, 1_000, flows);
    run(2, 1_500, 10_000, flows);

    assertThat(refused + dropped).isZero();
    assertThat(delayMillis.longStream().max().orElseThrow()).isGreaterThan(3_000);
  }

  @Test
  void aNegativeTimeOfRunningFailsNoLeg() {
    eachStep = () -> travel(NEIGHBOUR, 0, -70_000_000, 0);
    run(0.1, 0, 0, this::anyKey);

    assertThat(travelled).isGreaterThan(990);
    eachStep = () -> {};
    run(0.1, 0, 0, this::anyKey);
    credits.review(now + Duration.ofHours(1).toNanos(), _ -> refused++);
    assertThat(credits.isEmpty()).isTrue();
  }

  /** Offers a leg that does not wait in the store's queue. */
  private void travel(Flow flow, long tripNanos, long ranNanos, long ownLagNanos) {
    trips.put(flow.shape(), new Trip(tripNanos, ranNanos, ownLagNanos));
    offer(flow);
  }

  private void answerNeighbour() {
    travel(NEIGHBOUR, 0, 100_000, 0);
  }

  private Flow anyKey() {
    return new Flow(30 + random.nextInt(8), 100 + random.nextInt(10_000));
  }

  private void run(double seconds, int offered, int capacity, Supplier<Flow> flows) {
    for (long step = 0; step < seconds * STEPS_A_SECOND; step++) {
      now += MICROSECONDS.toNanos(100);
      while (storeRefuses
          && capacity > 0
          && !waiting.isEmpty()
          && waitedTooLong(waiting.element())) {
        Call call = waiting.remove();
        credits.unserved(call.leg, call.credit, now);
        dropped++;
      }
      pausedUntil = capacity == 0 ? now : pausedUntil;
      for (long i = dueAt(step, capacity); i > 0 && !waiting.isEmpty(); i--) {
        Call call = waiting.remove();
        answer(call);
        delayMillis.add((now - call.leg.sinceNanos) / 1_000_000);
      }
      while (!travelling.isEmpty() && arrivalOf(travelling.element()) <= now) {
        answer(travelling.remove());
        travelled++;
      }
      if (now % 80_000_000 == 0) {
        credits.review(now, _ -> refused++);
      }
      for (long i = dueAt(step, offered); i > 0; i--) {
        offer(flows.get());
      }
      eachStep.run();
    }
  }

  private void answer(Call call) {
    Trip trip = call.trip;
    credits.scanned(call.leg, call.credit, now - call.sentAt, trip.ranNanos, trip.ownLagNanos, now);
    credits.sendHeld(call.credit, now);
  }

  private void send(Leg leg, Credit<Leg> credit, long at) {
    Trip trip = trips.get(leg.flow.shape());
    (trip == null ? waiting : travelling)
        .add(new Call(leg, credit, at, Objects.requireNonNullElse(trip, QUEUED)));
  }

  private static long arrivalOf(Call call) {
    return call.sentAt + call.trip.nanos;
  }

  /** A store times a call from when it reads it. */
  private boolean waitedTooLong(Call call) {
    return now - Math.max(call.sentAt, pausedUntil) > Timeouts.waitedOutNanos(timeout.toNanos());
  }

  private boolean admits(Flow flow) {
    return credits.admits(flow, routerFull, now);
  }

  private void offer(Flow flow) {
    if (admits(flow)) {
      credits.offer(new Leg(flow, now, now + timeout.toNanos()), flow.shape(), now);
    } else {
      refused++;
    }
  }

  private static long dueAt(long step, int rate) {
    return (step + 1) * rate / STEPS_A_SECOND - step * rate / STEPS_A_SECOND;
  }
}
