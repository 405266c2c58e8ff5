package io.varve.router.scatter;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.api.Timeouts;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A store that answers in order at a steady rate, in steps of 100 microseconds. One kind refuses
 * what has waited too long. The other never does, as when its queue lies in a socket, so only the
 * window can keep its delays short.
 */
@ParameterizedClass(name = "store refuses: {0}")
@ValueSource(booleans = {false, true})
class FlowWindowsTest {
  private static final int STEPS_A_SECOND = 10_000;
  private static final Flow NEIGHBOUR = new Flow(1, 10, 99);

  private record Call(FlowWindows.Ticket ticket, long sentAt) {}

  private final boolean storeRefuses;
  private final Random random = new Random(1);
  private final FlowWindows window = new FlowWindows(3_072, 0);
  private final Deque<Call> waiting = new ArrayDeque<>();
  private final LongArrayList delayMillis = new LongArrayList();
  private Duration timeout = Duration.ofMinutes(1);
  private long now;
  private long pausedUntil;

  /** By the window, and by the store. */
  private int refused;

  private int dropped;
  private Runnable eachStep = () -> {};

  FlowWindowsTest(boolean storeRefuses) {
    this.storeRefuses = storeRefuses;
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
    eachStep = () -> assertThat(window.admits(NEIGHBOUR, now)).isTrue();
    run(5, 50_000, 5_000, () -> new Flow(1, 10, 100));
    run(1, 0, 5_000, this::anyKey);
    run(5, 50_000, 50, () -> new Flow(1, 11, 100 + random.nextInt(10_000)));
    run(1, 0, 5_000, this::anyKey);
    run(5, 50_000, 5_000, () -> new Flow(2, 20 + random.nextInt(8), 100 + random.nextInt(10_000)));

    assertThat(refused).isGreaterThan(500_000);
  }

  @Test
  void aHeavyFlowBesideLightOnesHardlyQueuesInTheEnd() {
    expectAHeavyFlowToBeBraked();
  }

  private void expectAHeavyFlowToBeBraked() {
    eachStep =
        () -> {
          assertThat(window.admits(NEIGHBOUR, now)).isTrue();
          window.scanned(enter(NEIGHBOUR), 0, now);
        };
    run(60, 160, 10, () -> new Flow(1, 11, 100));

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
    run(10, 150, 1_000, () -> new Flow(1, 11, 100));
    run(1, 150, 0, () -> new Flow(1, 11, 100));
    run(2, 150, 1_000, () -> new Flow(1, 11, 100));

    assertThat(refused + dropped).isZero();
  }

  /** As the largest key is, while stores take in what writers read after an outage. */
  @Test
  void aQuickKeyThatFallsBehindForThreeSecondsIsNotRefused() {
    timeout = Duration.ofSeconds(10);
    eachStep = this::answerNeighbour;
    run(10, 56, 1_000, () -> new Flow(1, 11, 100));
    run(0.5, 0, 1_000, this::anyKey);
    run(3, 56, 15, () -> new Flow(1, 11, 100));
    run(2, 56, 1_000, () -> new Flow(1, 11, 100));

    assertThat(refused + dropped).isZero();
  }

  /** N1580. The late answers come only once the stall is over. */
  @Test
  void norIsOneWhoseQueueDrainsAfterAStall() {
    timeout = Duration.ofSeconds(10);
    eachStep = this::answerNeighbour;
    run(10, 56, 1_000, () -> new Flow(1, 11, 100));
    run(3.5, 56, 0, () -> new Flow(1, 11, 100));
    run(4, 56, 150, () -> new Flow(1, 11, 100));

    assertThat(refused + dropped).isZero();
  }

  @Test
  void aDashboardOfSlowPanelsIsNotRefusedBesideLightQueries() {
    eachStep = this::answerNeighbour;
    run(10, 1, 4, () -> new Flow(1, 11, 100));
    run(0.04, 1_000, 0, () -> new Flow(1, 11, 100));

    assertThat(refused + dropped).isZero();
  }

  @Test
  void callsThatTimeOutShortenTheQueueAtAnyRate() {
    run(10, 100, 0, this::anyKey);
    assertThat(refused + dropped).isZero();
    for (int i = 0; i < 20; i++) {
      window.failed(waiting.remove().ticket, now);
    }
    run(1, 100, 0, this::anyKey);

    assertThat(refused).isEqualTo(100);
  }

