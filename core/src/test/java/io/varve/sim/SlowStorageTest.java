package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.router.scatter.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Object storage that is slow cuts no node off, so a stale mark does not excuse late rows. */
final class SlowStorageTest {
  @ParameterizedTest
  @ValueSource(ints = {200, 500, 1_000})
  void acknowledgedRowsShowWithinFiveSeconds(int millisARequest) {
    Script script = new Script(1, 3);
    Cluster cluster = script.cluster;
    World world = script.world;
    Producer producer = new Producer(cluster, 0);
    script.commits.open();
    world.storage.setLatency(millisARequest);
    cluster.submitJob(new Correction(Script.THE_HOUR, 1, 0));

    List<Long> dueCommits = new ArrayList<>();
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    for (int round = 0; round < 100; round++) {
      cluster.broker.produce(0, Script.HOUR, 2);
      if (!producer.busy()) {
        producer.push(List.of(0, Script.HOUR), _ -> {});
      }
      dueCommits.add(cluster.log.commitAt(world.now() - 5_000 * World.MILLI));
      answers.add(script.router(1 + round % 2).ask(Question.EVERYTHING));
      world.run(200);
    }

    assertThat(dueCommits.getLast()).isGreaterThan(dueCommits.getFirst());
    assertThat(answers)
        .zipSatisfy(
            dueCommits,
            (answer, due) -> assertThat(script.await(answer).commit()).isGreaterThanOrEqualTo(due));
  }

  @Test
  void anAnswerHasTheEventsOfFiveSecondsAgoOrIsMarked() {
    Script script = new Script(1, 2);
    script.commits.open();
    int burst = 60_000; // The task reads 10,000 records a second.
    script.cluster.broker.produce(0, Script.HOUR, burst);
    script.world.run(5_100);

    Answer answer = script.ask(1, Question.EVERYTHING);
    assertThat(answer.lagging() || answer.rows().rows() == 110 + burst)
        .as("it has the events of over 5 s ago")
        .isTrue();
    assertThat(answer.partial() || answer.stale()).as("a fault's mark").isFalse();

    script.world.run(3_000);
    Answer later = script.ask(1, Question.EVERYTHING);
    Script.assertWhole(later, 110 + burst);
    assertThat(later.lagging()).as("the mark, once the burst is read").isFalse();
  }

  /** Only a store's latest epoch gets new live rows, and only for the origins that it knows. */
  @ParameterizedTest
  @CsvSource({"1500, 2", "2500, 2", "4000, 2", "1500, 5", "2500, 5", "4000, 5"})
  void storesThatAreSlowToLoadEpochsMarkNoAnswerPartial(int mostMillisARead, int stores) {
    Script script = new Script(1, stores);
    Producer producer = new Producer(script.cluster, 0);
    script.commits.open();
    script.cluster.all(StoreMember.class).forEach(store -> store.queueLoadsUpTo(mostMillisARead));

    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    for (int round = 0; round < 200; round++) {
      script.cluster.broker.produce(0, Script.HOUR, 1);
      if (!producer.busy()) {
        producer.push(List.of(0), _ -> {});
      }
      answers.add(script.router(1).ask(Question.EVERYTHING));
      script.world.run(100);
    }
    script.until(() -> answers.stream().allMatch(CompletableFuture::isDone));

    assertThat(answers.stream().filter(answer -> !answer.isCompletedExceptionally()))
        .isNotEmpty()
        .noneMatch(answer -> answer.join().partial());
  }

  @ParameterizedTest
  @ValueSource(ints = {3_000, 6_000, 10_000, 60_000})
  void storesThatReadSlowlyGiveNoStaleAnswer(int mostMillisARead) {
    Script script = new Script(1, 2);
    Cluster cluster = script.cluster;
    Producer producer = new Producer(cluster, 0);
    script.commits.open();
    cluster.all(StoreMember.class).forEach(store -> store.host.slownessMillis = mostMillisARead);

    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    for (int round = 0; round < 100; round++) {
      if (!producer.busy()) {
        producer.push(List.of(0, Script.HOUR), _ -> {});
      }
      answers.add(script.router(1 + round % 2).ask(Question.EVERYTHING));
      script.world.run(200);
    }
    script.until(() -> answers.stream().allMatch(CompletableFuture::isDone));

    assertThat(answers.stream().filter(answer -> !answer.isCompletedExceptionally()))
        .isNotEmpty()
        .noneMatch(answer -> answer.join().stale());
  }
}
