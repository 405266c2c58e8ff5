package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class LateSlotsTest {
  private final Script script = new Script(1, 6);
  private final Producer producer = new Producer(script.cluster, 0);

  /** N1583. */
  @Test
  void slotsThatStayLateDoNotUseUpTheTimeOfOthers() {
    script.commits.open();
    List<String> stuck = storesOf(1);
    int key = 2;
    while (!Collections.disjoint(stuck, storesOf(key))) {
      assertThat(++key).isLessThan(100);
    }
    List<String> slow = storesOf(key);
    queueLoads(stuck, 60_000);
    assertThat(ingestAndAsk(1, 20)).anyMatch(CompletableFuture::isCompletedExceptionally);

    queueLoads(slow, 4_000);
    List<CompletableFuture<?>> answers = ingestAndAsk(key, 20);
    queueLoads(slow, 0);
    script.world.run(5_000);

    assertThat(answers).allMatch(CompletableFuture::isDone);
    assertThat(answers.stream().filter(CompletableFuture::isCompletedExceptionally).count())
        .isZero();
  }

  private List<String> storesOf(int key) {
    String first = script.ask(1, rowsOf(key)).nodes().getFirst();
    script.host(first).pause();
    String second = script.ask(1, rowsOf(key)).nodes().getFirst();
    script.host(first).resume();
    script.world.run(600);
    return List.of(first, second);
  }

  private void queueLoads(List<String> stores, int millis) {
    stores.forEach(name -> ((StoreMember) script.cluster.member(name)).queueLoads(millis));
  }

  private List<CompletableFuture<?>> ingestAndAsk(int key, int seconds) {
    List<CompletableFuture<?>> answers = new ArrayList<>();
    for (int step = 0; step < 10 * seconds; step++) {
      if (!producer.busy()) {
        producer.push(List.of(0, Script.HOUR), _ -> {});
      }
      script.cluster.broker.produce(0, Script.HOUR, 5);
      answers.add(script.router(1).ask(rowsOf(key)));
      script.world.run(100);
    }
    return answers;
  }

  private static Question rowsOf(int key) {
    return new Question(Question.Kind.ROWS, Script.THE_HOUR, key, true);
  }
}
