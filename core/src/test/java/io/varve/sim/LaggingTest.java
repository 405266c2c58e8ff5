package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import io.varve.router.scatter.Answer;
import io.varve.timeline.command.Command;
import org.junit.jupiter.api.Test;

/** N1280. An answer has the events that reached Kafka 5 s before it, or says that it may not. */
final class LaggingTest {
  private final Script script = new Script(1, 2);
  private final Cluster cluster = script.cluster;
  private final World world = script.world;

  @Test
  void onlyLiveAnswersAreMarkedAndOnlyWhileEventsWait() {
    Network.Gate allocations = keepEventsWaiting();
    world.run(3_000);
    assertThat(script.ask(1, Question.EVERYTHING).lagging()).isTrue();
    assertThat(script.ask(1, Script.COMMITTED).lagging()).isFalse();

    allocations.open();
    world.run(1_000);
    Answer answer = script.ask(1, Question.EVERYTHING);
    Script.assertWhole(answer, 115);
    assertThat(answer.lagging()).isFalse();
  }

  @Test
  void theMarkOutlivesItsWriter() {
    keepEventsWaiting();
    world.run(3_000);
    cluster.start(script.owner().name);

    for (int round = 0; round < 30; round++) {
      assertThat(script.ask(1, Question.EVERYTHING).lagging()).isTrue();
      world.run(100);
    }
  }

  @Test
  void aLateCopyOfAnEarlierReportDoesNotEndTheMark() {
    keepEventsWaiting();
    world.run(3_000);
    cluster.apply(new Command.ReportTask(cluster.table().tasks().getFirst().id(), null));
    world.run(500);

    assertThat(script.ask(1, Question.EVERYTHING).lagging()).isTrue();
  }

  @Test
  void answersAreMarkedAsQuorumReturnsBeforeATaskCanSaySo() {
    endAnOutageBeforeTasksReport();

    assertThat(script.ask(1, Question.EVERYTHING).lagging()).isTrue();
  }

  @Test
  @KnownBug(id = "N1560", failsWith = "a new router's mark")
  void soAreThoseOfARouterThatStartsJustThen() {
    endAnOutageBeforeTasksReport();
    cluster.start("router-1");

    assertThat(script.ask(1, Question.EVERYTHING).lagging()).as("a new router's mark").isTrue();
  }

  private void endAnOutageBeforeTasksReport() {
    cluster.meta.loseQuorum();
    keepEventsWaiting();
    script.hold("ReportTask", _ -> true);
    world.run(6_000);
    cluster.meta.regainQuorum();
    script.until(() -> !script.router(1).scatter.stale());
  }

  private Network.Gate keepEventsWaiting() {
    Network.Gate allocations = script.hold("Allocate", _ -> true);
    cluster.broker.produce(0, Script.HOUR + 1, 5);
    return allocations;
  }
}
