package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.STREAM;
import static io.varve.timeline.catalog.World.TOPIC_ID;
import static io.varve.timeline.command.Command.ResetStream.EARLIEST;
import static io.varve.timeline.command.Command.ResetStream.LATEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.varve.timeline.StreamSpec;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.timeline.command.Command.ResetStream;
import io.varve.timeline.command.Command.StopPartition.Cause;
import io.varve.timeline.command.LostRecords;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No request has a table read its committed records again, unless it says so. Ten are. */
class ResetRulesTest extends RaceSetting {
  @BeforeEach
  void commitTen() {
    writer.commit();
  }

  @ParameterizedTest
  @ValueSource(longs = {EARLIEST, 0, 9})
  void oneThatGoesBackIsRefusedAndChangesNothing(long offset) {
    var before = world.table();
    var both = new ResetStream(world.request(), TABLE, STREAM, Map.of(0, offset, 1, 5L));

    assertThat(world.submit(both))
        .asString()
        .contains("CONFLICT", "Partition 0", "up to offset 10", "readAgain");
    assertThat(world.table()).isEqualTo(before);
    assertThat(new FakeWriter(world, 1).readOffset()).isZero();
  }

  @Test
  void oneThatSaysSoGoesBackAndLeavesTheNextToSaySoToo() {
    world.done(new ResetStream(world.request(), TABLE, STREAM, Map.of(0, EARLIEST), true));
    FakeWriter again = new FakeWriter(world, 0);
    assertThat(again.readOffset()).isZero();
    again.skip(3);
    again.commit();
    world.restart();

    world.refuses(resetTo(3), Reason.CONFLICT);
    world.done(resetTo(10));
  }

  @Test
  void recordsThatAreOnlyLiveOrWereNeverReadMayBeRead() {
    writer.read(H, 5);
    world.done(resetTo(10));
    world.done(new ResetStream(world.request(), TABLE, STREAM, Map.of(1, EARLIEST)));
  }

  @ParameterizedTest
  @ValueSource(longs = {LATEST, 500, 1_000_000_000})
  void aStepForwardsCanBeTakenBackAndNoMore(long forwards) {
    world.done(resetTo(forwards));
    FakeWriter ahead = new FakeWriter(world, 0);
    ahead.commit();
    world.done(new Command.StopPartition(ahead.task.id(), 0, "It ends at 900.", 900L));

    world.refuses(resetTo(9), Reason.CONFLICT);
    world.done(resetTo(10));
  }

  @Test
  void notOnceLaterRecordsAreCommitted() {
    world.done(resetTo(500));
    FakeWriter ahead = new FakeWriter(world, 0);
    ahead.read(H, 1);
    ahead.commit();

    world.refuses(resetTo(10), Reason.CONFLICT);
    world.done(resetTo(501));
  }

  @Test
  void offsetsWhoseRecordsKafkaHasLostMayBeReadAgain() {
    world.done(new Command.StopPartition(writer.task.id(), 0, "It was cut back.", 6L));

    world.refuses(resetTo(EARLIEST), Reason.CONFLICT);
    world.refuses(resetTo(5), Reason.CONFLICT);
    world.done(resetTo(6));
    FakeWriter again = new FakeWriter(world, 0);
    again.skip(2);
    again.commit();
    world.refuses(resetTo(6), Reason.CONFLICT);
  }

  @Test
  void whatIsCommittedAfterAStopCountsUpToTheLoss() {
    writer.read(H, 5);
    world.done(new Command.StopPartition(writer.task.id(), 0, "It was cut back.", 12L));
    writer.commit();

    world.refuses(resetTo(11), Reason.CONFLICT);
    world.done(resetTo(12));
  }

  @Test
  void whatAnElectionHasTakenIsRememberedUntilAResetMayReadItAgain() {
    world.done(new Command.StopPartition(writer.task.id(), 0, "Cut back.", 6L, Cause.ELECTION));
    world.done(resetTo(6));
    world.restart();
    assertThat(lost())
        .extracting(LostRecords::from, LostRecords::to)
        .containsExactly(tuple(6L, 10L));

    world.done(new ResetStream(world.request(), TABLE, STREAM, Map.of(0, 6L), true));
    assertThat(lost()).isEmpty();
  }

  @Test
  void whatABrokerLostWithinItsEpochIsNot() {
    world.done(new Command.StopPartition(writer.task.id(), 0, "Cut back.", 6L));
    world.done(resetTo(6));

    assertThat(lost()).isEmpty();
  }

  @Test
  void expiryLetsOneResetThroughAndForgetsNothing() {
    world.done(new ResetStream(world.request(), TABLE, STREAM, Map.of(0, 0L), true));
    world.done(new Command.StopPartition(world.taskOf(0).id(), 0, "Expired.", 0L, Cause.EXPIRY));

    world.done(resetTo(EARLIEST));
    world.refuses(resetTo(9), Reason.CONFLICT);
  }

  private List<LostRecords> lost() {
    Map<Integer, List<LostRecords>> all =
        world
            .submit(new Command.StartTask(world.taskOf(0).id(), TOPIC_ID, World.ranges(2)))
            .expect(Outcome.TaskStarted.class)
            .lost();
    return all == null ? List.of() : all.getOrDefault(0, List.of());
  }

  @Test
  void aStopOfUnknownCauseAllowsNothing() {
    world.done(new Command.StopPartition(writer.task.id(), 0, "A batch is damaged.", null));

    world.refuses(resetTo(9), Reason.CONFLICT);
  }

  @Test
  void aLatestOffsetThatLiesBeforeThemIsNotBelieved() {
    world.done(resetTo(LATEST));
    List<OffsetRange> stale = List.of(new OffsetRange(0, 4), new OffsetRange(0, 0));
    Outcome started = world.submit(new Command.StartTask(world.taskOf(0).id(), TOPIC_ID, stale));

    assertThat(started.expect(Outcome.TaskStarted.class).positions().get(0).offset()).isEqualTo(10);
  }

  @Test
  void noOtherWayLeadsBackEither() {
    StreamSpec old = world.table().stream(STREAM).spec();
    var fromZero =
        new StreamSpec(
            old.topic(),
            old.consumer(),
            "json",
            2,
            StreamSpec.StartAt.EARLIEST,
            null,
            null,
            Map.of(0, 0L));
    world.done(new Command.DeleteStream(world.request(), TABLE, STREAM));
    world.done(new Command.PutStream(world.request(), TABLE, STREAM, fromZero));
    assertGoesOnFromTen();

    world.done(new ResetStream(world.request(), TABLE, STREAM, Map.of()));
    assertGoesOnFromTen();
  }

  private void assertGoesOnFromTen() {
    long lookUp = world.table().tasks().getFirst().id();
    world.submit(new Command.StartTask(lookUp, TOPIC_ID, World.ranges(2)));
    assertThat(new FakeWriter(world, 0).readOffset()).isEqualTo(10);
    world.refuses(resetTo(0), Reason.CONFLICT);
  }

  private ResetStream resetTo(long offset) {
    return new ResetStream(world.request(), TABLE, STREAM, Map.of(0, offset));
  }
}
