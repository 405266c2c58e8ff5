package io.varve.sim;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.List;
import io.varve.router.scatter.Answer;
/**
 * A case that few seeds meet, since they have few sources and tiny files. One file of a rollup with
 * its own key has sources whose slots lie on several stores. It is public for {@link Mutant}.
 */
public final class SharedRollupFile {
private static final int SOURCES = 12;

private SharedRollupFile() {}

/** Says how a query on all sources went: "from the rollup", "from segments", or the violation. */
public static String play() {
 World world = new World(1);
 var shape = new Shape(5, 1, 1, SOURCES, 1, Table.clusteredBySource(Table.SCHEMA), false, true, 0);
 Cluster cluster = new Cluster(world, shape, false, List.of(8_000));
 IntStream.range(0, SOURCES).forEach(source -> cluster.broker.produce(source, Script.HOUR, 50));
 world.runUntil(() -> !cluster.table().rollups().built().isEmpty(), 60_000);
 world.run(1_000);
 try {
  CompletableFuture<Answer> answer = cluster.any(RouterMember.class).ask(new Question(Question.Kind.TOTALS, Script.THE_HOUR, Question.ANY_KEY, false));
  world.runUntil(answer::isDone, 30_000);
  return answer.join().stats().segments() == 1 ? "from the rollup" : "from segments";
 } catch (Violation violation) {
  return violation.promise().name();
 }
}
}
