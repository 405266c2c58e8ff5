package io.varve.cluster.warm;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.VirtualLoop;
import io.varve.cluster.api.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** A peer answers a request each millisecond, and each request is its number. */
final class WarmUpTest {
  private static final long MILLI = 1_000_000;

  private final VirtualLoop loop = new VirtualLoop();
  private final RecentTraffic<Integer> peer = new RecentTraffic<>(loop);
  private IntUnaryOperator millisAtPeer = _ -> 1;
  private IntUnaryOperator millisHere = _ -> 1;
  private int millisApart = 1;
  private boolean loaded = true;
  private boolean filling;
  private long real;
  private int running;
  private int mostRunning;

  @Test
  void withoutTrafficItEndsAsSoonAsTheNodeCanAnswer() {
    peer.add(1, 10, loop.nanos());
    loaded = false;
    CompletableFuture<String> end = warmUp();
    loop.run(61_000);
    assertThat(end).isNotDone();

    loaded = true;
    loop.run(25);

    assertThat(end.resultNow()).contains("no traffic");
  }

  @Test
  void itLastsWhileTheNodeCannotKeepUp() {
    millisHere = _ -> 20;

    expectItToLastUntilTheNodeIsQuick();
    assertThat(mostRunning).isLessThanOrEqualTo(10);
  }

  @Test
  void orWhileOneRareKindOfRequestIsSlow() {
    millisHere = n -> n % 50 == 0 ? 80 : 1;

    expectItToLastUntilTheNodeIsQuick();
  }

  @Test
  void lightTrafficIsNotRunInBurstsThatMakeItSlow() {
    millisApart = 10;
    millisHere = _ -> 9 * running;

    CompletableFuture<String> end = warmUpBesideTraffic();
    loop.run(4_500);

    assertThat(end.resultNow()).contains("keeps up");
  }

  @Test
  void underLightTrafficAFewSlowAnswersDoNotKeepANodeOut() {
    millisApart = 10;
    millisHere = n -> n % 50 == 0 ? 80 : 1;

    CompletableFuture<String> end = warmUpBesideTraffic();
    loop.run(4_500);

    assertThat(end.resultNow()).contains("keeps up");
  }

  @Test
  void butManyDo() {
    millisApart = 10;
    millisHere = n -> n % 10 == 0 ? 80 : 1;

    expectItToLastUntilTheNodeIsQuick();
  }

  @Test
  void aNodeNeedNotBeQuickerThanPeersThatWaitForStorage() {
    millisAtPeer = n -> n % 10 == 0 ? 200 : 1;
    millisHere = n -> n % 10 == 5 ? 200 : 1;

    CompletableFuture<String> end = warmUpBesideTraffic();
    loop.run(4_500);

    assertThat(end.resultNow()).contains("keeps up");
  }

  @Test
  void itGoesOnWhileTheDiskFillsAndThenHasAllItsTime() {
    filling = true;
    CompletableFuture<String> end = warmUpBesideTraffic();
    loop.run(60_000);
    millisHere = _ -> 100;
    loop.run(2_000);
    filling = false;
    loop.run(1_000);
    filling = true;
    loop.run(28_000);
    assertThat(end).isNotDone();

    loop.run(1_500);

    assertThat(end.resultNow()).contains("time is up");
  }

  @Test
  void itGivesWayToRealRequests() {
    millisHere = _ -> 100;
    CompletableFuture<String> end = warmUpBesideTraffic();
    real = 20;
    loop.run(2_500);
    assertThat(end).as("after a few hedges").isNotDone();

    real = 1_000;
    loop.run(2_000);

    assertThat(end.resultNow()).contains("needed");
  }

  @Test
  void aNodeThatNeverAnswersIsNotKeptOutForEver() {
    millisHere = _ -> Integer.MAX_VALUE;

    CompletableFuture<String> end = warmUpBesideTraffic();
    loop.run(30_500);

    assertThat(end.resultNow()).contains("time is up");
  }

  @Test
  void largeLongAndForgottenRequestsAreNotPassedOn() {
    peer.add(1, 10, loop.nanos());
    peer.forget();
    peer.add(2, 100_000, loop.nanos());
    peer.add(3, 10, loop.nanos() - 2_000 * MILLI);
    peer.add(4, 10, loop.nanos());

    assertThat(peer.get(RecentTraffic.ALL).served())
        .map(Traffic.Served::request)
        .containsExactly(4);
  }

  private void expectItToLastUntilTheNodeIsQuick() {
    CompletableFuture<String> end = warmUpBesideTraffic();
    loop.run(15_000);
    assertThat(end).isNotDone();

    millisHere = _ -> 1;
    loop.run(4_000);

    assertThat(end.resultNow()).contains("keeps up");
  }

  private CompletableFuture<String> warmUpBesideTraffic() {
    answerAtPeer(0);
    loop.run(1_000);
    return warmUp();
  }

  private void answerAtPeer(int n) {
    peer.add(n, 10, loop.nanos() - millisAtPeer.applyAsInt(n) * MILLI);
    loop.schedule(Duration.ofMillis(millisApart), () -> answerAtPeer(n + 1));
  }

  private CompletableFuture<String> warmUp() {
    return WarmUp.run(loop, new Pupil(), () -> real, Duration.ofSeconds(30));
  }

  private final class Pupil implements WarmUp.Pupil<Integer> {
    @Override
    public boolean canAnswer() {
      return loaded;
    }

    @Override
    public boolean filling() {
      return filling;
    }

    @Override
    public CompletableFuture<List<Traffic<Integer>>> copies(long withinNanos) {
      return CompletableFuture.completedFuture(
          List.of(peer.get(new Traffic.Ask(withinNanos, RecentTraffic.KEPT))));
    }

    @Override
    public CompletableFuture<?> run(Integer copy) {
      mostRunning = Math.max(mostRunning, ++running);
      CompletableFuture<Integer> reply = new CompletableFuture<>();
      loop.schedule(
          Duration.ofMillis(millisHere.applyAsInt(copy)), () -> reply.complete(--running));
      return reply;
    }
  }
}
