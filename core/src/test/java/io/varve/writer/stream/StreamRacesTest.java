package io.varve.writer.stream;

import static io.varve.writer.stream.WriterRig.HOUR;
import static io.varve.writer.stream.WriterRig.STREAM;
import static io.varve.writer.stream.WriterRig.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.timeline.StreamView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.CommitAppend;
import io.varve.timeline.command.Command.ResetStream;
import io.varve.writer.stream.FakeMetadata.Fate;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The races between writers and their stream, on the real task and the real catalog. */
class StreamRacesTest {
  private final WriterRig rig = new WriterRig(2).withStream();

  private void runCheckingEachStep(int millis) {
    for (int i = 0; i < millis; i += 2) {
      rig.loop.run(2);
      assertThat(rig.visible()).doesNotHaveDuplicates();
    }
  }

  private void delayCommitsOf(long task, Fate fate) {
    rig.meta.network =
        command ->
            command instanceof CommitAppend commit && commit.task() == task ? fate : Fate.PROMPT;
  }

  private long lock(long hour) {
    Interval interval = new Interval(hour * HOUR, (hour + 1) * HOUR);
    return rig.meta.done(
        new Command.LockReplace(rig.request(), TABLE, interval, null, Duration.ofMinutes(5)));
  }

  @Test
  void aZombieWriterIsNeitherCountedNorCommitted() {
    rig.produce(0, 0, 10);
    rig.loop.run(200);
    StreamTask zombie = rig.task();
    rig.restartWriter();
    rig.produce(0, 0, 10);
    runCheckingEachStep(300);
    assertThat(WriterRig.held(zombie).chunks()).isNotEmpty();
    assertThat(rig.visible()).isEqualTo(rig.produced());
    runCheckingEachStep(1_000);
    assertThat(zombie.ended()).isCompleted();
    rig.assertAllCommittedOnce();
  }

  @Test
  void aLostReplyIsRetriedWithOneEffect() {
    delayCommitsOf(rig.tasks.lastKey(), Fate.REPLY_LOST);
    rig.produce(0, 0, 10);
    runCheckingEachStep(2_000);
    rig.produce(0, 0, 10);
    runCheckingEachStep(1_000);
    assertThat(rig.meta.applied(CommitAppend.class))
        .hasSizeGreaterThan(1)
        .map(CommitAppend::seq)
        .containsOnly(1L);
    rig.meta.network = _ -> Fate.PROMPT;
    runCheckingEachStep(2_000);
    rig.assertAllCommittedOnce();
  }

  @Test
  void aSuccessorsFileHoldsExactlyTheOffsetsThatItCommits() {
    delayCommitsOf(rig.tasks.lastKey(), Fate.LOST);
    rig.produce(0, 0, 10);
    rig.loop.run(1_100);
    assertThat(rig.objects.list("")).hasSize(1);
    rig.produce(0, 0, 10);
    rig.restartWriter();
    runCheckingEachStep(1_100);
    assertThat(rig.objects.list("")).hasSize(2);
    assertThat(rig.progress().committed()).containsEntry(0, 20L);
    rig.assertAllCommittedOnce();
  }

  @Test
  void aSuccessorCommitsFirstWithNoGapOrOverlap() {
    delayCommitsOf(rig.tasks.lastKey(), new Fate(3_000, true, 2, true));
    rig.produce(0, 0, 10);
    rig.loop.run(1_100);
    rig.restartWriter();
    rig.produce(0, 0, 10);
    runCheckingEachStep(1_100);
    rig.assertAllCommittedOnce();
    runCheckingEachStep(3_000);
    rig.assertAllCommittedOnce();
  }

  /** The cut is at 1,000 ms, the upload ends at 1,005, and the command arrives at 1,007. */
  @ParameterizedTest
  @ValueSource(ints = {999, 1_002, 1_006, 1_008, 1_020})
  void aCheckpointOverSeveralHoursCommitsWholeOrNotAtAll(int crashAtMillis) {
    IntStream.range(0, 3).forEach(hour -> rig.produce(0, hour, 4));
    rig.loop.run(200);
    long running = lock(1);
    rig.meta.done(new Command.CommitReplace(lock(2), null));
    rig.loop.run(crashAtMillis - 250);
    rig.restartWriter();
    assertThat(rig.committed()).hasSize(crashAtMillis > 1_007 ? 12 : 0);
    assertThat(rig.progress().committed()).containsEntry(0, (long) rig.committed().size());
    runCheckingEachStep(1_500);
    rig.meta.done(new Command.CommitReplace(running, null));
    rig.assertAllCommittedOnce();
  }

