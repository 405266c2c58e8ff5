package io.varve.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.StoreApi;
import io.varve.cluster.api.WriterApi;
import io.varve.known.KnownBug;
import io.varve.router.scatter.Answer;
import io.varve.router.scatter.PinnedSnapshot;
import io.varve.router.scatter.QueryOptions;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An answer has the events that reached Kafka 5 s before it, or says that it may not. {@link
 * AgeChecks} holds every answer here to the age that it gives.
 */
final class LaggingTest {
  private final Script script = new Script(1, 2);
  private final Cluster cluster = script.cluster;
  private final World world = script.world;

  /** Each keeps new events from queries, and gives what ends that. */
  enum Cause {
    ALLOCATIONS_WAIT,
    /** N1702. */
    THE_LOG_STANDS_STILL,
    /** N1720. */
    A_TRANSACTION_IS_OPEN,
    THE_BROKER_HANGS,
    THE_BROKER_THROTTLES,
    /** N1913 and N1914. */
    A_HUNG_WRITER_KEEPS_ITS_TASK
  }

  private Runnable begin(Cause cause) {
    return switch (cause) {
      case ALLOCATIONS_WAIT -> script.hold("Allocate", _ -> true)::open;
      case THE_LOG_STANDS_STILL -> {
        cluster.meta.stopLog();
        yield cluster.meta::resumeLog;
      }
      case A_TRANSACTION_IS_OPEN -> {
        cluster.broker.beginTransaction(0);
        yield () -> cluster.broker.endTransaction(0);
      }
      case THE_BROKER_HANGS -> cluster.network.hold(each -> each.to().equals(Broker.NAME))::open;
      case THE_BROKER_THROTTLES -> {
        cluster.broker.throttled = true;
        yield () -> cluster.broker.throttled = false;
      }
      case A_HUNG_WRITER_KEEPS_ITS_TASK -> {
        Host owner = script.owner();
        owner.pause();
        cluster.meta.stopLog();
        yield () -> {
          owner.resume();
          cluster.meta.resumeLog();
        };
      }
    };
  }

  @ParameterizedTest
  @EnumSource
  void liveAnswersAreMarkedOnlyWhileEventsAreLate(Cause cause) {
    script.commitLiveRows();
    Runnable end = keepEventsWaiting(cause);
    world.run(3_000);
    assertThat(script.ask(1, Question.EVERYTHING).lagging()).as("an early mark").isFalse();
    world.run(2_000);
    assertThat(script.ask(1, Question.EVERYTHING).lagging()).isTrue();
    assertThat(script.ask(1, Script.COMMITTED).lagging()).isFalse();
    assertThat(script.ask(1, Script.COMMITTED).age().millis()).isGreaterThan(5_000);

    end.run();
    world.run(cause == Cause.ALLOCATIONS_WAIT ? 1_000 : 3_000);
    Answer answer = script.ask(1, Question.EVERYTHING);
    Script.assertWhole(answer, 115);
    assertThat(answer.age().millis()).isLessThan(1_000);
  }

  @Test
  void theMarkOutlivesItsWriter() {
    keepEventsWaiting(Cause.ALLOCATIONS_WAIT);
    world.run(5_000);
    cluster.start(script.owner().name);

    for (int round = 0; round < 30; round++) {
      assertThat(script.ask(1, Question.EVERYTHING).lagging()).isTrue();
      world.run(100);
    }
  }

  @Test
  @KnownBug(id = "N4532", failsWith = "the mark without the stream")
  void theMarkOutlivesItsStream() {
    script.commitLiveRows();
    keepEventsWaiting(Cause.THE_BROKER_HANGS);
    world.run(6_000);
    assertThat(isMarked(cluster)).isTrue();

    cluster.apply(new Command.DeleteStream(1, Table.NAME, Table.STREAM));
    world.run(1_000);

    assertThat(isMarked(cluster)).as("the mark without the stream").isTrue();
  }

