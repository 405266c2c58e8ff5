package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.ids;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.cluster.streams.StreamProblems;
import io.varve.known.KnownBug;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.Archives;
import io.varve.timeline.Completeness;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.Inbox;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.Receipt;
import io.varve.timeline.RejectFile;
import io.varve.timeline.Rollups;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.StreamProgress;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import io.varve.timeline.command.RequestKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the simulation leaves out for unique tables: drops, restores, lost files and retention. */
final class InboxRulesTest {
  private final World world = new World();

  @BeforeEach
  void makeTheTableUnique() {
    world.done(new Command.DropTable(world.request(), TABLE));
    define(null, Duration.ofMinutes(5));
  }

  @Test
  void anArchivedDayTakesNoRowsThatWereReadBeforeAndTheirTaskGivesWay() {
    TableSchema schema = fillADayThatIsDueForItsArchive();
    startStream(1);
    long task = world.taskOf(0).id();
    FakeWriter writer = new FakeWriter(world, 0);
    writer.read(H, 3);
    rollUpTheDay(new Archives(schema).shapes().getFirst(), 5);
    world.submit(new Command.Tick());
    assertThat(world.table().rollups().archivesIn(Interval.ALL)).hasSize(1);

    world.refuses(world.pushOf("p", 1, H, ids(0, 1)), Reason.EXPIRED);
    world.refuses(writer.prepare(), Reason.EXPIRED);
    world.submit(new Command.Tick());
    assertThat(world.taskOf(0).id()).isGreaterThan(task);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyASnapshotFromBeforeAnUndoneDropKeepsItsArchive(boolean before) {
    rollUpTheDay(new Archives(fillADayThatIsDueForItsArchive()).shapes().getFirst(), 5);
    world.submit(new Command.Tick());
    String file =
        world.table().rollups().built().getFirst().files().findFirst().orElseThrow().file().key();
    Command snapshot = new Command.PutSnapshot(world.request(), "s", null, null, null);
    if (before) {
      world.done(snapshot);
    }
    long drop = world.done(new Command.DropTable(world.request(), TABLE));
    world.done(snapshot);
    world.done(new Command.Undo(world.request(), TABLE, drop, "admin", true));
    world.collectAfterGrace();
    assertThat(world.objects).contains(file);

    world.done(new Command.DropArchives(world.request(), TABLE, Granularity.DAY.bucketOf(H)));
    world.collectAfterGrace();

    assertThat(world.objects.contains(file)).isEqualTo(before);
  }

  private TableSchema fillADayThatIsDueForItsArchive() {
    push("p", 0, ids(0, 5));
    long now = world.follower.commit();
    var rows = new Command.Sifted(H, List.of(world.upload(H, ids(0, 5))), List.of());
    world.done(new Command.Seal(world.request(), TABLE, now, now, List.of(0L), List.of(rows)));
    world.wall += 3 * Rollups.DAY;
    Projection counts =
        new Projection(Granularity.DAY, List.of(), List.of()).keptFor(Duration.ofDays(9));
    TableSchema old = world.table().schema();
    var schema =
        new TableSchema(
            old.time(),
            old.columns(),
            Granularity.HOUR,
            old.clusterBy(),
            List.of(counts),
            Duration.ofDays(1));
    world.done(new Command.PutTable(world.request(), TABLE, schema.uniqueBy(old.unique())));
    return schema;
  }

  private void rollUpTheDay(StoredRollup.Shape shape, long rows) {
    Interval day = Granularity.DAY.bucketOf(H);
    long cut =
        world.done(
            new Command.BeginRollup(world.request(), TABLE, world.worker, day, 0, null, true));
    var summary = new SegmentSummary(1, 0, 0, -1, 1, 0, new long[] {1, 1}, new long[] {0, rows});
    var layer = new StoredRollup.Layer(shape, List.of(new StoredSegment(newFile(), summary)));
    world.done(new Command.StageRollup(world.request(), cut, List.of(layer)));
    world.done(new Command.CommitRollup(world.request(), TABLE, cut, List.of(shape)));
  }

  @Test
  void aDropKeepsTheInboxForAsLongAsItCanBeUndone() {
    Receipt.Request batch = push("p", 0, ids(0, 5));
    long drop = world.done(new Command.DropTable(world.request(), TABLE));
    assertThatThrownBy(() -> receipt(batch)).hasMessageContaining("dropped");
    world.restart();
    world.collectAfterGrace();
    assertThat(NeededFile.in(world.catalog.image())).hasSize(1);

    world.done(new Command.Undo(world.request(), TABLE, drop, "admin", true));
    world.done(sealOfAll());
    assertThat(world.rows()).isEqualTo(ids(0, 5));

    push("p", 1, ids(5, 9));
    world.done(new Command.DropTable(world.request(), TABLE));
    world.pass(Duration.ofMinutes(5));
    world.collectAfterGrace();
    assertThat(world.objects).isEmpty();
  }

  @Test
  void aDropThatCannotBeUndoneFreesTheInbox() {
    define(null, Duration.ZERO);
    push("p", 0, ids(0, 5));
    world.done(new Command.DropTable(world.request(), TABLE));
    world.collectAfterGrace();
    assertThat(world.objects).isEmpty();
  }

  @Test
  void aRestoreKeepsTheInboxAndVoidsProbesAndWaits() {
    Receipt.Request batch = push("p", 0, ids(0, 5));
    Command.Seal early = sealOfAll();
    world.catalog =
        new Catalog(World.image(World.bytes(world.catalog.image())).restored(0, List.of()));
    world.follower = world.catalog.timeline();

    assertThatThrownBy(() -> receipt(batch)).hasMessageContaining("restored");
    world.refuses(early, Reason.CONFLICT);
    world.done(sealOfAll());
    assertThat(world.rows()).isEqualTo(ids(0, 5));
  }

  @Test
  void retentionVoidsAProbe() {
    push("p", 0, ids(0, 5));
    world.done(sealOfAll());
    world.push(H - 2 * World.HOUR, ids(5, 6));
    world.done(sealOfAll());
    world.push(H - 2 * World.HOUR, ids(6, 7));
    Command.Seal early = sealOfAll();
    define(Duration.ofHours(1), Duration.ZERO);
    world.pass(Duration.ofSeconds(1));
    world.refuses(early, Reason.CONFLICT);
  }

  @Test
  void aLostBatchIsNeverAcknowledgedAndCanBeSentAgain() {
    push("p", 0, ids(0, 2));
    world.done(sealOfAll());
    Receipt.Request lost = push("p", 1, ids(2, 4));
    Receipt.Request other = push("q", 0, ids(4, 6));
    world.done(
        new Command.DiscardAppend(TABLE, world.table().inbox().appends().getFirst().firstOrigin()));
    assertThatThrownBy(() -> receipt(lost)).hasMessageContaining("send it again");
    assertThat(receipt(other)).isEqualTo(Receipt.WAITING);

    Receipt.Request again = push("p", 1, ids(2, 4));
    assertThat(receipt(again)).isEqualTo(Receipt.WAITING);
    long seal = world.done(sealOfAll());
    assertThat(receipt(again)).isEqualTo(new Receipt(seal, 0));
    assertThat(world.rows()).isEqualTo(ids(0, 6));
  }

  @Test
  void aStreamReadsLostRowsAgain() {
    world.join("writer", Node.WRITER);
    world.startStream(1);
    FakeWriter writer = new FakeWriter(world, 0);
    for (int commit = 0; commit < 3; commit++) {
      writer.read(H, 10);
      writer.commit();
      if (commit == 0) {
        world.done(sealOfAll());
      }
    }
    assertThat(world.offsets()).containsEntry(0, 10L);

    world.done(
        new Command.DiscardAppend(TABLE, world.table().inbox().appends().getFirst().firstOrigin()));
    assertThat(world.table().inbox().appends()).isEmpty();
    assertThat(new FakeWriter(world, 0).readOffset()).isEqualTo(10);
    world.refuses(writer.prepare(), Reason.FENCED);
  }

  @Test
  void onlySealedEventsMakeASnapshotComplete() {
    startStream(1);
    var complete = new Completeness(H, List.of());
    Supplier<Command> put =
        () -> new Command.PutSnapshot(world.request(), "dec", null, null, complete);
    for (boolean lost : List.of(true, false)) {
      FakeWriter writer = new FakeWriter(world, 0);
      writer.read(H, 10);
      writer.send(writer.prepare().withLatest(Map.of(0, H + World.HOUR)));
      assertThat(world.refuses(put.get(), Reason.CONFLICT)).contains("kafka/0 has given no event");
      if (lost) {
        loseTheFirstAppend();
        world.refuses(put.get(), Reason.CONFLICT);
      }
    }
    world.done(sealOfAll());

    assertThat(progress().latestEvents()).as("no later than its commit").isEqualTo(Map.of(0, H));
    world.done(put.get());
  }

  @Test
  void aSealMustAccountForEveryRow() {
    push("p", 0, ids(0, 5));
    long now = world.follower.commit();
    var rows = new Command.Sifted(H, List.of(world.upload(H, ids(0, 3))), List.of());
    world.refuses(
        new Command.Seal(world.request(), TABLE, now, now, List.of(1L), List.of(rows)),
        Reason.MISMATCH);
  }

  @Test
  void aLateCopyOfACommitDoesNotEndTheNextRound() {
    long outside = world.lock(World.THE_HOUR);
    world.stage(outside, 0, H, ids(0, 5));
    world.refuses(new Command.CommitReplace(outside, 1), Reason.NOT_READY);
    long lock = claim(world.follower.commit());
    world.done(new Command.AdvanceCarry(lock, 0, false, 0));
    world.done(new Command.AdvanceCarry(lock, 1, false, 0));
    push("p", 0, ids(4, 6));
    world.done(sealOfAll());
    var commit = new Command.CommitReplace(lock, 0, null, 1);
    world.refuses(commit, Reason.NOT_READY);

    world.done(new Command.AdvanceCarry(lock, 2, false, 3_000));
    world.refuses(commit, Reason.CONFLICT);

    push("p", 1, ids(6, 7));
    world.refuses(sealOfAll(), Reason.CONFLICT);
    world.pass(Duration.ofSeconds(3));
    world.done(sealOfAll());
  }

  @Test
  void anUndoKeepsItsCutBetweenAttempts() {
    long outside = world.lock(World.THE_HOUR);
    world.stage(outside, 0, H, ids(0, 5));
    world.refuses(new Command.CommitReplace(outside, 1), Reason.NOT_READY);
    long lock = claim(world.follower.commit());
    world.done(new Command.AdvanceCarry(lock, 0, false, 0));
    world.done(new Command.AdvanceCarry(lock, 1, false, 0));
    world.submit(new Command.CommitReplace(lock, 0, null, 1));
    long replaced = world.follower.commit();

    long undo = world.done(new Command.Undo(world.request(), TABLE, replaced, "admin", true));
    long first = claim(undo);
    world.done(new Command.AbortReplace(first, "its worker stops", true));
    world.pass(Duration.ofSeconds(10));
    assertThat(claim(undo)).isGreaterThan(first);
    assertThat(world.follower.jobs())
        .filteredOn(job -> job.id() == undo)
        .extracting(Job::shownLock)
        .containsExactly(first);
  }

  @Test
  void aRecordThatIsReadAgainIsRejectedOnce() {
    world.join("writer", Node.WRITER);
    world.startStream(1);
    commitRowsAndABadRecord();
    world.done(
        new Command.DiscardAppend(TABLE, world.table().inbox().appends().getFirst().firstOrigin()));
    commitRowsAndABadRecord();
    assertThat(progress().rejected()).isZero();
    assertThat(progress().rejectedFiles()).isEmpty();
    world.done(sealOfAll());

    assertThat(progress().rejectedFiles()).hasSize(1);
    assertThat(progress().filtered()).isEqualTo(2);
    assertThat(progress().rejected()).as("the count of rejected records").isEqualTo(1);
  }

  @Test
  void aCommitWithoutRowsFallsWithTheAppendBeforeIt() {
    startStream(2);
    commitRowsAndABadRecord();
    commitWithABadRecord(new FakeWriter(world, 1));
    assertThat(world.offsets()).isEqualTo(Map.of(0, 0L, 1, 0L));

    loseTheFirstAppend();
    commitWithABadRecord(new FakeWriter(world, 1));

    assertThat(world.offsets()).isEqualTo(Map.of(0, 0L, 1, 3L));
    assertThat(progress().rejected()).isEqualTo(1);
    assertThat(progress().rejectedFiles()).hasSize(1);
  }

  @Test
  void aStreamGoesBackToItsWholePositionAndOwesNoLiveRows() {
    startStream(1);
    var ranges = List.of(new Command.OffsetRange(0, 1_000, 7));
    world.submit(new Command.StartTask(world.taskOf(0).id(), World.TOPIC_ID, ranges));
    commitRowsAndABadRecord();

    loseTheFirstAppend();

    var start = new Command.StartTask(world.taskOf(0).id(), World.TOPIC_ID, World.ranges(1));
    assertThat(world.submit(start).expect(Outcome.TaskStarted.class).positions())
        .containsEntry(0, new LogPosition(0, 7));
    assertThat(world.taskOf(0).inherits()).isFalse();
  }

  @Test
  void aStreamThatIsCreatedAgainCountsFromZero() {
    startStream(1);
    commitRowsAndABadRecord();
    world.done(sealOfAll());
    commitRowsAndABadRecord();
    world.done(new Command.DeleteStream(world.request(), TABLE, World.STREAM));
    world.startStream(1);

    assertThat(progress().rejected()).isZero();
    loseTheFirstAppend();
    assertThat(progress().rejected()).isZero();
    assertThat(progress().rejectedFiles()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "5, 5", "20, 13", "500, 13"})
  void aResetOutranksUnsealedRows(long offset, long sealedBelow) {
    resetBesideUnsealedRows(offset);

    assertThat(world.offsets()).containsEntry(0, sealedBelow);
    assertThat(positionOfALock()).containsEntry(0, sealedBelow);
    assertThat(world.catalog.image().positions(TABLE).streams())
        .containsEntry(World.STREAM, Map.of(0, sealedBelow));
    long job = claim(submit(JobSpec.Kind.REPLACE, World.hours(1, 2)));
    assertThat(requireNonNull(world.catalog.image().positionsAt(job)).streams())
        .containsEntry(World.STREAM, Map.of(0, sealedBelow));
    commitWithABadRecord(new FakeWriter(world, 0));
    commitRowsAndABadRecord();

    loseTheFirstAppend();
    assertThat(world.offsets()).containsEntry(0, offset);
    assertThat(new FakeWriter(world, 0).readOffset()).isEqualTo(offset);
  }

  @ParameterizedTest
  @ValueSource(longs = {500, Command.ResetStream.EARLIEST, Command.ResetStream.LATEST})
  void aResetKeepsUnsealedRowsThatKafkaMayHaveNoMore(long offset) {
    resetBesideUnsealedRows(offset);

    assertThat(positionOfALock()).containsEntry(0, 13L);
    world.done(sealOfAll());
    assertThat(world.rows()).hasSize(20);
    assertThat(world.offsets()).containsEntry(0, offset);
  }

  /** Offsets 0 to 12 are sealed, and 13 to 25 wait. */
  private void resetBesideUnsealedRows(long offset) {
    startStream(1);
    commitRowsAndABadRecord();
    world.done(sealOfAll());
    commitRowsAndABadRecord();
    world.done(new Command.ResetStream(world.request(), TABLE, World.STREAM, Map.of(0, offset)));
  }

  private @Nullable Map<Integer, Long> positionOfALock() {
    long lock = world.lock(World.THE_HOUR);
    return requireNonNull(world.catalog.image().positionsAt(lock)).streams().get(World.STREAM);
  }

  @Test
  void replayedRecordsAreKeptUntilTheirRowsAreSealed() {
    List<RejectFile> rejected = rejectTwoRecords();
    world.done(replayOf(rejected));
    world.refuses(replayOf(rejected), Reason.NOT_READY);
    world.restart();

    loseTheFirstAppend();
    assertThat(progress().rejectedFiles()).isEqualTo(rejected);

    Command.RewriteRejects again = replayOf(rejected);
    world.done(again);
    assertOnlyNeededFilesStay();
    world.done(sealOfAll());
    assertThat(world.rows()).contains(0L);
    assertThat(progress().rejectedFiles()).map(RejectFile::file).containsExactly(again.output());
    assertOnlyNeededFilesStay();
  }

  @Test
  void recordsThatAreDiscardedDuringTheirReplayMakeNoRows() {
    world.done(replayOf(rejectTwoRecords()));

    long first = progress().rejectedFiles().getFirst().commit();
    world.done(new Command.DiscardRejects(world.request(), TABLE, World.STREAM, first));

    assertThat(world.table().inbox().appends()).isEmpty();
    assertThat(progress().rejectedFiles()).hasSize(1);
    assertOnlyNeededFilesStay();
  }

  @Test
  void aProducersLatestHundredBatchesAreStillKnownAfterALoss() {
    for (int seq = 0; seq < 110; seq++) {
      push("p", seq, ids(seq, seq + 1));
      if (seq == 104) {
        world.done(sealOfAll());
      }
    }

    loseTheFirstAppend();

    for (int seq = 5; seq < 105; seq++) {
      Outcome repeat = world.single(world.pushOf("p", seq, H, ids(seq, seq + 1)));
      assertThat(repeat.expect(Outcome.Pushed.class).duplicate()).isTrue();
    }
  }

  @Test
  void aBatchWithoutRowsFallsWithAnEarlierOne() {
    Receipt.Request first = push("p", 0, ids(0, 2));
    var empty = new Command.Batch("p", 1, 0, List.of());
    world.submit(new Command.Push(world.request(), TABLE, first.tableId(), List.of(empty)));
    long ticket = Receipt.ticketOf(TABLE, "p", 1, 0);
    var request =
        new Receipt.Request(
            TABLE, first.tableId(), first.readAt(), world.follower.commit(), ticket);

    assertThat(receipt(request)).isEqualTo(Receipt.WAITING);
    loseTheFirstAppend();
    assertThatThrownBy(() -> receipt(request)).hasMessageContaining("send it again");
  }

  /** A call that fails as unavailable is taken for a lost leader, and ends as {@code NO_QUORUM}. */
  @Test
  void theLossOfABatchIsAnAnswerAndNoFailureOfTheCall() {
    Receipt.Request lost = push("p", 0, ids(0, 2));
    loseTheFirstAppend();

    assertThat(World.overTheWire(world.catalog.image().receipt(lost), Receipt.class))
        .asString()
        .contains("send it again");
  }

  @Test
  void aSealIgnoresLoadsAndRetentionInOtherBuckets() {
    world.push(H - 2 * World.HOUR, ids(10, 15));
    world.done(sealOfAll());
    push("p", 0, ids(0, 5));
    Command.Seal seal = sealOfAll();

    long load = claim(submit(JobSpec.Kind.LOAD, Interval.NONE));
    world.stage(load, 0, H + World.HOUR, ids(5, 7));
    world.done(new Command.AdvanceCarry(load, 0, false, 0));
    world.done(new Command.AdvanceCarry(load, 1, false, 0));
    world.done(new Command.CommitReplace(load, 1, null, 1));
    define(Duration.ofHours(1), Duration.ZERO);
    world.pass(Duration.ofSeconds(1));

    world.done(seal);
    assertThat(world.rows()).isEqualTo(ids(0, 7));
  }

  @Test
  void aSealIgnoresJobsOnOtherBuckets() {
    world.push(H - World.HOUR, ids(10, 15));
    world.done(sealOfAll());
    push("p", 0, ids(0, 5));
    Command.Seal seal = sealOfAll();

    commitNoRows(claim(submit(JobSpec.Kind.REPLACE, World.hours(-1, 0))));

    world.done(seal);
    assertThat(world.rows()).isEqualTo(ids(0, 5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSealThatWasOvertakenGoesBeforeNewJobsUnlessItFails(boolean succeeds) {
    world.push(H, ids(10, 15));
    world.done(sealOfAll());
    long append = push("p", 0, ids(0, 5)).pushedAt();
    Command.Seal seal = sealOfAll();
    commitNoRows(claim(submit(JobSpec.Kind.REPLACE, World.THE_HOUR)));
    world.refuses(seal, Reason.CONFLICT);

    long next = submit(JobSpec.Kind.UPDATE, World.THE_HOUR);
    world.refuses(new Command.ClaimJob(world.request(), next, world.worker), Reason.CONFLICT);
    claim(submit(JobSpec.Kind.UPDATE, World.hours(1, 2)));

    world.done(succeeds ? sealOfAll() : new Command.ReportSeal(TABLE, append, "No store runs"));
    claim(next);
  }

  @Test
  void aLoadThatStartsAgainGoesBeforeNewJobsAndAfterRunningOnes() {
    world.push(H, ids(10, 15));
    world.done(sealOfAll());
    long load = submit(JobSpec.Kind.LOAD, Interval.NONE);
    world.done(new Command.AbortReplace(claim(load), "its bucket was replaced", true));
    long running = claim(submit(JobSpec.Kind.REPLACE, World.THE_HOUR));
    long next = submit(JobSpec.Kind.UPDATE, World.THE_HOUR);
    long lock = claim(load);
    world.stage(lock, 0, H, ids(0, 5));
    world.done(new Command.AdvanceCarry(lock, 0, false, 0));

    commitNoRows(running);
    world.refuses(new Command.ClaimJob(world.request(), next, world.worker), Reason.CONFLICT);
    world.done(new Command.AdvanceCarry(lock, 1, false, 0));
    world.done(new Command.CommitReplace(lock, 1, null, 1));

    assertThat(world.rows()).isEqualTo(ids(0, 5));
    claim(next);
  }

  @Test
  void aRouterGivesNoOffsetWhoseRowsItLacks() {
    startStream(1);
    List<Timeline> served = new ArrayList<>(List.of(world.follower));
    world.observer = (_, applied) -> served.add(applied.timeline());
    FakeWriter writer = new FakeWriter(world, 0);
    for (int commit = 0; commit < 3; commit++) {
      writer.read(H, 10);
      writer.commit();
      world.done(sealOfAll());
    }

    for (Timeline timeline : served) {
      assertThat(progress().servedBy(timeline, world.table(), world.stream()).committed())
          .containsEntry(0, (long) world.rows(timeline, Interval.ALL, false).size());
    }
  }

  @Test
  void undoingADropBringsBackNoSpareThatNoUndoNeeds() {
    world.push(H, ids(0, 1));
    world.done(sealOfAll());
    long lock = claim(submit(JobSpec.Kind.REPLACE, World.THE_HOUR));
    world.stage(lock, 0, H, ids(0, 1));
    world.done(new Command.AdvanceCarry(lock, 0, false, 0));
    world.done(new Command.AdvanceCarry(lock, 1, false, 0));
    world.done(new Command.CommitReplace(lock, 1, null, 1));
    long now = world.push(H, ids(0, 1));
    var repeat = new Command.Sifted(H, List.of(), List.of(world.upload(H, ids(0, 1))));
    world.done(new Command.Seal(world.request(), TABLE, now, now, List.of(1L), List.of(repeat)));
    assertThat(world.table().inbox().spares()).hasSize(1);
    world.pass(Duration.ofMinutes(3));
    long drop = world.done(new Command.DropTable(world.request(), TABLE));
    world.pass(Duration.ofMinutes(3));

    world.done(new Command.Undo(world.request(), TABLE, drop, "admin", true));

    assertThat(world.table().inbox().spares()).isEmpty();
  }

  /** N4393. */
  @Test
  void aCutThatIsGoneGetsNoSuccessorOnceAnEventHasComeAgain() {
    world.push(H, ids(0, 1));
    world.done(sealOfAll());
    Supplier<Command> announcement =
        () ->
            new Command.AnnounceBackfill(world.request(), TABLE, World.THE_HOUR, 2, false)
                .asTryOf(new RequestKey(RequestKey.Kind.LOCK, 1, 2));
    world.done(new Command.WithdrawBackfill(TABLE, world.done(announcement.get()), 2));
    long now = world.push(H, ids(0, 1));
    var repeat = new Command.Sifted(H, List.of(), List.of());
    world.done(new Command.Seal(world.request(), TABLE, now, now, List.of(1L), List.of(repeat)));

    assertThat(world.submit(announcement.get())).asString().contains("start anew");
  }

  @Test
  void aTableWhoseRowsAreNotSealedSaysSo() {
    world.pass(Duration.ofMinutes(1));
    push("p", 0, ids(0, 5));
    world.pass(Duration.ofSeconds(15));
    assertThat(StreamProblems.of(world.follower)).isEmpty();

    push("p", 1, ids(5, 9));
    world.pass(Duration.ofSeconds(10));
    assertThat(StreamProblems.of(world.follower))
        .singleElement()
        .asString()
        .contains("has stalled");

    world.done(sealOfAll());
    world.pass(Duration.ofMinutes(1));
    assertThat(StreamProblems.of(world.follower)).isEmpty();
  }

  @Test
  void aBatchThatIsTooLargeToSealIsRefusedAndOthersGoOn() {
    Receipt.Request large = push("p", 0, ids(0, 5));
    push("q", 0, ids(5, 6));

    world.done(
        new Command.DiscardAppend(
            TABLE, world.table().inbox().appends().getFirst().firstOrigin(), true, null));
    world.done(sealOfAll());

    assertThatThrownBy(() -> receipt(large)).hasMessageContaining("split it by time");
    assertThat(world.rows()).isEqualTo(ids(5, 6));
  }

  @Test
  void rowsThatAreSetAsideOutlastADropAndKeepTheirRejectedRecords() {
    startStream(1);
    commitRowsAndABadRecord();
    world.done(sealThatClosesTheHour());
    assertThat(world.offsets()).containsEntry(0, 0L);
    world.pass(Duration.ofDays(8));
    assertThat(world.table().inbox().problem()).isNull();
    assertOnlyNeededFilesStay();
    assertThat(NeededFile.in(world.catalog.image())).hasSize(2);

    long drop = world.done(new Command.DropTable(world.request(), TABLE));
    world.restart();
    world.done(new Command.Undo(world.request(), TABLE, drop, "admin", true));
    world.done(sealThatOpensTheHour());
    assertThat(world.rows()).hasSize(10);
    assertThat(world.offsets()).containsEntry(0, 13L);
    assertOnlyNeededFilesStay();
  }

  @Test
  void noSealPassesOrMissesRowsThatAreSetAside() {
    startStream(1);
    commitRowsAndABadRecord();
    world.done(sealThatClosesTheHour());
    Command.Seal early = sealThatOpensTheHour();
    commitRowsAndABadRecord();
    long now = world.follower.commit();
    world.refuses(
        new Command.Seal(world.request(), TABLE, now, now, List.of(0L), List.of()),
        Reason.CONFLICT);
    world.done(sealThatClosesTheHour());

    world.refuses(early, Reason.CONFLICT);
    world.done(sealThatOpensTheHour());
    assertThat(world.rows()).hasSize(20);
  }

  @Test
  void lostRowsThatWereSetAsideAreGivenUpOnlyOnceEachPartitionIsReset() {
    startStream(2);
    for (int partition = 0; partition < 2; partition++) {
      FakeWriter writer = new FakeWriter(world, partition);
      writer.read(H, 10);
      writer.commit();
      world.done(sealThatClosesTheHour());
    }

    loseTheFirstAppend();
    world.restart();
    assertThat(new FakeWriter(world, 0).readOffset()).isEqualTo(10);
    world.done(new Command.ResetStream(world.request(), TABLE, World.STREAM, Map.of(1, 0L)));
    assertThat(world.table().inbox().entries()).hasSize(2);
    world.done(new Command.ResetStream(world.request(), TABLE, World.STREAM, Map.of(0, 0L)));

    world.done(sealThatOpensTheHour());
    assertThat(world.rows()).hasSize(10);
    assertThat(world.offsets()).isEqualTo(Map.of(0, 0L, 1, 0L));
    assertOnlyNeededFilesStay();
  }

  /** A seal reads only the first part, so it reports the next loss only after the reset. */
  @Test
  void oneResetMakesUpForEveryPartThatWasLostBeforeIt() {
    startStream(1);
    for (int part = 0; part < 2; part++) {
      commitRowsAndABadRecord();
      world.done(sealInto(0));
    }
    assertThat(world.table().inbox().asides()).hasSize(2);
    long second = world.table().inbox().asides().getLast().firstOrigin();

    loseTheFirstAppend();
    world.done(new Command.ResetStream(world.request(), TABLE, World.STREAM, Map.of(0, 0L)));
    world.submit(new Command.DiscardAppend(TABLE, second));

    assertThat(world.table().inbox().asides())
        .filteredOn(part -> part.mark().loss() != null)
        .as("parts that wait for another reset")
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"skips them", "is overtaken", "finds them expired"})
  void butNotOneThatReadsThemNoMore(String reset) {
    startStream(1);
    for (int part = 0; part < 2; part++) {
      commitRowsAndABadRecord();
      world.done(sealInto(0));
    }
    long second = world.table().inbox().asides().getLast().firstOrigin();
    resetTo(reset.equals("skips them") ? 1 : 0);
    if (reset.equals("is overtaken")) {
      resetTo(Command.ResetStream.LATEST);
    } else if (reset.equals("finds them expired")) {
      world.done(new Command.StopPartition(world.taskOf(0).id(), 0, "They have expired.", 0L));
    }
    world.done(new Command.DiscardAppend(TABLE, second));

    assertThat(world.table().inbox().asides().getLast().mark().loss()).isNotNull();
  }

  @Test
  @KnownBug(id = "N1882", failsWith = "the lost part, whose records Kafka no longer has")
  void aLostPartIsKeptIfItsOffsetsTurnOutToHaveExpired() {
    startStream(1);
    for (int part = 0; part < 2; part++) {
      commitRowsAndABadRecord();
      world.done(sealInto(0));
    }
    long second = world.table().inbox().asides().getLast().firstOrigin();
    loseTheFirstAppend();
    resetTo(0);
    world.done(new Command.DiscardAppend(TABLE, second));
    world.done(new Command.StopPartition(world.taskOf(0).id(), 0, "They have expired.", 0L));

    assertThat(world.table().inbox().asides())
        .flatMap(Inbox.Append::entries)
        .map(Entry::origin)
        .as("the lost part, whose records Kafka no longer has")
        .contains(second);
  }

  @Test
  void routersHearWhenATakeBackRaisesTheSealedOffset() {
    resetBesideUnsealedRows(0);
    commitRowsAndABadRecord();
    resetTo(500);
    long last = world.table().inbox().appends().getLast().firstOrigin();
    world.done(new Command.DiscardAppend(TABLE, last));

    assertThat(world.table().inbox().sealed().get(World.TOPIC_ID))
        .isEqualTo(world.catalog.image().progress(TABLE, World.STREAM).committed())
        .doesNotContainEntry(0, 0L);
  }

  private void resetTo(long offset) {
    world.done(new Command.ResetStream(world.request(), TABLE, World.STREAM, Map.of(0, offset)));
  }

  @Test
  void aBatchWithoutRowsWaitsOnlyForItsOwnProducer() {
    push("stuck", 0, ids(0, 1));
    assertThat(receipt(pushNoRows("mark", 0))).isNotEqualTo(Receipt.WAITING);
    assertThat(receipt(pushNoRows("stuck", 1))).isEqualTo(Receipt.WAITING);
    assertThat(receipt(pushNoRows("stuck", 2))).isEqualTo(Receipt.WAITING);
  }

  private Receipt.Request pushNoRows(String producer, long seq) {
    long before = world.follower.commit();
    long table = world.table().id();
    var batch = new Command.Batch(producer, seq, 0, List.of());
    Outcome pushed = world.single(new Command.Push(world.request(), TABLE, table, List.of(batch)));
    return new Receipt.Request(
        TABLE,
        table,
        before,
        pushed.expect(Outcome.Pushed.class).commit(),
        Receipt.ticketOf(TABLE, producer, seq, 0));
  }

  @Test
  void aStreamGoesOnHoweverManyRowsAreSetAside() {
    startStream(1);
    FakeWriter writer = new FakeWriter(world, 0);
    long rows = 4_000_000;
    var summary =
        new SegmentSummary(rows, H, H, -1, Slots.ALL, 0, new long[] {rows, rows}, new long[2]);
    var busyHour = new Command.Sealed(writer.origin(H), new StoredSegment(newFile(), summary));
    world.submit(
        new Command.CommitAppend(
            writer.task.id(),
            world.nextSeq(writer.task),
            List.of(busyHour),
            List.of(),
            List.of(),
            0,
            null,
            List.of(),
            0,
            0,
            0));
    world.done(sealThatClosesTheHour());

    writer = new FakeWriter(world, 0);
    writer.read(World.hours(1, 2).start(), 1);
    assertThat(world.submit(writer.prepare())).isNotInstanceOf(Outcome.Refused.class);
  }

  @Test
  void partsAreSealedOnceAndInOrderAndTheOffsetsFollowThem() {
    startStream(1);
    commitRowsAndABadRecord();
    world.done(sealThatClosesTheHour());
    commitRowsAndABadRecord();
    Command.Seal intoTheFirst = sealThatClosesTheHour();
    world.done(sealInto(0));
    commitRowsAndABadRecord();
    world.refuses(
        sealInto(requireNonNull(intoTheFirst.closed()).getFirst().part()), Reason.CONFLICT);
    world.done(sealThatClosesTheHour());
    world.refuses(sealOf(world.table().inbox().asides().getLast()), Reason.CONFLICT);

    Command.Seal rival = sealThatOpensTheHour();
    world.done(sealThatOpensTheHour());
    world.refuses(rival, Reason.CONFLICT);
    assertThat(world.rows()).hasSize(10);
    assertThat(world.offsets()).containsEntry(0, 13L);
    assertThat(
            AsideRules.whyNoPositions(
                world.catalog.image().thaw(), world.table(), World.hours(0, 1)))
        .isNull();

    world.restart();
    world.done(sealThatOpensTheHour());
    assertThat(world.rows()).hasSize(30);
    assertThat(world.offsets()).containsEntry(0, 39L);
    assertOnlyNeededFilesStay();
  }

  @Test
  void rejectedRecordsBehindRowsThatAreSetAsideCanBeMerged() {
    startStream(1);
    for (int commit = 0; commit < 2; commit++) {
      commitRowsAndABadRecord();
      world.done(sealThatClosesTheHour());
    }
    commitRowsAndABadRecord();
    List<RejectFile> held = progress().heldFiles();
    assertThat(held).hasSize(2);

    FileRef merged = newFile();
    world.done(
        new Command.RewriteRejects(
            world.request(), TABLE, World.STREAM, held, merged, 2, List.of(), null));
    world.done(
        new Command.DiscardAppend(TABLE, world.table().inbox().waiting().getFirst().firstOrigin()));
    assertThat(progress().rejectedFiles()).isEmpty();

    world.done(sealThatOpensTheHour());
    assertThat(progress().rejected()).isEqualTo(2);
    assertThat(progress().rejectedFiles()).map(RejectFile::file).containsExactly(merged);
    assertOnlyNeededFilesStay();
  }

  private Command.Seal sealThatClosesTheHour() {
    List<Inbox.Append> parts = world.table().inbox().asides();
    return sealInto(parts.isEmpty() ? 0 : parts.getLast().mark().id());
  }

  private Command.Seal sealInto(long part) {
    long now = world.follower.commit();
    var closed = List.of(new Command.Closed(H, "data/1-1", part, 0));
    return new Command.Seal(world.request(), TABLE, now, now, List.of(0L), List.of(), closed, null);
  }

  private Command.Seal sealThatOpensTheHour() {
    return sealOf(world.table().inbox().asides().getFirst());
  }

  private Command.Seal sealOf(Inbox.Append part) {
    long now = world.follower.commit();
    var reopened = List.of(new Command.Reopened(H, part.mark().id()));
    return new Command.Seal(
        world.request(), TABLE, now, now, List.of(0L), List.of(), null, reopened);
  }

  private long submit(JobSpec.Kind kind, Interval hours) {
    var spec =
        new JobSpec(TABLE, hours, "", null, kind, JobSpec.Mode.COMMIT, null, null, null, List.of());
    return world.done(new Command.SubmitJob(world.request(), spec));
  }

  private void commitNoRows(long lock) {
    world.done(new Command.AdvanceCarry(lock, 0, false, 0));
    world.done(new Command.AdvanceCarry(lock, 1, false, 0));
    world.done(new Command.CommitReplace(lock, 0, null, 1));
  }

  private void assertOnlyNeededFilesStay() {
    world.collectAfterGrace();
    assertThat(NeededFile.in(world.catalog.image()))
        .map(each -> each.file().key())
        .containsExactlyInAnyOrderElementsOf(
            world.objects.stream().filter(key -> !world.catalog.image().unaccounted(key)).toList());
  }

  private List<RejectFile> rejectTwoRecords() {
    startStream(1);
    commitRowsAndABadRecord();
    commitRowsAndABadRecord();
    world.done(sealOfAll());
    return progress().rejectedFiles();
  }

  /** One of the records gives a row, and the other stays rejected. */
  private Command.RewriteRejects replayOf(List<RejectFile> files) {
    List<StoredSegment> rows = List.of(world.upload(H, ids(0, 1)));
    return new Command.RewriteRejects(
        world.request(), TABLE, World.STREAM, files, newFile(), 1, rows, List.of());
  }

  private FileRef newFile() {
    return new FileRef(world.newObject(world.worker), 0, 1);
  }

  private StreamProgress progress() {
    return world.catalog.image().progress(TABLE, World.STREAM);
  }

  private void startStream(int partitions) {
    world.join("writer", Node.WRITER);
    world.startStream(partitions);
  }

  private void loseTheFirstAppend() {
    world.done(
        new Command.DiscardAppend(TABLE, world.table().inbox().appends().getFirst().firstOrigin()));
  }

  private void commitRowsAndABadRecord() {
    FakeWriter writer = new FakeWriter(world, 0);
    writer.read(H, 10);
    commitWithABadRecord(writer);
  }

  /** Two more records are filtered out. */
  private void commitWithABadRecord(FakeWriter writer) {
    writer.skip(3);
    Command.CommitAppend rows = writer.prepare();
    writer.send(
        new Command.CommitAppend(
            rows.task(),
            rows.seq(),
            rows.segments(),
            rows.unused(),
            rows.advances(),
            1,
            newFile(),
            rows.successors(),
            rows.flushed(),
            rows.lastChunk(),
            2));
  }

  private long claim(long job) {
    return world.done(new Command.ClaimJob(world.request(), job, world.worker));
  }

  private void define(@Nullable Duration retention, Duration undoFor) {
    TableSchema plain = World.SCHEMA;
    var schema =
        new TableSchema(
            plain.time(), plain.columns(), Granularity.HOUR, List.of("id"), List.of(), retention);
    world.done(
        new Command.PutTable(
            world.request(), TABLE, schema.undoableFor(undoFor).uniqueBy(List.of("id"))));
  }

  private Receipt.Request push(String producer, long seq, List<Long> rows) {
    long before = world.follower.commit();
    long commit =
        world.single(world.pushOf(producer, seq, H, rows)).expect(Outcome.Pushed.class).commit();
    return new Receipt.Request(
        TABLE, world.table().id(), before, commit, Receipt.ticketOf(TABLE, producer, seq, 0));
  }

  private Receipt receipt(Receipt.Request request) {
    return world.catalog.image().receipt(request).orThrow();
  }

  private Command.Seal sealOfAll() {
    long now = world.follower.commit();
    List<Long> repeated = Collections.nCopies(world.table().inbox().appends().size(), 0L);
    return new Command.Seal(world.request(), TABLE, now, now, repeated, List.of());
  }
}