  @Test
  void aCheckpointWithNoRowsStillAdvances() {
    rig.topic.add(0, "not a row");
    rig.loop.run(1_000);
    assertThat(rig.progress().committed()).containsEntry(0, 1L);
    assertThat(rig.table().buckets()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 5_000})
  void aRecreatedTopicIsReportedAndReadWholeAfterAReset(int newLength) {
    rig.produce(0, 0, 1_000);
    rig.loop.run(1_000);
    rig.topic.recreate(2);
    rig.produce(0, 0, newLength);
    rig.loop.run(3_000);
    assertThat(rig.table().stream(STREAM).state()).isEqualTo(StreamView.State.FAILED);
    assertThat(rig.visible()).hasSize(1_000);
    rig.meta.done(new ResetStream(rig.request(), TABLE, STREAM, Map.of()));
    rig.loop.run(2_000);
    rig.assertAllCommittedOnce();
  }

  @Test
  void expiredOffsetsStopOnePartitionUntilItIsReset() {
    rig.produce(1, 0, 5);
    IntStream.range(0, 500).forEach(_ -> rig.topic.add(0, WriterRig.row(0, -1)));
    rig.topic.expire(0, 500);
    rig.loop.run(2_000);
    assertThat(rig.table().tasks().getFirst().error()).contains("Partition 0", "0 to 499 expired");
    rig.assertAllCommittedOnce();
    rig.produce(0, 0, 5);
    rig.meta.done(new ResetStream(rig.request(), TABLE, STREAM, Map.of(0, ResetStream.EARLIEST)));
    rig.loop.run(2_000);
    assertThat(rig.table().tasks().getFirst().error()).isNull();
    rig.assertAllCommittedOnce();
  }

  @Test
  void gapsAreCommittedPastAndANewPartitionIsReadFromItsStart() {
    rig.produce(0, 0, 3);
    rig.topic.add(0, null);
    rig.loop.run(1_000);
    assertThat(rig.progress().committed()).containsEntry(0, 4L);
    rig.restartWriter();
    rig.produce(0, 0, 3);
    rig.topic.addPartition();
    rig.produce(2, 0, 3);
    runCheckingEachStep(2_000);
    rig.assertAllCommittedOnce();
  }

  /** N4206. */
  @Test
  void anAddedPartitionStopsIfItsFirstRecordsExpiredUnread() {
    rig.produce(0, 0, 3);
    rig.loop.run(1_000);
    rig.topic.addPartition();
    IntStream.range(0, 100).forEach(_ -> rig.topic.add(2, WriterRig.row(0, -1)));
    rig.topic.expire(2, 60);
    rig.loop.run(4_000);

    assertThat(rig.table().tasks().getFirst().error()).contains("Partition 2", "0 to 59 expired");
    rig.assertAllCommittedOnce();
  }

  @Test
  void lateDataInEveryHourKeepsCommitsAndPendingSegmentsBounded() {
    for (int chunk = 0; chunk < 100; chunk++) {
      for (int row = 0; row < 60; row++) {
        rig.produce(row % 2, (chunk * 60L + row) * 7 % 720, 1);
      }
      rig.loop.run(100);
      assertThat(rig.meta.timeline().pendingSegments()).isLessThan(900);
    }
    rig.loop.run(7_000);
    rig.assertAllCommittedOnce();
    assertThat(rig.objects.list("")).hasSizeLessThanOrEqualTo(11);
    assertThat(rig.meta.timeline().pendingSegments()).isZero();
  }

  @Test
  void aBucketForEveryRowIsTakenAtABoundedPace() {
    IntStream.range(0, 6_000).forEach(hour -> rig.produce(hour % 2, hour, 1));
    rig.loop.run(8_000);
    assertThat(rig.meta.applied(CommitAppend.class))
        .allMatch(commit -> commit.segments().size() < 2 * TaskLimits.MAX_BUCKETS);
    rig.assertAllCommittedOnce();
  }
}