  /** N1560. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersAreMarkedAsQuorumReturns(boolean onANewRouter) {
    cluster.meta.loseQuorum();
    keepEventsWaiting(Cause.ALLOCATIONS_WAIT);
    script.hold("ReportTask", _ -> true);
    world.run(6_000);
    cluster.meta.regainQuorum();
    script.until(() -> !script.router(1).scatter.stale());
    if (onANewRouter) {
      cluster.start("router-1");
    }

    assertThat(script.ask(1, Question.EVERYTHING).lagging()).isTrue();
  }

  /** N1560. */
  @Test
  void aResetToOldRecordsIsMarkedAtOnce() {
    Cluster unique = withAUniqueTable();
    unique.broker.produce(0, Script.HOUR, 5);
    unique.world.run(6_000);
    Network.Gate gate = unique.network.hold(message -> message.method().equals("Allocate"));

    unique.apply(new Command.ResetStream(1, Table.NAME, Table.STREAM, Map.of(0, 0L)));
    unique.world.run(100);
    assertLagsUntilOpened(unique, gate);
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
    unique.world.run(5_000);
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
    unique.world.run(5_000);

    unique.apply(unique.putStream(1));
    unique.world.run(100);
    assertLagsUntilOpened(unique, gate);
  }

  @Test
  void oneThatFindsNoBacklogIsNeverMarked() {
    script.commitLiveRows();
    cluster.apply(new Command.DeleteStream(1, Table.NAME, Table.STREAM));
    world.run(10_000);

    cluster.apply(cluster.putStream(1));
    for (int round = 0; round < 50; round++) {
      world.run(10);
      assertThat(isMarked(cluster)).isFalse();
    }
  }

  @Test
  void recordsWithoutRowsAreNotLateHoweverSeldomTasksCommit() {
    script.commitLiveRows();
    cluster.commitPeriod = Duration.ofMinutes(1);
    cluster.apply(new Command.DeleteStream(1, Table.NAME, Table.STREAM));
    cluster.apply(cluster.putStream(1));
    for (int round = 0; round < 100; round++) {
      if (round % 30 == 0) {
        cluster.broker.produce(0, Script.HOUR, 1);
      } else if (round % 30 == 2) {
        cluster.broker.leaveGap(0);
      }
      world.run(300);
      assertThat(isMarked(cluster)).isFalse();
    }
  }

  @Test
  void aRepeatThatFindsTheStreamStartingAgainWaitsToo() {
    script.commitLiveRows();
    world.run(10_000);
    Network.Gate scans = script.hold(StoreApi.SCAN.name(), _ -> true);
    CompletableFuture<Answer> answer = script.router(1).ask(Question.EVERYTHING);
    world.run(5);
    Network.Gate starts = script.hold("StartTask", _ -> true);
    cluster.apply(new Command.DeleteStream(1, Table.NAME, Table.STREAM));
    cluster.apply(cluster.putStream(1));
    long restarted = cluster.meta.timeline().commit();
    world.run(200);
    cluster.all(StoreMember.class).forEach(store -> cluster.start(store.host.name));
    world.run(500);
    scans.open();
    world.run(2_000);
    starts.open();

    assertThat(script.await(answer).commit()).isGreaterThanOrEqualTo(restarted);
    assertThat(answer.join().lagging()).isFalse();
  }

