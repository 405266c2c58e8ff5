package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.router.scatter.Answer;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Writers come and go in order and tasks are regrouped, while rows keep coming. */
final class PlannedChangesTest {
  private static final int WRITERS = 4;
  private static final int CHANGES = 8;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 25);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noAnswerIsMarkedOrLosesARow(long seed) {
    Script script = new Script(seed, 3);
    Cluster cluster = script.cluster;
    World world = script.world;
    script.commits.open();
    Set<Long> tasks = new HashSet<>();
    int partitions = 1;
    int sent = 110;
    int shown = 0;
    for (int change = 0; change < CHANGES; change++) {
      String writer = "writer-" + world.between(1, WRITERS);
      switch (change < 2 ? 0 : world.between(0, 3)) {
        case 0 -> {
          cluster.broker.addPartition();
          partitions = cluster.broker.partitions();
        }
        case 1 -> cluster.apply(cluster.putStream(world.between(1, WRITERS)));
        case 2 -> stopInOrder(script, writer);
        default -> {
          stopInOrder(script, writer);
          cluster.start(writer);
        }
      }
      for (int step = world.between(1, 30); step > 0; step--) {
        cluster.broker.produce(world.between(0, partitions - 1), Script.HOUR, 3);
        sent += 3;
        world.run(50);
        Answer answer = script.ask(1, Question.EVERYTHING);
        assertThat(answer.partial()).as("partial").isFalse();
        assertThat(answer.lagging()).as("lagging").isFalse();
        assertThat(answer.rows().rows()).isGreaterThanOrEqualTo(shown);
        shown = answer.rows().rows();
        cluster.table().tasks().forEach(task -> tasks.add(task.id()));
      }
    }
    cluster.start("writer-" + (WRITERS + 1));
    world.run(3_000);
    script.watch(0, sent);
    assertThat(tasks).hasSizeGreaterThan(1);
  }

  private static void stopInOrder(Script script, String name) {
    for (WriterMember writer : script.cluster.all(WriterMember.class)) {
      if (writer.host.name.equals(name) && writer.host.alive()) {
        long session = writer.session.id();
        script.await(writer.session.drain());
        while (script.cluster.table().tasks().stream()
            .anyMatch(task -> task.session() == session)) {
          assertThat(script.ask(1, Question.EVERYTHING).partial()).as("partial").isFalse();
        }
        writer.host.kill();
      }
    }
  }
}
