package io.varve.sim;

import io.varve.base.Interval;
import io.varve.router.scatter.Answer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Cases that only a few seeds in hundreds meet: a rollup's file with the sources of several stores,
 * late rows beside it, and one question with several ends at one commit. It is public for {@link
 * Mutant}.
 */
public final class WideQuestions {
  private static final int SOURCES = 12;

  private final World world = new World(1);
  private final Cluster cluster =
      new Cluster(
          world,
          new Shape(5, 1, 1, SOURCES, 1, Table.clusteredBySource(Table.SCHEMA), false, true, 0),
          false,
          List.of(8_000));
  private final RouterMember router = cluster.any(RouterMember.class);

  private WideQuestions() {}

  /** Gives "right", or the first violation. */
  public static String play() {
    try {
      new WideQuestions().run();
      return "right";
    } catch (Violation violation) {
      return violation.promise().name();
    }
  }

  private void run() {
    IntStream.range(0, SOURCES).forEach(source -> cluster.broker.produce(source, Script.HOUR, 50));
    world.runUntil(() -> !cluster.table().rollups().built().isEmpty(), 60_000);
    cluster.broker.produce(0, Script.HOUR, 60);
    world.run(8_000);
    ask(new Question(Question.Kind.TOTALS, Script.THE_HOUR, Question.ANY_KEY, false));
    IntStream.rangeClosed(1, Table.KEYS).forEach(key -> ask(topKeys(4, key).ofSource(0)));
    ask(topKeys(4, Question.ANY_KEY).ofSource(0));
    // A new commit may come between two questions, but not in every round.
    for (int round = 0; round < 3; round++) {
      IntStream.of(4, 3).forEach(end -> ask(topKeys(end, Question.ANY_KEY)));
      nextCommit();
      IntStream.of(2, 4).forEach(end -> ask(topKeys(end, Question.ANY_KEY)));
      nextCommit();
    }
  }

  private static Question topKeys(int halfHours, int key) {
    return new Question(
        Question.Kind.TOP_KEYS, new Interval(0, halfHours * Table.HOUR / 2), key, false);
  }

  private void nextCommit() {
    cluster.broker.produce(0, Script.HOUR, 1);
    world.run(2_000);
  }

  private void ask(Question question) {
    CompletableFuture<Answer> answer = router.ask(question);
    world.runUntil(answer::isDone, 30_000);
    answer.join();
  }
}
