package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.known.KnownBug;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.timeline.Completeness;
import io.varve.timeline.FileRef;
import io.varve.timeline.JobSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.Tombstones;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Events that a table lacks, however far its partitions have come. */
final class CompletenessRulesTest extends RaceSetting {
  private static final String PATH = "clicks/streams/kafka/";
  private static final List<String> PARTITIONS = List.of(PATH + "0", PATH + "1");

  @BeforeEach
  void commitTenAndLetTheHourPass() {
    writer.commit();
    world.wall += 3 * HOUR;
  }

  /** N2641. */
  @Test
  void recordsThatAResetPassedAreAGapInThePeriodsThatHadBegun() {
    resetAndRead(500);
    world.restart();

    assertThat(refusal(THE_HOUR, false)).contains(PATH + "lost", "10 to 499 of partition 0");
    assertThat(refusal(null, false)).contains(PATH + "lost");
    world.done(snapshot(World.hours(4, 5), false));
  }

  /** N4211. */
  @Test
  void theyAreAGapBeforeThePartitionGetsAnotherRecord() {
    world.done(new Command.ResetStream(world.request(), TABLE, STREAM, Map.of(0, 500L)));

    assertThat(refusal(THE_HOUR, false)).contains(PATH + "lost", "10 to 499 of partition 0");
  }

  @Test
  void aResetThatWasTakenBackIsNoGap() {
    world.done(new Command.ResetStream(world.request(), TABLE, STREAM, Map.of(0, 500L)));
    resetAndRead(10);

    world.done(snapshot(THE_HOUR, false));
  }

  /** N2641. */
  @Test
  void rejectedRecordsThatAnErasureDestroyedStayAGap() {
    var file = new FileRef(world.newObject(writer.task.session()), 0, 9);
    long seq = world.nextSeq(writer.task);
    world.submit(
        new Command.CommitAppend(
            writer.task.id(), seq, List.of(), List.of(), List.of(), 2, file, List.of(), 0, 0, 0));
    var spec =
        new JobSpec(
            TABLE,
            Interval.ALL,
            "sql",
            null,
            JobSpec.Kind.DELETE,
            JobSpec.Mode.FINAL,
            null,
            "sql",
            "ada",
            List.of(TABLE));
    long job = world.done(new Command.SubmitJob(world.request(), spec));
    long lock = world.done(new Command.ClaimJob(world.request(), job, world.worker));
    var accepting = new Tombstones.Left(List.of(), 0, true);
    world.done(new Command.CommitReplace(lock, null, null, 0, null, accepting, null));

    assertThat(refusal(THE_HOUR, false)).contains(PATH + "lost").doesNotContain(PATH + "rejected");
  }

  /** N2641. */
  @Test
  void aTopicThatWasLeftInThePeriodIsAGapUntilItIsReadAgain() {
    world.done(new Command.DeleteStream(world.request(), TABLE, STREAM));
    State state = world.catalog.image().thaw();
    state.put(state.book(TABLE).withLatest(World.TOPIC_ID, 0, H + 5));
    var rules = new CompletenessRules(state);
    var asked = new Completeness(H + HOUR, List.of("clicks/pushed", PATH + "left"));
    List<TableView> tables = List.of(world.table());

    assertThat(rules.require(asked, tables, THE_HOUR).accept()).contains(PATH + "left");
    assertThat(rules.require(asked, tables, World.hours(1, 2)).accept())
        .containsExactly("clicks/pushed");

    world.startStream(2);
    var again = new Completeness(H + HOUR, List.of(PATH + "0", PATH + "1", PATH + "left"));
    assertThat(rules.require(again, List.of(world.table()), THE_HOUR).accept())
        .isEqualTo(PARTITIONS);
  }

  @Test
  @KnownBug(id = "N4445", failsWith = "clicks/pushed")
  void aDimensionTableWithoutAStreamIsAGapAsAnyOtherIs() {
    world.done(new Command.DeleteStream(world.request(), TABLE, STREAM));
    var keyed =
        new TableSchema(
            TimeSpec.none(TimeSpec.Format.ISO),
            World.SCHEMA.columns(),
            Granularity.DAY,
            List.of(),
            List.of(),
            null);
    var asked = new Completeness(H + HOUR, List.of("clicks/pushed", PATH + "left"));

    assertThat(
            new CompletenessRules(world.catalog.image().thaw())
                .require(asked, List.of(world.table().withSchema(keyed)), null)
                .accept())
        .contains("clicks/pushed");
  }

  /** N4276. */
  @Test
  void recordsThatWereCommittedBeforeAnExpiryAreNotCalledLost() {
    var expiry = Command.StopPartition.Cause.EXPIRY;
    world.done(new Command.StopPartition(writer.task.id(), 0, "They have expired.", 0L, expiry));
    resetAndRead(500);

    assertThat(refusal(THE_HOUR, false)).contains("offsets 10 to 499");
  }

  /** N4211. */
  @Test
  void anyTopicThatADimensionTableHasLeftIsAGap() {
    world.done(new Command.DeleteStream(world.request(), TABLE, STREAM));
    var keyed =
        new TableSchema(
            TimeSpec.none(TimeSpec.Format.ISO),
            World.SCHEMA.columns(),
            Granularity.DAY,
            List.of(),
            List.of(),
            null);
    var asked = new Completeness(H + HOUR, List.of(PATH + "left"));

    assertThat(
            new CompletenessRules(world.catalog.image().thaw())
                .require(asked, List.of(world.table().withSchema(keyed)), null)
                .accept())
        .containsExactly(PATH + "left");
  }

  /** N2642. */
  @Test
  void aRequestThatDidNotWaitForAStreamMustAcceptThat() {
    assertThat(refusal(THE_HOUR, true)).contains(PATH + "unread");

    var complete =
        new Completeness(H + HOUR, List.of(PATH + "0", PATH + "1", PATH + "unread"), true);
    world.done(new Command.PutSnapshot(world.request(), "dec", null, THE_HOUR, complete));
    assertThat(refusal(THE_HOUR, false)).contains("exists already");
  }

  @Test
  void retentionIsAGapWithoutAnIntervalToo() {
    world.done(new Command.AcceptCalendar(world.wall));
    world.done(
        new Command.PutTable(
            world.request(),
            TABLE,
            World.schema(Duration.ofHours(1), World.SCHEMA.columns().getLast())));
    world.pass(Duration.ofSeconds(2));

    assertThat(refusal(null, false)).contains("clicks/retention");
  }

  private void resetAndRead(long offset) {
    world.done(new Command.ResetStream(world.request(), TABLE, STREAM, Map.of(0, offset)));
    FakeWriter next = new FakeWriter(world, 0);
    next.read(H, 1);
    next.commit();
  }

  private String refusal(@Nullable Interval interval, boolean unread) {
    return world.refuses(snapshot(interval, unread), Reason.CONFLICT);
  }

  private Command snapshot(@Nullable Interval interval, boolean unread) {
    var complete = new Completeness(H + HOUR, PARTITIONS, unread);
    return new Command.PutSnapshot(world.request(), "dec", null, interval, complete);
  }
}
