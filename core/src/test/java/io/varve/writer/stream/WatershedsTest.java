package io.varve.writer.stream;

import static io.varve.writer.stream.WriterRig.HOUR;
import static io.varve.writer.stream.WriterRig.STREAM;
import static io.varve.writer.stream.WriterRig.TABLE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.timeline.BackfillCut;
import io.varve.timeline.JobSpec;
import io.varve.timeline.KeptOffsets;
import io.varve.timeline.KeptOffsets.Span;
import io.varve.timeline.Node;
import io.varve.timeline.Positions;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A backfill without rows must leave those of the records that came after its request. */
final class WatershedsTest {
  private static final Interval FIRST_HOUR = new Interval(0, HOUR);

  private final WriterRig rig = new WriterRig(2).withStream();

  @Test
  void oneFetchIsPartedAtEachPartitionsEnd() {
    rig.produce(0, 0, 2);
    rig.produce(1, 0, 1);
    long arrival = announce(2, 1);
    rig.produce(0, 0, 1);
    rig.produce(1, 0, 2);
    rig.loop.run(3_000);
    rig.assertAllCommittedOnce();

    long job = backfill(arrival);

    assertThat(rig.committed()).containsExactly(3L, 4L, 5L);
    assertThat(positionsOf(job)).isEqualTo(Map.of(0, 2L, 1, 1L));
  }

  @Test
  void lateRowsAreShownWhileAnotherPartitionLags() {
    rig.commitEvery = Duration.ofMinutes(1);
    rig.restartWriter();
    long arrival = announce(0, 2);
    for (int turn = 0; turn < 4; turn++) {
      rig.produce(turn % 2, 0, 1);
      rig.loop.run(500);
      assertThat(rig.visible()).isEqualTo(rig.produced());
    }
    rig.loop.run(60_000);

    backfill(arrival);

    assertThat(rig.committed()).containsExactly(0L, 2L);
  }

  @Test
  void anHeirPartsWhatItReadsAgain() {
    rig.produce(0, 0, 2);
    long arrival = announce(2, 0);
    rig.produce(0, 0, 2);
    rig.restartWriter();
    rig.loop.run(3_000);

    backfill(arrival);

    assertThat(rig.committed()).containsExactly(2L, 3L);
  }

  @Test
  void eachRequestHasItsOwnWatershed() {
    long first = announce(1, 0);
    long second = announce(3, 0);
    rig.produce(0, 0, 4);
    rig.loop.run(3_000);

    rig.meta.done(new Command.WithdrawBackfill(TABLE, first, 0));
    backfill(second);

    assertThat(rig.committed()).containsExactly(3L);
  }

  @Test
  void rowsOfOtherHoursTakeNoMoreCommits() {
    announce(2, 0);
    rig.produce(0, 1, 4);
    rig.loop.run(3_000);

    assertThat(requireNonNull(rig.table().bucket(HOUR)).committed()).hasSize(1);
  }

  @Test
  void thePositionsCountWhatATaskReadBeforeItHeard() {
    assertThat(positionsOf(backfillBesideADeafTask())).isEqualTo(Map.of(0, 2L, 1, 0L));
    assertThat(rig.committed()).doesNotContain(0L).contains(2L);
  }

  /** N4511. */
  @Test
  void anOpenTransactionIsKeptAmongEarlyRecordsByOneCommit() {
    var open = LongStream.range(0, 50).mapToObj(i -> new Span(2 * i, 2 * i + 1)).toList();
    long arrival = announce();
    noteEnds(arrival, 100, new KeptOffsets(Map.of(0, open)), 0);
    rig.produce(0, 0, 101);
    rig.loop.run(3_000);
    rig.assertAllCommittedOnce();
    assertThat(requireNonNull(rig.table().bucket(0)).committed()).hasSize(2);

    long job = backfill(arrival);

    assertThat(rig.committed()).hasSize(51).allMatch(id -> id % 2 == 0);
    assertThat(allPositionsOf(job).except()).isEqualTo(Map.of(STREAM, Map.of(0, open)));
  }

  @Test
  void aTaskWaitsForEndsThatWereSeenInTimeAndTakeLongToCome() {
    rig.loop.run(500);
    long arrival = announce();
    rig.meta.done(new Command.PauseForEnds(TABLE, arrival));
    rig.produce(0, 0, 3);
    rig.loop.run(3_000);
    noteEnds(arrival, 1, KeptOffsets.NONE, 2_900);
    rig.loop.run(3_000);

    backfill(arrival);

    assertThat(rig.committed()).containsExactly(1L, 2L);
  }

  @Test
  void aTaskGoesOnIfNoEndsCome() {
    rig.meta.done(new Command.PauseForEnds(TABLE, announce()));
    rig.produce(0, 0, 3);
    rig.loop.run(BackfillCut.PAUSE_MILLIS + 3_000);

    rig.assertAllCommittedOnce();
  }

  private long backfillBesideADeafTask() {
    rig.loop.run(500);
    rig.feedLags = true;
    rig.produce(0, 0, 1);
    long arrival = announce(1, 0);
    rig.produce(0, 0, 1);
    rig.loop.run(200);
    rig.feedLags = false;
    rig.meta.afterEach.run();
    rig.loop.run(10);
    rig.produce(0, 0, 1);
    rig.loop.run(3_000);
    return backfill(arrival);
  }

  private long announce(long firstEnd, long secondEnd) {
    long arrival = announce();
    rig.meta.done(
        new Command.NoteEnds(TABLE, arrival, topicId(), Map.of(0, firstEnd, 1, secondEnd)));
    return arrival;
  }

  private long announce() {
    return rig.meta.done(new Command.AnnounceBackfill(rig.request(), TABLE, FIRST_HOUR));
  }

  private void noteEnds(long arrival, long end, KeptOffsets kept, long age) {
    rig.meta.done(new Command.NoteEnds(TABLE, arrival, topicId(), Map.of(0, end), kept, null, age));
  }

  private String topicId() {
    return requireNonNull(requireNonNull(rig.table().stream(STREAM)).topicId());
  }

  private long backfill(long arrival) {
    var spec =
        new JobSpec(
            TABLE,
            FIRST_HOUR,
            "request",
            null,
            JobSpec.Kind.BACKFILL,
            JobSpec.Mode.COMMIT,
            null,
            null,
            null,
            List.of());
    long job = rig.meta.done(new Command.SubmitJob(rig.request(), spec, 0, List.of(), 0, arrival));
    rig.loop.run(1_000);
    long worker =
        rig.meta.done(
            new Command.OpenSession(rig.request(), "worker-1", Node.WORKER, "h:3", "h:4"));
    long lock = rig.meta.done(new Command.ClaimJob(rig.request(), job, worker));
    rig.meta.done(new Command.CommitReplace(lock, null));
    return job;
  }

  private Map<Integer, Long> positionsOf(long job) {
    return requireNonNull(allPositionsOf(job).streams().get(STREAM));
  }

  private Positions allPositionsOf(long job) {
    return rig.meta.positionsAt(requireNonNull(rig.meta.timeline().job(job)).lockCommit()).join();
  }
}
