package io.varve.writer.stream;

import static io.varve.writer.stream.WriterRig.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.varve.cluster.api.LiveApi.LivePoll;
import io.varve.cluster.api.LiveApi.LiveReply;
import io.varve.cluster.api.LiveApi.Need;
import io.varve.cluster.api.LiveChunk;
import io.varve.cluster.api.RejectedRecord;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.TableView;
import io.varve.timeline.catalog.Rules;
import io.varve.timeline.command.Command;
import io.varve.writer.stream.FakeMetadata.Fate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StreamTaskTest {
  private final WriterRig rig = new WriterRig(1).withStream();

  private void produceSteadily(int chunks, int rowsEach) {
    for (int i = 0; i < chunks; i++) {
      rig.produce(0, 0, rowsEach);
      rig.loop.run(100);
    }
  }

  @Test
  void aDefinitionFromALaterReleaseStallsOnlyItsStream() {
    TableSchema plain = rig.table().schema();
    Transform unknown = Transform.of(List.of(), List.of(), "NEXT_YEARS_FUNCTION(id)");
    rig.meta.done(
        new Command.PutTable(rig.request(), WriterRig.TABLE, plain.transformedBy(unknown)));
    rig.produce(0, 1, 3);
    rig.loop.run(5_000);

    assertThat(rig.task().ended()).isNotDone();
    assertThat(rig.table().tasks().getFirst().error()).contains("NEXT_YEARS_FUNCTION");

    rig.putTable();
    rig.loop.run(5_000);
    assertThat(rig.committed()).isEqualTo(rig.produced());
  }

  @Test
  void rowsAreLiveAfterOneChunkPeriodAndCommittedAtTheNextSecond() {
    rig.produce(0, 0, 10);
    rig.produce(0, 7, 2);
    rig.loop.run(110);
    assertThat(rig.visible()).isEqualTo(rig.produced());
    assertThat(rig.committed()).isEmpty();
    assertThat(rig.task().progress().read()).containsEntry(0, 12L);
    rig.loop.run(900);
    rig.assertAllCommittedOnce();
    assertThat(rig.objects.list("")).hasSize(1);
  }

  @Test
  void aBusyBucketAllocatesThroughItsCommitsAndAnIdleOneGivesItsSparesBack() {
    produceSteadily(30, 20);
    int allocations = rig.meta.applied(Command.Allocate.class).size();
    produceSteadily(100, 20);
    assertThat(rig.meta.applied(Command.Allocate.class)).hasSize(allocations);
    rig.loop.run(7_000);
    assertThat(rig.meta.timeline().pendingSegments()).isZero();
    long commit = rig.meta.timeline().commit();
    rig.loop.run(60_000);
    assertThat(rig.meta.timeline().commit()).isEqualTo(commit);
  }

  @Test
  void whenCommitsAreSlowThinlyFilledBucketsKeepSparesAndHoldUpNoRow() {
    rig.meta.network = _ -> new Fate(300, true, 300, true);
    int allocations = 0;
    for (int chunk = 0; chunk < 500; chunk++) {
      rig.produce(0, 20, 20);
      rig.produce(0, chunk % 13, 1);
      rig.loop.run(100);
      if (chunk == 100) {
        allocations = rig.meta.applied(Command.Allocate.class).size();
      }
    }
    rig.loop.run(110);
    assertThat(rig.published()).isEqualTo(rig.produced());
    assertThat(rig.meta.applied(Command.Allocate.class)).hasSize(allocations);

    rig.loop.run(7_000);
    rig.assertAllCommittedOnce();
    assertThat(rig.meta.timeline().pendingSegments()).isZero();
  }

  @Test
  void aFlushCommitsAtOnceAndIsAnsweredWithoutRowsToo() {
    produceSteadily(2, 5);
    for (int i = 0; i < 2; i++) {
      long flush = rig.meta.done(new Command.RequestFlush(rig.request(), TABLE));
      assertThat(rig.table().flushing(flush)).isTrue();
      rig.loop.run(20);
      assertThat(rig.table().flushing(flush)).isFalse();
      rig.assertAllCommittedOnce();
    }
  }

  @Test
  void withoutQuorumLiveRowsStayAndReadingStopsAtTheMemoryBound() {
    rig.memoryBytes = 200_000;
    produceSteadily(25, 10);
    List<Long> shown = rig.visible();
    rig.meta.network = _ -> Fate.LOST;
    produceSteadily(300, 200);
    assertThat(rig.visible()).hasSizeGreaterThan(rig.committed().size()).containsAll(shown);
    assertThat(rig.published())
        .hasSizeBetween(1_000, 15_000)
        .isEqualTo(rig.produced().subList(0, rig.published().size()));
    rig.meta.network = _ -> Fate.PROMPT;
    rig.loop.run(10_000);
    rig.assertAllCommittedOnce();
  }

  @Test
  void failingObjectStorageIsReportedAndWaitedOut() {
    rig.objects.setFailing(true);
    produceSteadily(30, 10);
    assertThat(rig.table().tasks().getFirst().error()).contains("can't be stored");
    assertThat(rig.visible()).hasSize(300);
    rig.objects.setFailing(false);
    rig.loop.run(2_000);
    assertThat(rig.table().tasks().getFirst().error()).isNull();
    rig.assertAllCommittedOnce();
  }

  @Test
  void aTaskThatMetadataRefusesGivesItsRecordsUpAndReadsThemAgain() {
    rig.produce(0, 0, 10);
    rig.loop.run(300);
    rig.meta.refusesAllocations = true;
    rig.produce(0, 0, 10);
    rig.produce(0, 1, 10);
    rig.loop.run(3_000);
    assertThat(rig.table().tasks().getFirst().error()).contains("too many segments");
    assertThat(rig.topic.holdsMemory).isFalse();
    rig.meta.refusesAllocations = false;
    rig.loop.run(3_000);
    assertThat(rig.table().tasks().getFirst().error()).isNull();
    rig.assertAllCommittedOnce();
  }

  @Test
  void aCommitThatCannotBeSentIsReported() {
    rig.meta.maxCommandBytes = 1_000;
    for (int hour = 0; hour < 50; hour++) {
      rig.produce(0, hour, 1);
    }
    rig.loop.run(3_000);
    assertThat(rig.table().tasks().getFirst().error()).contains("too large");
    rig.meta.maxCommandBytes = Integer.MAX_VALUE;
    rig.loop.run(2_000);
    assertThat(rig.table().tasks().getFirst().error()).isNull();
    rig.assertAllCommittedOnce();
  }

  @Test
  void theWidestRowsInManyHoursFitTheirCommits() {
    rig.putWideTable();
    for (int hour = 0; hour < 1_990; hour++) {
      rig.topic.add(0, WriterRig.wideRow(hour));
    }
    rig.loop.run(10_000);
    assertThat(rig.progress().committed()).containsEntry(0, 1_990L);
  }

  @Test
  void aPartitionThatWasCutBackStaysStoppedUntilItIsReset() {
    rig.produce(0, 0, 10);
    rig.loop.run(2_000);
    rig.topic.cutBack(0, 4);
    rig.loop.run(500);
    rig.produce(0, 0, 20);
    rig.restartWriter();
    assertThat(rig.table().tasks().getFirst().error()).contains("cut back");
    rig.loop.run(2_000);
    rig.meta.done(new Command.DeleteStream(rig.request(), TABLE, WriterRig.STREAM));
    rig.withStream().loop.run(2_000);
    assertThat(rig.table().tasks().getFirst().error()).contains("cut back");
    assertThat(rig.visible()).hasSize(10);

    rig.meta.done(new Command.ResetStream(rig.request(), TABLE, WriterRig.STREAM, Map.of(0, 4L)));
    rig.loop.run(2_000);
    assertThat(rig.table().tasks().getFirst().error()).isNull();
    rig.assertAllCommittedOnce();
  }

  @Test
  void badRecordsAreCountedOnceAndKeptEvenIfTheyAreReadTwice() {
    rig.topic.add(0, "");
    rig.produce(0, 0, 1);
    rig.topic.add(0, "{\"ts\":9223372036854775807}");
    rig.topic.add(0, "x".repeat(5 << 20));
    rig.loop.run(200);
    rig.restartWriter();
    rig.loop.run(2_000);
    rig.assertAllCommittedOnce();
    assertThat(rig.progress().rejected()).isEqualTo(3);
    List<RejectedRecord> kept =
        RejectedRecord.load(rig.objects, rig.progress().rejectedFiles().getFirst()).records();
    assertThat(kept)
        .extracting(RejectedRecord::offset, RejectedRecord::size, each -> each.value().length)
        .containsExactly(tuple(0L, 0, 0), tuple(2L, 26, 26), tuple(3L, 5 << 20, 1 << 20));
    assertThat(kept.get(1).reason()).contains("1900 to 2199");
    assertThat(new String(kept.get(1).value(), UTF_8)).contains("9223372036854775807");
  }

  /** Later rules replace the task instead. */
  @Test
  void aColumnAddedBetweenTwoChunksIsNullInTheEarlierOne() {
    rig.meta.rules = Rules.V4;
    rig.topic.add(0, "{\"ts\":0,\"id\":0,\"tag\":\"early\"}");
    rig.loop.run(200);
    rig.feedLags = true;
    rig.putTable(new Column("tag", ColumnType.STRING));
    rig.loop.run(200);
    assertThat(rig.table().tasks().getFirst().notice()).isNotNull();
    rig.feedLags = false;
    rig.meta.apply(new Command.Tick());
    rig.loop.run(10);
    assertThat(rig.table().tasks().getFirst().notice()).isNull();
    rig.topic.add(0, "{\"ts\":0,\"id\":1,\"tag\":\"late\"}");
    rig.loop.run(1_000);
    RowBatch rows = rig.rowsOf(rig.table().buckets().getFirst().committed().getFirst());
    assertThat(rows.value(2, 0)).isNull();
    assertThat(rows.value(2, 1)).isEqualTo("late");
  }

  @Test
  void aSuccessorIsNotCaughtUpUntilItShowsAllThatItsPredecessorDid() {
    produceSteadily(4, 2_000);
    rig.restartWriter();
    rig.loop.run(150);
    assertThat(rig.visible()).hasSizeLessThan(8_000);
    assertThat(rig.table().lacksLiveRows()).isTrue();
    rig.loop.run(200);
    assertThat(rig.visible()).hasSize(8_000);
    assertThat(rig.table().lacksLiveRows()).isFalse();
  }

  @Test
  void aFlushAfterATakeoverWaitsForTheRowsThatThePredecessorShowed() {
    produceSteadily(4, 2_000);
    rig.restartWriter();
    long flush = rig.meta.done(new Command.RequestFlush(rig.request(), TABLE));
    rig.loop.run(150);
    assertThat(rig.table().flushing(flush)).isTrue();
    rig.loop.run(300);
    assertThat(rig.table().flushing(flush)).isFalse();
    rig.assertAllCommittedOnce();
  }

  @Test
  void aSuccessorIsNotCaughtUpByTheBacklogOfAnotherPartition() {
    WriterRig two = new WriterRig(2).withStream();
    two.putWideTable();
    two.produce(1, 0, 5);
    two.loop.run(300);
    assertThat(two.visible()).hasSize(5);
    two.restartWriter();
    two.produce(0, 0, 4 * FakeTopic.MAX_RECORDS);
    long flush = two.meta.done(new Command.RequestFlush(two.request(), TABLE));
    for (int step = 0; step < 300 && two.table().flushing(flush); step++) {
      two.loop.run(10);
    }
    assertThat(two.progress().committed()).containsEntry(1, 5L);
  }

  @Test
  void aTaskShowsNoMoreThanItsSuccessorReadsAgainAndThatIsNotTheWholeBacklog() {
    int bound = Offsets.MAX_UNCOMMITTED_RECORDS;
    String row = WriterRig.row(0, 0);
    for (int i = 0; i < bound + 60_000; i++) {
      rig.topic.add(0, row);
    }
    rig.objects.setFailing(true);
    rig.loop.run(25_000);
    long shown = rig.task().progress().read().get(0);
    assertThat(shown).isBetween((long) bound, (long) bound + FakeTopic.MAX_RECORDS);

    rig.objects.setFailing(false);
    rig.restartWriter();
    long flush = rig.meta.done(new Command.RequestFlush(rig.request(), TABLE));
    for (int step = 0; step < 190 && rig.table().flushing(flush); step++) {
      rig.loop.run(100);
    }
    assertThat(rig.progress().committed().get(0)).isBetween(shown, bound + 30_000L);
  }

  @Test
  void aTaskInheritsOnlyUntilItHasCommittedWhatItsPredecessorShowed() {
    produceSteadily(4, 2_000);
    rig.restartWriter();
    rig.objects.setFailing(true);
    rig.loop.run(3_000);
    assertThat(rig.table().tasks().getFirst().inherits()).isTrue();
    rig.objects.setFailing(false);
    rig.loop.run(10_000);
    rig.assertAllCommittedOnce();

    rig.feedLags = true;
    rig.restartWriter();
    long flush = rig.meta.done(new Command.RequestFlush(rig.request(), TABLE));
    assertThat(rig.table().flushing(flush)).isFalse();
  }

  @Test
  void droppingTheTableEndsItsTask() {
    produceSteadily(3, 5);
    rig.meta.done(new Command.DropTable(rig.request(), TABLE));
    rig.loop.run(1_000);
    assertThat(rig.task().ended()).isCompleted();
    assertThat(rig.task().poll(new LivePoll(0, 0, 1, Slots.ALL, Need.MORE), _ -> {}))
        .isCompletedExceptionally();
  }

  @Test
  void aPollWaitsForNewsGetsOnlyItsSlotsAndHearsOfGaps() {
    CompletableFuture<LiveReply> quiet =
        rig.task().poll(new LivePoll(0, 0, 1, Slots.ALL, Need.MORE), _ -> {});
    rig.loop.run(299);
    assertThat(quiet).isNotDone();
    rig.loop.run(1);
    assertThat(quiet.join().chunks()).isEmpty();

    long slots = 0xffffL;
    CompletableFuture<LiveReply> news = new CompletableFuture<>();
    var _ = rig.task().poll(new LivePoll(0, 0, 1, slots, Need.MORE), news::complete);
    produceSteadily(1, 100);
    LiveChunk chunk = news.join().chunks().getFirst();
    assertThat(chunk.totals()).containsExactly(100);
    assertThat(chunk.rows().column(1).values())
        .containsExactly(
            LongStream.range(0, 100).filter(id -> Slots.contains(slots, Slots.of(id))).toArray());

    rig.loop.run(4_000);
    assertThat(WriterRig.held(rig.task()).chunks()).hasSize(1);
    rig.loop.run(4_000);
    LiveReply late = WriterRig.held(rig.task());
    assertThat(late.freed()).isPositive().isEqualTo(rig.table().cuts().getFirst().committed());
  }

  @Test
  void anyRecentSnapshotShowsAPrefixWhateverTheNetworkDoes() {
    for (int seed = 0; seed < 40; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      WriterRig run = new WriterRig(1).withStream();
      run.meta.network =
          _ ->
              switch (random.nextInt(8)) {
                case 0 -> Fate.LOST;
                case 1 -> Fate.REPLY_LOST;
                default -> new Fate(random.nextInt(200), true, random.nextInt(900), true);
              };
      List<TableView> snapshots = new ArrayList<>();
      for (int step = 0; step < 300; step++) {
        run.produce(0, 0, random.nextInt(2));
        run.loop.run(100);
        snapshots.add(run.table());
        for (TableView snapshot : snapshots.subList(Math.max(0, step - 30), step + 1)) {
          List<Long> ids = run.ids(snapshot, true);
          assertThat(ids).as("seed %d", seed).isEqualTo(run.produced().subList(0, ids.size()));
        }
      }
      run.meta.network = _ -> Fate.PROMPT;
      run.loop.run(10_000);
      run.assertAllCommittedOnce();
      assertThat(run.meta.timeline().pendingSegments()).isZero();
    }
  }
}
