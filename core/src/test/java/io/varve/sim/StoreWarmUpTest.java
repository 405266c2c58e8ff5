package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.api.ScanRequest;
import io.varve.cluster.api.Traffic;
import io.varve.cluster.warm.RecentTraffic;
import io.varve.router.scatter.Answer;
import io.varve.store.warm.ScanCopies;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A store restarts, and takes 100 ms for a scan until the test lets it be quick. */
final class StoreWarmUpTest {
  private final List<CompletableFuture<Answer>> answers = new ArrayList<>();
  private boolean quick;
  private int copies;
  private int real;

  @Test
  void besideAWarmCopyItGetsOnlyCopiesUntilItKeepsUp() {
    Script script = new Script(1, 2);
    query(script, 1_000);
    StoreMember store = restart(script);

    script.until(() -> !store.store.status().holding().current().isEmpty());
    script.world.run(1_000); // The router learns of the restart.
    query(script, 8_000);
    assertThat(store.store.ready()).isFalse();
    assertThat(copies).isGreaterThan(20);
    assertThat(real).isZero();

    quick = true;
    query(script, 6_000);
    assertThat(store.store.ready()).isTrue();
    assertThat(real).isPositive();
    assertThat(answers).allMatch(answer -> !answer.resultNow().partial());
  }

  @Test
  void itAnswersAtOnceIfThatCopyDies() {
    Script script = new Script(1, 2);
    query(script, 1_000);
    StoreMember store = restart(script);
    query(script, 2_000);
    assertThat(store.store.ready()).isFalse();

    script.host("store-2").kill();

    assertThat(script.ask(1, Question.EVERYTHING).nodes()).containsExactly("store-1");
    script.world.run(4_500);
    assertThat(store.store.ready()).isTrue();
  }

  @Test
  void theOnlyStoreRunsWhatItSavedUntilARealScanComes() {
    Script script = new Script(1, 1);
    query(script, 1_000);
    Traffic<ScanRequest> saved =
        ((StoreMember) script.cluster.member("store-1")).store.recentScans().get(RecentTraffic.ALL);
    script.cluster.savedScans = saved;
    StoreMember store = restart(script);
    script.world.run(5_000);
    assertThat(copies).isGreaterThan(20);
    assertThat(store.store.ready()).isFalse();

    assertThat(script.ask(1, Question.EVERYTHING).partial()).isFalse();
    script.world.run(4_500);

    assertThat(store.store.ready()).isTrue();
  }

  @Test
  void withoutTrafficItIsReadyAtOnce() {
    Script script = new Script(1, 2);
    script.world.run(61_000);
    StoreMember store = restart(script);

    script.until(() -> !store.store.status().holding().current().isEmpty());
    script.world.run(200);

    assertThat(store.store.ready()).isTrue();
    assertThat(copies).isZero();
  }

  private StoreMember restart(Script script) {
    script.cluster.storesWarmUp = true;
    var store = (StoreMember) script.cluster.start("store-1");
    store.host.scanCore = new ScanCore(script.world, this::cost, null);
    return store;
  }

  private long cost(ScanRequest scan) {
    copies += ScanCopies.isCopy(scan) ? 1 : 0;
    real += ScanCopies.isCopy(scan) ? 0 : 1;
    return quick ? World.MILLI : 100 * World.MILLI;
  }

  private void query(Script script, int millis) {
    for (int n = 0; n < millis / 10; n++) {
      var question = new Question(Question.Kind.ROWS, Script.THE_HOUR, n + 1, true);
      answers.add(script.router(1).ask(question));
      script.world.run(10);
    }
    script.world.run(100);
  }
}
