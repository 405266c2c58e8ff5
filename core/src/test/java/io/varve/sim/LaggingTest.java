package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import io.varve.router.scatter.Answer;
import io.varve.timeline.command.Command;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** N1801. Until an upgrade is finalized, no report reaches the timeline. */
  @Test
  void aRouterThatAsksWritersNeedsNoReport() {
    script.router(1).scatter.askWritersForLagsUntil(() -> false);
    script.hold("ReportTask", _ -> true);
    world.run(1_000);
    assertThat(script.ask(1, Question.EVERYTHING).lagging()).isFalse();

    Network.Gate allocations = keepEventsWaiting();
    world.run(3_500);
    assertThat(script.ask(1, Question.EVERYTHING).lagging()).isTrue();

    allocations.open();
    world.run(4_000);
    assertThat(script.ask(1, Question.EVERYTHING).lagging()).isFalse();
  }

  /** The simulated log needs no storage, so this holds the commands back itself. */
  @Test
  @KnownBug(id = "N1702", failsWith = "the mark without storage")
  void answersAreMarkedWhileNothingCommitsForWantOfStorage() {
    cluster.objects.setFailing(true);
    script.hold("ReportTask", _ -> true);
    keepEventsWaiting();
    world.run(6_000);

    Answer answer = script.ask(1, Question.EVERYTHING);
    assertThat(answer.lagging() || answer.stale() || answer.partial())
        .as("the mark without storage")
        .isTrue();
  }

  /** N1802. */
  @ParameterizedTest
  @ValueSource(strings = {"CommitAppend", "Seal"})
  void aUniqueTableLagsUntilItsRowsAreSealedEvenIfTheirWriterIsLost(String step) {
    Cluster unique = withAUniqueTable();
    for (int round = 0; round < 50; round++) {
      unique.broker.produce(0, Script.HOUR, 2);
      unique.world.run(100);
      assertThat(isMarked(unique)).as("a healthy stream's mark").isFalse();
    }

    Network.Gate gate = unique.network.hold(message -> message.method().equals(step));
    unique.broker.produce(0, Script.HOUR, 5);
    unique.world.run(4_000);
    assertThat(isMarked(unique)).isTrue();
    unique.start("writer-1");
    assertLagsUntilOpened(unique, gate);
  }

  /** N1803. */
  @Test
  void aNewStreamOnABacklogLagsFromTheStart() {
    Cluster unique = withAUniqueTable();
    unique.apply(new Command.DeleteStream(1, Table.NAME, Table.STREAM));
    Network.Gate gate = unique.network.hold(message -> message.method().equals("Allocate"));
    unique.broker.produce(0, Script.HOUR, 5);

    unique.apply(unique.putStream(1));
    unique.world.run(100);
    assertLagsUntilOpened(unique, gate);
  }

  @Test
  void oneThatFindsNoBacklogDoesNot() {
    script.commitLiveRows();
    cluster.apply(new Command.DeleteStream(1, Table.NAME, Table.STREAM));
    script.hold("ReportTask", _ -> true);

    cluster.apply(cluster.putStream(1));
    world.run(200);
    assertThat(isMarked(cluster)).isFalse();
  }

  private static boolean isMarked(Cluster cluster) {
    var answer = ((RouterMember) cluster.member("router-1")).ask(Question.EVERYTHING);
    assertThat(cluster.world.runUntil(answer::isDone, 30_000)).isTrue();
    return answer.join().lagging();
  }

  private static Cluster withAUniqueTable() {
    World own = new World(Simulation.FIRST_UNIQUE_SEED);
    Cluster unique = new Cluster(own, new Shape(2, 1, 1, 1, 1, Table.unique(own), false, true, 0));
    own.run(500);
    return unique;
  }

  private static void assertLagsUntilOpened(Cluster cluster, Network.Gate gate) {
    for (int round = 0; round < 50; round++) {
      assertThat(isMarked(cluster)).isTrue();
      cluster.world.run(100);
    }
    gate.open();
    cluster.world.run(3_000);
    assertThat(isMarked(cluster)).isFalse();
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