  @Test
  void aFewSlowQueriesAndOneStallDoNotStartRefusalsBelowCapacity() {
    Flow slow = new Flow(1, 9, 9);
    eachStep =
        () -> {
          if (now % 2_000_000 == 0) {
            window.scanned(enter(slow), 60_000_000, now + 60_000_000);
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
  void aBatchOfQueriesOnAQuietKeyIsNotRefused() {
    run(1, 1_000, 5_000, this::anyKey);
    run(0.01, 50_000, 5_000, () -> new Flow(1, 9, 9));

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
  void aFewPromptAnswersFromAColdStoreDoNotMakeAFlowAFlood() {
    eachStep =
        () -> {
          if (now % 2_000_000 == 0) {
            window.scanned(enter(NEIGHBOUR), 0, now + (random.nextBoolean() ? 0 : 60_000_000));
          }
        };
    run(3, 40, 0, () -> new Flow(1, 11, 100));

    assertThat(refused + dropped).isZero();
  }

  @Test
  void queriesThatAreLongByNatureDoNotProlongAnOverload() {
    Flow wide = new Flow(1, 9, 9);
    Deque<Call> running = new ArrayDeque<>();
    eachStep =
        () -> {
          if (!running.isEmpty() && now - running.peek().sentAt >= 60_000_000) {
            window.scanned(running.remove().ticket, 60_000_000, now);
          }
          if (now % 1_600_000 == 0 && window.admits(wide, now)) {
            running.add(new Call(enter(wide), now));
          } else if (now % 1_600_000 == 0) {
            refused++;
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
  void repeatedStallsAtThreeQuartersOfCapacityRefuseNothing() {
    for (int i = 0; i < 10; i++) {
      run(0.1, 15_000, 0, this::anyKey);
      run(0.5, 15_000, 20_000, this::anyKey);
    }

    assertThat(refused + dropped).isZero();
  }

  @Test
  void aClientWithFewConnectionsIsRefusedOnceAnswersStayVeryLate() {
    eachStep =
        () -> {
          if (waiting.size() < 500) {
            offer(anyKey());
          }
        };
    run(5, 0, 1_000, this::anyKey);

    assertThat(refused).isPositive();
    assertThat(waiting).hasSizeLessThan(250);
  }

  @Test
  void butNotWhileTheStoreIsStillWarmingUp() {
    window.beginCold();
    eachStep =
        () -> {
          if (waiting.size() < 3_500) {
            offer(anyKey());
          }
        };
    run(15, 0, 1_000, this::anyKey);
    assertThat(refused + dropped).isZero();

    run(10, 0, 1_000, this::anyKey);
    assertThat(refused).isPositive();
  }

  @Test
  void aQueueInTheRoutersOwnSocketsBrakesTheFloodAlone() {
    run(0.5, 6_000, 5_000, () -> new Flow(1, 10, 100));
    assertThat(refused).isZero();

    eachStep =
        () -> {
          window.noteRouterBacklog();
          assertThat(window.admits(NEIGHBOUR, now)).isTrue();
        };
    run(1, 6_000, 5_000, () -> new Flow(1, 10, 100));

    assertThat(waiting).hasSizeLessThan(200);
  }

  /** K18. Once the flood is braked, only its neighbours have legs beyond their windows. */
  @Test
  void norIsAnotherTableBrakedForTheDelayThatSuchAFloodCauses() {
    Deque<Call> delayed = new ArrayDeque<>();
    eachStep =
        () -> {
          window.noteRouterBacklog();
          if (!delayed.isEmpty() && now - delayed.peek().sentAt >= 400_000_000) {
            window.scanned(delayed.remove().ticket, 1_000_000, now);
          }
          if (now % 2_000_000 == 0) {
            assertThat(window.admits(NEIGHBOUR, now)).isTrue();
            delayed.add(new Call(enter(NEIGHBOUR), now));
          }
        };
    run(5, 20_000, 2_000, () -> new Flow(2, 20 + random.nextInt(8), 100 + random.nextInt(10_000)));

    assertThat(waiting).hasSizeLessThan(1_500);
  }

  /** As when both processes wait for cores. Fewer legs in flight would not be answered sooner. */
  @Test
  void aDelayThatIsNoQueueDoesNotCloseTheWindowsOfLightScans() {
    Deque<Call> travelling = new ArrayDeque<>();
    eachStep =
        () -> {
          while (!travelling.isEmpty() && now - travelling.peek().sentAt >= 200_000_000) {
            window.scanned(travelling.remove().ticket, 300_000, now);
            delayMillis.add(200);
          }
          for (Flow flow : List.of(anyKey(), anyKey())) {
            if (window.admits(flow, now)) {
              travelling.add(new Call(enter(flow), now));
            }
          }
        };
    run(10, 0, 0, this::anyKey);

    assertThat(window.braking()).isTrue();
    assertThat(delayMillis.size()).isGreaterThan(10 * 5_000);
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

  private void answerNeighbour() {
    window.scanned(enter(NEIGHBOUR), 0, now);
  }

  private Flow anyKey() {
    return new Flow(1, 10 + random.nextInt(8), 100 + random.nextInt(10_000));
  }

  private void run(double seconds, int offered, int capacity, Supplier<Flow> flows) {
    for (long step = 0; step < seconds * STEPS_A_SECOND; step++) {
      now += MICROSECONDS.toNanos(100);
      while (storeRefuses
          && capacity > 0
          && !waiting.isEmpty()
          && waitedTooLong(waiting.element())) {
        window.failed(waiting.remove().ticket, now);
        dropped++;
      }
      pausedUntil = capacity == 0 ? now : pausedUntil;
      for (long i = dueAt(step, capacity); i > 0 && !waiting.isEmpty(); i--) {
        Call call = waiting.remove();
        window.scanned(call.ticket, 0, now);
        delayMillis.add((now - call.sentAt) / 1_000_000);
      }
      for (long i = dueAt(step, offered); i > 0; i--) {
        offer(flows.get());
      }
      eachStep.run();
    }
  }

  /** A store times a call from when it reads it. */
  private boolean waitedTooLong(Call call) {
    return now - Math.max(call.sentAt, pausedUntil) > Timeouts.waitedOutNanos(timeout.toNanos());
  }

  private FlowWindows.Ticket enter(Flow flow) {
    return window.enter(flow, Timeouts.waitedOutNanos(timeout.toNanos()), now);
  }

  private void offer(Flow flow) {
    if (window.admits(flow, now)) {
      waiting.add(new Call(enter(flow), now));
    } else {
      refused++;
    }
  }

  private static long dueAt(long step, int rate) {
    return (step + 1) * rate / STEPS_A_SECOND - step * rate / STEPS_A_SECOND;
  }

  @Test
  void aNegativeTimeOfRunningFailsNoLeg() {
    FlowWindows fresh = new FlowWindows(512, 0);
    for (int leg = 0; leg < 3; leg++) {
      fresh.scanned(fresh.enter(new Flow(1, 2, 3), 1_000_000, 0), -70_000_000, 0);
    }

    assertThat(fresh.inFlight()).isZero();
  }
}
