package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.Suspects.Suspect;
import io.varve.base.VarveException;
import io.varve.cluster.api.StoreApi;
import io.varve.cluster.api.SuspectApi;
import io.varve.router.scatter.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A query whose stores die while they run it. */
final class SuspectQueriesTest {
  private static final Question QUESTION =
      new Question(Question.Kind.ROWS, Script.THE_HOUR, 3, false);

  private final Script script = new Script(1, 4);

  /** A scan of a lock's input waits for a loader, so it can be seen running. */
  private final long lock = lock();

  private final List<String> names = new ArrayList<>();

  @Test
  void itEndsOnceTwoThatSuspectedItAreLost() {
    CompletableFuture<Answer> answer = ask();
    String first = loseItsStore(true);
    String second = loseItsStore(true);

    VarveException failure = script.failureOf(answer);
    assertThat(failure.code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(failure).hasMessageContainingAll(first, second);
  }

  @Test
  void oneSuchLossAndAnyOthersFailNothing() {
    CompletableFuture<Answer> answer = ask();
    loseItsStore(false);
    loseItsStore(true);
    loseItsStore(false);

    assertThat(script.await(answer).rows().rows()).isPositive();
  }

  @Test
  void onlyTheBlamedQueryIsRefusedAndOnlyForATime() {
    CompletableFuture<Answer> answer = ask();
    String victim = loseItsStore(true);
    int rows = script.await(answer).rows().rows();
    stores().forEach(store -> store.suspects.blame(names, victim, Duration.ofSeconds(5)));

    assertThat(script.failureOf(ask())).hasMessageContaining(victim + " ran out of memory");
    assertThat(script.ask(1, Question.EVERYTHING).rows().rows()).isEqualTo(110);
    script.world.run(6_000);
    assertThat(script.ask(1, QUESTION).rows().rows()).isEqualTo(rows);
    script.world.run(2_000);
    assertThat(stores()).allSatisfy(store -> assertThat(store.suspects.sample()).isEmpty());
  }

  private long lock() {
    script.commitLiveRows();
    var _ = script.stageBackfill();
    stores().forEach(store -> store.host.queuedMillis = 20);
    return script.cluster.meta.timeline().locks().getFirst().id();
  }

  private CompletableFuture<Answer> ask() {
    return script.router(1).ask(QUESTION, RouterMember.options(QUESTION, 0, lock));
  }

  private List<StoreMember> stores() {
    return script.cluster.all(StoreMember.class).stream()
        .filter(store -> store.host.alive())
        .toList();
  }

  /** Kills the next store that begins a scan, before its reply is out. */
  private String loseItsStore(boolean warns) {
    script.until(() -> scanning().isPresent());
    StoreMember store = scanning().orElseThrow();
    Host lost = store.host;
    Suspect suspect = store.suspects.sample().iterator().next();
    names.add(suspect.name());
    script.hold(StoreApi.SCAN.name(), message -> message.from().equals(lost.name));
    if (warns) {
      var scan = new SuspectApi.SuspectScan(lost.name, suspect.scan());
      script.await(lost.call("router-1", SuspectApi.SUSPECT_SCAN, scan, Duration.ofSeconds(1)));
    }
    lost.kill();
    return lost.name;
  }

  private Optional<StoreMember> scanning() {
    return stores().stream().filter(store -> !store.suspects.sample().isEmpty()).findFirst();
  }
}