  @Test
  void aStreamSaysWhenItIsLate() {
    var spec =
        new StreamSpec(
            "topic",
            Map.of("bootstrap.servers", "none:1"),
            "json",
            1,
            StreamSpec.StartAt.EARLIEST,
            null,
            null,
            Map.of(),
            20_000L);
    cluster.apply(new Command.PutStream(1, Table.NAME, Table.STREAM, spec));
    keepEventsWaiting(Cause.A_TRANSACTION_IS_OPEN);

    world.run(18_000);
    assertThat(isMarked(cluster)).isFalse();
    world.run(2_000);
    assertThat(isMarked(cluster)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAgeAllowsForASlowClock(boolean ofTheRouter) {
    script.commitLiveRows();
    (ofTheRouter ? script.host("router-1") : script.owner()).slowClockSince = world.now();
    keepEventsWaiting(Cause.THE_BROKER_HANGS);
    world.run(60_000);

    assertThat(script.ask(1, Question.EVERYTHING).age().millis()).isBetween(60_000L, 63_000L);
  }

  @ParameterizedTest
  @EnumSource
  void aGreatestAgeIsAwaitedOrElseRefused(Cause cause) {
    script.commitLiveRows();
    Runnable end = keepEventsWaiting(cause);
    world.run(100);
    VarveException failure = script.failureOf(ask(Duration.ZERO));
    assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(failure).hasMessageContaining("maxAgeMillis");

    CompletableFuture<Answer> answer = ask(Duration.ZERO);
    world.run(1_000);
    end.run();
    Script.assertWhole(script.await(answer), 115);
    assertThat(answer.join().age().millis()).isZero();
  }

  /** A deposed leader gives old ends as if they were new. */
  @Test
  void itNeedsTheWordOfTheInSyncReplicas() {
    script.hold(WriterApi.ENDS.name(), _ -> true);

    assertThat(script.ask(1, Question.EVERYTHING).age().millis()).isLessThan(3_000);
    assertThat(script.failureOf(ask(Duration.ofSeconds(3)))).hasMessageContaining("in-sync");
  }

  /** N2220. */
  @Test
  void aGenerousAgeIsMetSoonAfterTheReplicasCouldNotBeAsked() {
    Duration generous = Duration.ofMinutes(10);
    script.commitLiveRows();
    Network.Gate questions = script.hold(WriterApi.ENDS.name(), _ -> true);
    assertThat(script.failureOf(ask(generous))).hasMessageContaining("in-sync");
    world.run(30_000);
    questions.open();
    world.run(1_000);

    Script.assertWhole(script.await(ask(generous)), 110);
  }

  /** N2220. */
  @Test
  void aGenerousAgeIsMetOnAStreamThatHadNoTaskAtFirst() {
    script.commitLiveRows();
    Network.Gate starts = script.hold("StartTask", _ -> true);
    cluster.apply(new Command.DeleteStream(1, Table.NAME, Table.STREAM));
    cluster.apply(cluster.putStream(1));
    world.run(200);
    CompletableFuture<Answer> answer = ask(Duration.ofMinutes(10));
    world.run(500);
    starts.open();

    Script.assertWhole(script.await(answer), 110);
  }

  @Test
  @KnownBug(id = "N2220", failsWith = "the first query that allows ten minutes")
  void aRoutersFirstQueryWithAGenerousAgeWaitsForNoYoungEvents() {
    script.commitLiveRows();
    keepEventsWaiting(Cause.ALLOCATIONS_WAIT);
    world.run(1_000);

    CompletableFuture<Answer> answer = ask(Duration.ofMinutes(10));
    world.run(2_000);

    assertThat(answer).as("the first query that allows ten minutes").isDone();
    Script.assertWhole(answer.join(), 110);
  }

  @Test
  void aSteadyFlowOfQueriesWithAGreatestAgeNeverWaits() {
    script.commits.open();
    script.await(ask(Duration.ofSeconds(3)));
    for (int round = 0; round < 100; round++) {
      cluster.broker.produce(0, Script.HOUR, 1);
      CompletableFuture<Answer> answer = ask(Duration.ofSeconds(3));
      world.run(45);
      assertThat(answer).isCompleted();
      world.run(55);
    }
  }

  @Test
  void aPinnedSnapshotThatIsTooOldGivesWayToOneThatIsNot() {
    Runnable end = keepEventsWaiting(Cause.ALLOCATIONS_WAIT);
    world.run(1_000);
    PinnedSnapshot first = script.await(script.router(1).scatter.pin(within(Duration.ZERO)));
    script.failureOf(first.run(Question.EVERYTHING.plan(), true));

    end.run();
    PinnedSnapshot second = script.await(requireNonNull(first.successor()));
    Script.assertWhole(script.await(second.run(Question.EVERYTHING.plan(), true)), 115);
    assertThat(second.successor()).isNull();
  }

  private static QueryOptions within(Duration maxAge) {
    return RouterMember.options(Question.EVERYTHING, 0, null).withMaxAge(maxAge);
  }

  private CompletableFuture<Answer> ask(Duration maxAge) {
    return script.router(1).ask(Question.EVERYTHING, within(maxAge));
  }

  private Runnable keepEventsWaiting(Cause cause) {
    Runnable end = begin(cause);
    // A fetch that is under way must not bring them.
    world.run(150);
    cluster.broker.produce(0, Script.HOUR + 1, 5);
    return end;
  }

  static boolean isMarked(Cluster cluster) {
    var answer = ((RouterMember) cluster.member("router-1")).ask(Question.EVERYTHING);
    assertThat(cluster.world.runUntil(answer::isDone, 30_000)).isTrue();
    return answer.join().lagging();
  }

  private static Cluster withAUniqueTable() {
    return withAUniqueTable(new World(Simulation.FIRST_UNIQUE_SEED));
  }

  static Cluster withAUniqueTable(World own) {
    Cluster unique = new Cluster(own, new Shape(2, 1, 1, 1, 1, Table.unique(own), false, true, 0));
    own.run(500);
    return unique;
  }

  static void assertLagsUntilOpened(Cluster cluster, Network.Gate gate) {
    for (int round = 0; round < 50; round++) {
      assertThat(isMarked(cluster)).isTrue();
      cluster.world.run(100);
    }
    gate.open();
    cluster.world.run(3_000);
    assertThat(isMarked(cluster)).isFalse();
  }
}
