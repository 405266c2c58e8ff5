package io.varve.worker.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.Suspects;
import io.varve.base.VarveException;
import io.varve.known.KnownBug;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.segment.SampleRows;
import io.varve.segment.SegmentSummary;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.Width;
import io.varve.timeline.command.Command;
import io.varve.worker.Rig;
import io.varve.worker.env.Run;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MergesTest {
  @TempDir Path scratch;
  private Rig rig;

  @BeforeEach
  void setUp() {
    rig = new Rig(scratch);
  }

  @Test
  void manyWritersCommitsBecomeOneSegmentWithinASecond() {
    expectOneSegmentWithin(1_000, true);
  }

  @Test
  @KnownBug(id = "N761", failsWith = "Expected size: 1 but was: 3")
  void manyWritersCommitsBecomeOneSegmentWithinASecondEvenIfStoresHang() {
    expectOneSegmentWithin(1_000, false);
  }

  @Test
  void manyWritersCommitsBecomeOneSegmentWithinThreeSecondsEvenIfStoresHang() {
    expectOneSegmentWithin(3_000, false);
  }

  @ParameterizedTest
  @CsvSource({"true, 0, 3", "false, 2, 3", "false, 1, 1"})
  void onlyTheSegmentsOfADeadlyMergeWait(boolean blamed, int warners, int entries) {
    rig.append(20, 0);
    rig.append(20, 0);
    Rig.Worker first = rig.startWorker();
    rig.storesAnswer = false;
    List<String> names = rig.awaitSuspects();
    // Its commit never arrives.
    rig.isTooLarge = Command.Merge.class::isInstance;
    rig.done(new Command.CloseSession(first.id()));
    rig.loop.run(3_000);
    rig.isTooLarge = _ -> false;
    rig.storesAnswer = true;

    Suspects heir = rig.startWorker().context.suspects();
    heir.blame(blamed ? names : List.of(), "worker-0", Suspects.BLAMED_FOR);
    IntStream.range(0, warners).forEach(node -> heir.hear("worker-" + node, names));
    rig.append(20, 0);
    rig.append(20, 0);
    rig.loop.run(5_000);
    assertThat(rig.entries()).hasSize(entries);

    rig.loop.run(Suspects.BLAMED_FOR.toMillis() + 60_000);
    assertThat(rig.entries()).hasSize(1);
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
    assertThat(rig.suspects()).allSatisfy(each -> assertThat(each.sample()).isEmpty());
  }

  private void expectOneSegmentWithin(int millis, boolean storesAnswer) {
    rig.startWorker();
    rig.storesAnswer = storesAnswer;
    for (int writer = 0; writer < 3; writer++) {
      rig.append(20, 0);
      rig.loop.run(50);
    }
    rig.loop.run(millis - 3 * 50);
    assertThat(rig.entries())
        .singleElement()
        .matches(entry -> entry.source() == Entry.Source.MERGE);
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
  }

  @Test
  void storesThatHangDelayEachMergeButDoNotMakeThemQueue() {
    rig.startWorker();
    rig.storesAnswer = false;
    for (int second = 0; second < 8; second++) {
      rig.append(2_100, 0, 1, 2, 3, 4, 5);
      rig.loop.run(1000);
      assertThat(rig.entries()).filteredOn(Entry::fresh).hasSizeLessThanOrEqualTo(3 * 6);
    }
  }

  @Test
  void aThinHourIsMergedEveryFewSecondsAndABusyOneEverySecond() {
    rig.startWorker();
    for (int second = 0; second < 60; second++) {
      rig.append(5, 0);
      rig.append(400, 1);
      rig.loop.run(1000);
      assertThat(rig.bucket(0).committed()).filteredOn(Entry::fresh).hasSizeLessThan(5);
      assertThat(rig.bucket(1).committed()).noneMatch(Entry::fresh);
    }

    assertThat(rig.logged(Command.Merge.class).stream().flatMap(merge -> merge.swaps().stream()))
        .filteredOn(swap -> swap.bucket() == 0)
        .filteredOn(swap -> swap.inputs().size() > 2)
        .hasSizeBetween(10, 16);
  }

  @Test
  void everyHourGetsItsTurnWhileAppendsToAllOfThemGoOn() {
    int[] hours = IntStream.range(0, 300).toArray();
    rig.readTime = Duration.ofMillis(100);
    rig.startWorker();
    for (int second = 0; second < 40; second++) {
      rig.append(1, hours);
      rig.loop.run(1000);
    }

    assertThat(IntStream.of(hours).map(hour -> rig.bucket(hour).committed().size()).max().orElse(0))
        .isLessThan(20);
  }

  @Test
  void anHourWhoseMergesKeepBeingRefusedHoldsUpNoOther() {
    rig.startWorker();
    rig.storesAnswer = false;
    for (int second = 0; second < 20; second++) {
      rig.append(100, 0, 1);
      rig.loop.run(1000);
      long lock =
          rig.done(
              new Command.LockReplace(
                  second, Rig.TABLE, Rig.hours(0, 1), null, Duration.ofHours(1)));
      rig.done(new Command.CommitReplace(lock, null));
    }

    assertThat(rig.bucket(1).committed()).filteredOn(Entry::fresh).hasSizeLessThan(8);
  }

  @Test
  void aThinHourIsDividedByTheTablesGroupsAndAgainOnlyWhenItsSizeCallsForMore() {
    rig.addStores(16);
    Width narrow = new Width(2, 2, 2, 5);
    rig.done(new Command.SetWidth(Rig.TABLE, Width.FULL, narrow));
    rig.startWorker();
    rig.append(400, 0);
    rig.loop.run(5000);
    assertThat(rig.entries()).hasSize(2).allMatch(entry -> Run.groupsOf(entry, 2) == 1);

    Width busy = new Width(16, 16, 2, 5);
    rig.done(new Command.SetWidth(Rig.TABLE, narrow, busy));
    rig.loop.run(60_000);
    assertThat(rig.entries()).hasSize(2);

    rig.done(new Command.SetWidth(Rig.TABLE, busy, new Width(8, 8, 8, 5)));
    rig.loop.run(3_600_000);
    assertThat(rig.entries()).hasSize(8).allMatch(entry -> Run.groupsOf(entry, 8) == 1);
    assertThat(rig.logged(Command.Merge.class)).hasSize(2);
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
  }

  @Test
  void severalBucketsShareACommandAnObjectAndOneReadOfTheirPack() {
    rig.startWorker();
    rig.append(1, 0, 1, 2);
    rig.loop.run(1000);
    assertThat(rig.logged(Command.Merge.class))
        .singleElement()
        .matches(merge -> merge.swaps().size() == 3);
    assertThat(rig.entries().stream().map(entry -> entry.stored().file().key()).distinct())
        .hasSize(1);
    assertThat(rig.reads).hasSize(1);
  }

  @Test
  void manyPacksAreReadSideBySideFromSlowStorage() {
    rig.readTime = Duration.ofMillis(100);
    rig.startWorker();
    for (int writer = 0; writer < 96; writer++) {
      rig.append(1, 0);
    }
    rig.loop.run(300);
    assertThat(rig.reads).isEmpty();
    rig.loop.run(300);
    assertThat(rig.entries()).hasSize(1);
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
  }

  @Test
  void aSegmentThatIsDamagedFromTheStartIsLeftOutOfEveryPass() {
    for (int batch = 0; batch < 40; batch++) {
      rig.append(500, 0);
    }
    rig.heavyStep = Duration.ofHours(1);
    Rig.Worker first = rig.startWorker();
    rig.loop.run(2_000);
    rig.done(new Command.CloseSession(first.id()));
    Entry damaged = rig.entries().getLast();
    byte[] intact = rig.objects.get(damaged.stored().file().key());
    rig.objects.put(damaged.stored().file().key(), new byte[intact.length]);
    rig.diskBytes = rig.storedBytes();
    rig.heavyStep = Duration.ofMillis(5);
    rig.startWorker();
    rig.loop.run(50_000);

    assertThat(rig.entries()).contains(damaged);
    assertThat(Run.of(rig.entries())).hasSize(2);
    rig.objects.put(damaged.stored().file().key(), intact);
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
  }

  @Test
  void aBusyBucketKeepsFewRunsAndAQuietOneEndsWithOne() {
    rig.startWorker();
    for (int second = 0; second < 120; second++) {
      rig.append(300, 0);
      rig.loop.run(1000);
      assertThat(Run.of(rig.entries())).hasSizeLessThanOrEqualTo(8);
    }
    rig.loop.run(2 * MergePolicy.QUIET.toMillis());
    assertThat(Run.of(rig.entries())).hasSize(1);
    assertThat(rig.entries()).allMatch(entry -> Run.rowsOf(entry) <= Rig.OUTPUT_ROWS);
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
    int commands = rig.log.size();
    rig.loop.run(3_600_000);
    assertThat(rig.log).as("it has come to rest").hasSize(commands);
    assertThat(rig.scratchFiles()).isEmpty();
  }

  @Test
  void aSlowBigMergeHoldsUpNoNewSegment() {
    rig.startWorker();
    rig.heavyStep = Duration.ofMinutes(10);
    for (int second = 0; second < 20; second++) {
      rig.append(400, 0);
      rig.loop.run(1000);
      assertThat(rig.entries()).noneMatch(Entry::fresh);
    }
  }

  @Test
  void workersShareTheBucketsAndTakeOverFromADeadOne() {
    int[] hours = IntStream.range(0, 40).toArray();
    Rig.Worker first = rig.startWorker();
    rig.startWorker();
    rig.append(2, hours);
    rig.loop.run(1000);
    assertThat(rig.logged(Command.Merge.class).stream().flatMap(merge -> merge.swaps().stream()))
        .hasSize(40);
    assertThat(
            rig.entries().stream()
                .map(entry -> entry.stored().file().key().replaceAll("-.*", ""))
                .distinct())
        .hasSize(2);
    rig.append(2, hours);
    rig.done(new Command.CloseSession(first.id()));
    rig.loop.run(5000);
    assertThat(rig.entries()).hasSize(40).noneMatch(Entry::fresh);
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
  }

  @Test
  void appendsAreMergedOnEachSideOfALocksCutAndTogetherAfterIt() {
    rig.append(10, 0);
    rig.append(10, 0);

    long lock =
        rig.done(new Command.LockReplace(1, Rig.TABLE, Rig.hours(0, 1), null, Duration.ofHours(1)));
    rig.startWorker();
    rig.append(10, 0);
    rig.append(10, 0);
    rig.loop.run(5000);
    assertThat(rig.entries()).hasSize(2).noneMatch(Entry::appended);
    rig.done(new Command.AbortReplace(lock, "given up", false));
    rig.loop.run(5000);
    assertThat(rig.entries()).hasSize(1);
  }

  @Test
  void soAreTheyOnEachSideOfAWaitingBackfillsRequest() {
    rig.append(10, 0);
    rig.append(10, 0);
    rig.done(new Command.LockReplace(1, Rig.TABLE, Rig.hours(1, 2), null, Duration.ofHours(1)));
    var spec =
        new JobSpec(
            Rig.TABLE,
            Rig.hours(0, 2),
            "request",
            null,
            JobSpec.Kind.BACKFILL,
            JobSpec.Mode.COMMIT,
            null,
            null,
            null,
            List.of());
    long job = rig.done(new Command.SubmitJob(2, spec.awaitingStreams(true)));
    rig.startWorker();
    rig.append(10, 0);
    rig.append(10, 0);

    rig.loop.run(5000);
    assertThat(rig.entries()).hasSize(2).noneMatch(Entry::appended);
    rig.done(new Command.CancelJob(job));
    rig.loop.run(5000);
    assertThat(rig.entries()).hasSize(1);
  }

  @Test
  void aLostReplyIsAskedForAgainWithTheSameCommand() {
    Set<Command> seen = new HashSet<>();
    rig.losesReply = seen::add;
    rig.startWorker();
    rig.append(10, 0);
    rig.loop.run(5000);
    assertThat(rig.logged(Command.Merge.class))
        .hasSize(2)
        .containsOnly(rig.logged(Command.Merge.class).getFirst());
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
  }

  @Test
  void aDamagedSegmentIsLeftAloneAndTheOthersAreMerged() {
    rig.append(10, 0);
    Entry damaged = rig.entries().getFirst();
    byte[] bytes = rig.objects.get(damaged.stored().file().key());
    bytes[20] ^= 1;
    rig.objects.put(damaged.stored().file().key(), bytes);
    rig.append(10, 0);
    rig.append(10, 0);
    rig.startWorker();
    rig.loop.run(5000);
    assertThat(rig.entries()).hasSize(2).contains(damaged);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneBadReplyIsNoDamage(boolean missing) {
    rig.append(10, 0);
    rig.append(10, 0);
    rig.reply =
        bytes -> {
          rig.reply = UnaryOperator.identity();
          if (missing) {
            throw new VarveException(ErrorCode.NOT_FOUND, "No such key");
          }
          byte[] changed = bytes.clone();
          changed[20] ^= 1;
          return changed;
        };
    rig.startWorker();
    rig.loop.run(5000);

    assertThat(rig.entries()).hasSize(1);
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
  }

  @Test
  void mergesResumeAfterStorageHasFailed() {
    rig.append(10, 0);
    rig.append(10, 0);
    rig.objects.setFailing(true);
    rig.startWorker();
    rig.loop.run(3000);
    rig.objects.setFailing(false);
    rig.loop.run(5000);
    assertThat(rig.entries()).hasSize(1);
  }

  @Test
  void longStringsMakeOutputsShorter() {
    RowBatchBuilder rows = new RowBatchBuilder(SampleRows.schema(List.of()).types());
    for (int row = 0; row < 1000; row++) {
      rows.putLong(0, row);
      rows.putString(2, row + "x".repeat(1000));
      rows.endRow();
    }
    rig.append(List.of(rows.build()));
    rig.startWorker();
    rig.loop.run(5000);
    assertThat(rig.entries())
        .allMatch(entry -> entry.stored().file().length() < Rig.CAPACITY.outputCells() * 4);
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
  }

  @Test
  void aChangeOfKeyRewritesOldSegments() {
    rig.append(9000, 0);
    rig.append(100, 1);
    rig.startWorker();
    rig.loop.run(5000);
    rig.define(SampleRows.schema(List.of("text")));
    rig.loop.run(5000);
    assertThat(rig.entries()).allMatch(entry -> rig.open(entry).raw().sortColumn(0) == 2);
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
  }

  @Test
  void aMergeThatOutlastsItsUploadsIsFinishedByAJob() {
    rig.startWorker();
    rig.append(20_000, 0);
    rig.loop.run(60_000);
    rig.heavyStep = Duration.ofMinutes(11);
    var schema = SampleRows.schema(List.of());
    rig.define(schema);
    Set<String> old = Set.of();
    for (int round = 0; round < 60; round++) {
      rig.loop.run(Duration.ofMinutes(10).toMillis());
      rig.done(new Command.CondemnOrphans(List.copyOf(old)));
      old =
          rig.objects.list(ObjectKeys.PREFIX).stream()
              .map(ObjectInfo::key)
              .collect(Collectors.toSet());
    }
    assertThat(rig.timeline().jobs())
        .singleElement()
        .matches(job -> job.state() == Job.State.SUCCEEDED);
    assertThat(Run.of(rig.entries()))
        .noneMatch(run -> run.isOutdated(SegmentSummary.layoutOf(schema)));
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
  }
}
