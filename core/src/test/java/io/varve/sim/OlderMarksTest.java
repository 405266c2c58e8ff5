package io.varve.sim;

import static io.varve.sim.LaggingTest.assertLagsUntilOpened;
import static io.varve.sim.LaggingTest.isMarked;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import io.varve.router.scatter.Answer;
import io.varve.router.scatter.QueryOptions;
import io.varve.timeline.Task;
import io.varve.timeline.catalog.Rules;
import io.varve.timeline.command.Command;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lagging marks of 0.5.0, which apply until the upgrade is finalized. */
final class OlderMarksTest {
  private final Script script = new Script(unfinalized(1), Shape.withStores(2));
  private final Cluster cluster = script.cluster;
  private final World world = script.world;

  /** N1560 makes under 2 storms late in 1,000 seeds, and with no lagging mark about 30 are. */
  @Test
  void everyPromiseHoldsUnderRandomFaults() {
    Seeds.Report report = Seeds.run(Simulation.UNFINALIZED, 400);

    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(report.tally().getOrDefault(AgeChecks.LATE_STORMS, 0L)).isLessThanOrEqualTo(3);
  }

  @Test
  void andInUniqueTables() {
    Seeds.Report report = Seeds.run(Simulation.UNFINALIZED + Simulation.FIRST_UNIQUE_SEED, 40);

    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
  }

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
  @KnownBug(id = "N4531", failsWith = "the mark after 6 s")
  void eventsBehindAnOpenTransactionAreMarked() {
    script.commitLiveRows();
    cluster.broker.beginTransaction(0);
    world.run(150);
    cluster.broker.produce(0, Script.HOUR + 1, 5);
    world.run(6_000);

    Answer answer = script.ask(1, Question.EVERYTHING);
    Script.assertWhole(answer, 110);
    assertThat(answer.lagging()).as("the mark after 6 s").isTrue();
  }

  @Test
  void aLateCopyOfAnEarlierReportDoesNotEndTheMark() {
    keepEventsWaiting();
    world.run(3_000);
    cluster.apply(new Command.ReportTask(cluster.table().tasks().getFirst().id(), null));
    world.run(500);

    assertThat(script.ask(1, Question.EVERYTHING).lagging()).isTrue();
  }

  /** N2440 */
  @Test
  void aLateCopyOfAWithdrawnProblemDoesNotStay() {
    script.commits.open();
    cluster.apply(new Command.ReportTask(cluster.table().tasks().getFirst().id(), "It has passed"));
    world.run(1_000);

    assertThat(cluster.table().tasks().getFirst().error()).isNull();
    assertThat(script.ask(1, Question.EVERYTHING).lagging()).isFalse();
  }

  @Test
  void answersAreMarkedAsQuorumReturnsBeforeATaskCanSaySo() {
    endAnOutageBeforeTasksReport();

    assertThat(script.ask(1, Question.EVERYTHING).lagging()).isTrue();
  }

  @Test
  void agesBeginWithoutAMarkAsTheUpgradeIsFinalized() {
    script.commits.open();
    QueryOptions bounded =
        RouterMember.options(Question.EVERYTHING, 0, null).withMaxAge(Duration.ofSeconds(3));
    assertThat(script.ask(1, Question.EVERYTHING).age().known()).isFalse();
    assertThat(script.failureOf(script.router(1).ask(Question.EVERYTHING, bounded)))
        .hasMessageContaining("finalize-upgrade");

    cluster.weather = Weather.CALM;
    world.rules = Rules.CURRENT;
    script.watch(1_000, 110);

    assertThat(script.await(script.router(1).ask(Question.EVERYTHING, bounded)).age().millis())
        .isLessThan(3_000);
  }

  @Test
  void tasksReportNoLagOnceItIsFinalized() {
    keepEventsWaiting();
    world.run(3_000);
    assertThat(cluster.table().tasks()).anyMatch(Task::lagging);

    world.rules = Rules.CURRENT;
    world.run(1_000);

    assertThat(cluster.table().tasks()).noneMatch(Task::lagging);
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

  private static World unfinalized(long seed) {
    World world = new World(seed);
    world.rules = Rules.V5;
    return world;
  }

  private static Cluster withAUniqueTable() {
    return LaggingTest.withAUniqueTable(unfinalized(Simulation.FIRST_UNIQUE_SEED));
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
