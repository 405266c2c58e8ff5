package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static io.varve.timeline.catalog.World.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.Refill;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BackfillCutRulesTest extends BackfillCases {
  BackfillCutRulesTest() {
    super(Rules.CURRENT);
  }

  @Test
  void itFailsOnceAnotherReplaceHasCommittedTheLaterRows() {
    world.push(H, ids(3, 5));

    world.compact(THE_HOUR);

    assertThat(world.follower.job(job).error()).isEqualTo(BackfillRules.OVERTAKEN);
    assertThat(world.table().arrivals()).isEmpty();
  }

  @Test
  void aLockThatIsGivenUpDoesItNoHarm() {
    world.push(H, ids(3, 5));
    world.done(new Command.AbortReplace(world.lock(THE_HOUR), "given up", false));

    finish(claim());

    assertThat(world.rows()).containsExactly(3L, 4L, 10L, 11L);
  }

  @Test
  void noMergeCrossesItsCut() {
    world.push(H, ids(3, 5));
    world.refuses(world.mergeOf(H, world.bucket(H).committed()), Reason.CONFLICT);
  }

  @Test
  void aLoadThatCameLaterOutlastsAnUndoAndTheBackfill() {
    world.done(new Command.CancelJob(job));
    world.done(
        new Command.PutTable(
            world.request(), TABLE, World.SCHEMA.undoableFor(Duration.ofHours(1))));
    long replaced = world.commit(world.lock(THE_HOUR));
    job = submit(THE_HOUR);
    load(3);
    world.done(new Command.Undo(world.request(), TABLE, replaced, "tester", false));

    finish(claim());

    assertThat(world.rows()).containsExactly(3L, 10L, 11L);
  }

  @Test
  void twoBackfillsThatOneReplaceHasPassedTakeTurns() {
    world.push(H + World.HOUR, ids(20, 21));
    long second = submit(World.hours(1, 2));
    world.compact(World.hours(0, 2));

    long first = claim();
    world.refuses(new Command.ClaimJob(world.request(), second, world.worker), Reason.CONFLICT);
    finish(first);
    world.commit(claim(second));

    assertThat(world.rows()).isEqualTo(ids(10, 12));
  }

  @Test
  void aLockReadsAndHidesOnlyWhatCameBeforeItsRequest() {
    long arrival = announce();
    world.push(H, ids(3, 5));
    long lock = lockAfter(arrival);
    world.restart();
    assertThat(world.input(lock, THE_HOUR)).isEqualTo(ids(0, 3));

    finish(lock);

    assertThat(world.rows()).containsExactly(3L, 4L, 10L, 11L);
    assertThat(world.table().arrivals()).isEmpty();
  }

  @Test
  void locksOfDifferentHoursDoNotRefuseEachOther() {
    world.done(new Command.CancelJob(job));
    List<Interval> hours = IntStream.range(0, 3).mapToObj(i -> World.hours(i, i + 1)).toList();
    List<Long> arrivals = hours.stream().map(each -> announce(each, false)).toList();
    for (int i = 0; i < 3; i++) {
      world.push(hours.get(i).start(), ids(20 + i, 21 + i));
    }
    for (int i = 0; i < 3; i++) {
      world.done(lockOf(hours.get(i), arrivals.get(i)));
    }

    world.follower.locks().forEach(lock -> world.commit(lock.id()));

    assertThat(world.rows()).isEqualTo(ids(20, 23));
  }

  @Test
  void aLockThatItsClientNeverLearnedOfLeavesItsCutToTheRetry() {
    world.done(new Command.CancelJob(job));
    long arrival = announceRetried();
    world.push(H, ids(3, 4));
    Command.LockReplace lost = lockOf(THE_HOUR, arrival);
    world.done(lost);
    world.done(new Command.AbandonLock(lost.request()));

    finish(lockAfter(announceRetried()));

    assertThat(world.rows()).containsExactly(3L, 10L, 11L);
  }

  @Test
  void aBacklogIsHiddenThoughItIsCommittedAfterALaterPush() {
    FakeWriter writer = stream();
    long arrival = announceAt(2);
    world.push(H, ids(3, 4));
    writer.read(H, 2);
    writer.commit();
    long lock = lockAfter(arrival);

    finish(lock);

    assertThat(world.rows()).containsExactly(3L, 10L, 11L);
    assertThat(world.catalog.image().positionsAt(lock).streams())
        .containsEntry(World.STREAM, Map.of(0, 2L));
  }

  @Test
  void whileItFillsNothingElseCutsItsHours() {
    stream();
    long arrival = announceAt(2);
    long compaction = submit(THE_HOUR, JobSpec.Kind.COMPACT, JobSpec.Mode.COMMIT, 0);

    world.refuses(world.lockOf(THE_HOUR, null), Reason.NOT_READY);
    world.refuses(world.lockOf(THE_HOUR, arrival), Reason.NOT_READY);
    world.refuses(
        new Command.BeginRollup(world.request(), TABLE, world.worker, THE_HOUR, 0),
        Reason.CONFLICT);
    assertThat(world.follower.claimable(world.follower.job(compaction))).isFalse();
    world.lock(World.hours(1, 2));

    world.pass(Duration.ofMillis(BackfillRules.HOLD_MILLIS));
    world.done(new Command.AbortReplace(claim(compaction), "enough", false));
    assertThat(world.refuses(lockOf(THE_HOUR, arrival), Reason.CONFLICT)).contains("Another job");
  }

  @Test
  void anExportFromWhileItFilledCannotBePutBack() {
    FakeWriter writer = stream();
    long arrival = announceAt(2);
    long exportedAt = world.follower.commit();
    writer.read(H, 2);
    writer.commit();
    world.done(new Command.WithdrawBackfill(TABLE, arrival, 0));

    world.refuses(world.lockOf(THE_HOUR, exportedAt), Reason.CONFLICT);
  }

  @Test
  void aResetEndsItAndItsRetries() {
    stream();
    long arrival = announceRetried();
    world.done(new Command.ResetStream(world.request(), TABLE, World.STREAM, Map.of(0, 5L)));

    assertThat(announceRetried()).isEqualTo(arrival);
    assertThat(world.refuses(lockOf(THE_HOUR, arrival), Reason.CONFLICT)).contains("or reset");
  }

  @Test
  void aRetryDoesNotCutWhereKafkaEndsLongAfterTheFirstTry() {
    FakeWriter writer = stream();
    long arrival = announceRetried();
    world.pass(Duration.ofSeconds(2));

    world.done(new Command.NoteEnds(TABLE, announceRetried(), World.TOPIC_ID, Map.of(0, 2L)));
    writer.read(H, 2);
    writer.commit();

    assertThat(world.refuses(lockOf(THE_HOUR, arrival), Reason.CONFLICT)).contains("Kafka");
  }

  @Test
  void retriesKeepItFromLapsing() {
    stream();
    long arrival = announceRetried();
    world.push(H, ids(3, 4));
    for (int i = 0; i < 3; i++) {
      world.pass(Duration.ofMinutes(1));
      assertThat(announceRetried()).isEqualTo(arrival);
    }

    finish(lockAfter(arrival));

    assertThat(world.rows()).containsExactly(3L, 10L, 11L);
  }

  @Test
  void oneThatWaitsForNoStreamEndsAtWhatQueriesHaveShown() {
    FakeWriter writer = stream();
    writer.read(H, 2);
    long waiting = announceAt(900);

    long arrival = announce(THE_HOUR, true);

    assertThat(world.table().arrivalIndex().find(arrival).endOf(World.TOPIC_ID, 0)).isEqualTo(2);
    assertThat(world.table().arrivalIndex().has(waiting)).isFalse();
  }

  @Test
  void aTaskThatDoesNotHearOfTheEndsIsReplaced() {
    FakeWriter deaf = stream();
    announceAt(2);

    world.pass(Duration.ofSeconds(5));

    world.refuses(deaf.prepare(), Reason.FENCED);
  }

  @Test
  void whatIsRejectedWhileItFillsIsNotReplayedIntoItsHours() {
    FakeWriter writer = stream();
    long arrival = announceAt(2);
    long rejectedAt = writer.commit();
    assertThat(refills()).anyMatch(refill -> refill.mayHold(H, rejectedAt));

    lockAfter(arrival);

    assertThat(refills()).anyMatch(refill -> refill.mayHold(H, rejectedAt));
    assertThat(refills()).noneMatch(refill -> refill.mayHold(H, world.follower.commit() + 1));
  }

  @Test
  void aSealIsRefusedIfACutHasBegunSinceItsProbe() {
    makeTheTableUnique();
    world.push(H, ids(0, 2));
    Command.Seal early = sealOfAll();
    announce(THE_HOUR, false);

    world.refuses(early, Reason.CONFLICT);
    world.done(sealOfAll());
  }

  @Test
  void oneSealGivesAStreamsEarlyRowsTheCutAndAPushItsOwnCommit() {
    FakeWriter writer = streamOfAUniqueTable();
    world.push(H, ids(0, 2));
    long arrival = announceAt(2);
    writer.read(H, 2);
    writer.commit();
    world.done(sealOfAll());

    assertThat(world.input(lockAfter(arrival), THE_HOUR)).containsExactly(100L, 101L);
  }

  @Test
  void aCarryWaitsWhileItFillsAndThenGoesOn() {
    FakeWriter writer = streamOfAUniqueTable();
    long lock = claim(submit(THE_HOUR, JobSpec.Kind.REPLACE, JobSpec.Mode.COMMIT, 0));
    world.stage(lock, 0, H, ids(10, 12));
    world.done(new Command.AdvanceCarry(lock, 0, false, 0));
    long arrival = announceAt(2);
    var round = new Command.AdvanceCarry(lock, 1, false, 0);
    world.refuses(round, Reason.NOT_READY);

    writer.read(H, 2);
    writer.commit();
    world.done(sealOfAll());
    submit(THE_HOUR, JobSpec.Kind.BACKFILL, JobSpec.Mode.COMMIT, arrival);

    world.done(round);
  }

  private FakeWriter streamOfAUniqueTable() {
    makeTheTableUnique();
    return stream();
  }

  private void makeTheTableUnique() {
    TableSchema plain = World.SCHEMA;
    var schema =
        new TableSchema(
            plain.time(), plain.columns(), Granularity.HOUR, List.of("id"), List.of(), null);
    world.done(new Command.DropTable(world.request(), TABLE));
    world.done(new Command.PutTable(world.request(), TABLE, schema.uniqueBy(List.of("id"))));
  }

  private Command.Seal sealOfAll() {
    long now = world.follower.commit();
    List<Long> repeated = Collections.nCopies(world.table().inbox().appends().size(), 0L);
    return new Command.Seal(world.request(), TABLE, now, now, repeated, List.of());
  }

  private List<Refill> refills() {
    return world.catalog.image().progress(TABLE, World.STREAM).refills();
  }

  /** Starts over, with a stream of one partition. */
  private FakeWriter stream() {
    world.done(new Command.CancelJob(job));
    world.join("writer", Node.WRITER);
    world.startStream(1);
    return new FakeWriter(world, 0);
  }

  private long announce(Interval hours, boolean ignoresStreams) {
    return world.done(
        new Command.AnnounceBackfill(world.request(), TABLE, hours, 0, ignoresStreams));
  }

  private long announceAt(long end) {
    long arrival = announce(THE_HOUR, false);
    world.done(new Command.NoteEnds(TABLE, arrival, World.TOPIC_ID, Map.of(0, end)));
    return arrival;
  }
}
