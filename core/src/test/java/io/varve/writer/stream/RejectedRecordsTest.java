package io.varve.writer.stream;

import static io.varve.writer.stream.WriterRig.STREAM;
import static io.varve.writer.stream.WriterRig.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.cluster.ErasedRows;
import io.varve.cluster.api.RejectedRecord;
import io.varve.cluster.api.WriterApi.Replayed;
import io.varve.cluster.metadata.CommandSink;
import io.varve.cluster.node.StreamKeys;
import io.varve.cluster.streams.StreamProblems;
import io.varve.input.RecordReader;
import io.varve.known.KnownBug;
import io.varve.meta.Verify;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Transform;
import io.varve.timeline.FileRef;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.Refill;
import io.varve.timeline.RejectFile;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import io.varve.timeline.Tombstones;
import io.varve.timeline.catalog.NeededFile;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.writer.env.WriterEnv;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RejectedRecordsTest {
  private final WriterRig rig = new WriterRig(1).withStream();

  /** It blocks, so its commands are applied at once and not on the rig's clock. */
  private RejectRewriter rewriter() {
    WriterEnv env = rig.env();
    CommandSink atOnce =
        command -> {
          CompletableFuture<Outcome> outcome = rig.meta.submit(command);
          rig.loop.run(100);
          return outcome;
        };
    return new RejectRewriter(
        new WriterEnv(env.background(), env.objects(), atOnce, env.objectKeys(), env.metrics()),
        new StreamKeys(List.of()),
        rig::request);
  }

  private List<RejectFile> files() {
    return rig.progress().rejectedFiles();
  }

  private StreamView.@Nullable Rejecting rejecting() {
    return rig.table().stream(STREAM).rejecting();
  }

  @Test
  void everyRecordIsKeptInAFewFilesAndReadInOnce() {
    rig.retention = Duration.ofHours(1);
    rig.putTable();
    rig.loop.run(2_000);
    rig.topic.add(0, "never a row");
    for (int commit = 0; commit < 300; commit++) {
      rig.produce(0, -5, 2);
      rig.loop.run(1_000);
      rewriter().merge(TABLE, STREAM, files());
      assertThat(files()).hasSizeLessThan(25);
    }
    rig.loop.run(2_000);
    assertThat(rejecting()).isEqualTo(StreamView.Rejecting.MOST);
    rig.retention = null;
    rig.putTable();
    List<RejectFile> before = files();

    Replayed replayed = rewriter().replay(rig.table(), STREAM, before, List.of(), List.of(), 0, 0);

    assertThat(List.of(replayed.rows(), replayed.rejected())).containsExactly(600L, 1L);
    assertThatThrownBy(
            () -> rewriter().replay(rig.table(), STREAM, before, List.of(), List.of(), 0, 0))
        .hasMessageContaining("meanwhile");
    assertThat(rewriter().replay(rig.table(), STREAM, files(), List.of(), List.of(), 0, 0).rows())
        .isZero();
    rig.assertAllCommittedOnce();
    assertThat(rejecting()).isEqualTo(StreamView.Rejecting.SOME);
  }

  @Test
  void oneAmongManyIsAProblemUntilItIsDiscarded() {
    rig.produce(0, 0, 1_000);
    rig.topic.add(0, "never a row");
    rig.loop.run(2_000);
    assertThat(StreamProblems.of(rig.meta.timeline()))
        .singleElement()
        .asString()
        .contains("Some of its records were rejected", "/v1/tables/events/streams/log/rejected");

    rig.meta.done(
        new Command.DiscardRejects(rig.request(), TABLE, STREAM, files().getLast().commit()));
    assertThat(StreamProblems.of(rig.meta.timeline())).isEmpty();
  }

  @Test
  void oldFilesAreMergedAcrossHoursAndKeepTheirEarliestTime() {
    rejectOneRecordInEachOf(-5);
    for (Duration gap : List.of(Duration.ofHours(2), Duration.ofDays(9))) {
      rig.meta.skip(gap);
      rig.topic.add(0, "never a row");
      rig.loop.run(2_000);
    }
    long first = files().getFirst().at();

    rewriter().merge(TABLE, STREAM, files());

    assertThat(files()).extracting(RejectFile::records).containsExactly(2L, 1L);
    assertThat(files().getFirst().at()).isEqualTo(first);
  }

  @Test
  void neitherTheStreamNorItsSuccessorNorAReplayStoresAnErasedRow() {
    rig.loop.run(2_000);
    erase(-5, 7);
    rig.loop.run(500);
    for (long id : List.of(7L, 8L)) {
      rig.topic.add(0, WriterRig.row(-5, id));
    }
    rig.loop.run(2_000);
    rig.restartWriter();
    rig.topic.add(0, WriterRig.row(-5, 7));
    rig.loop.run(3_000);
    assertThat(rig.committed()).containsExactly(8L);

    rig.retention = Duration.ofHours(1);
    rig.putTable();
    rig.loop.run(2_000);
    rig.topic.add(0, WriterRig.row(-5, 7));
    rig.loop.run(2_000);
    rig.retention = null;
    rig.putTable();
    assertThat(rewriter().replay(rig.table(), STREAM, files(), List.of(), List.of(), 0, 0).rows())
        .isZero();
    assertThat(rig.progress().filtered()).isEqualTo(3);
  }

  /** Leaves a row's tombstone, as a worker would. */
  private void erase(long hour, long id) {
    var reader = new RecordReader(rig.table().schema());
    assertThat(reader.add(WriterRig.row(hour, id).getBytes(StandardCharsets.UTF_8), null)).isNull();
    List<Integer> columns = List.of(0, WriterRig.ID);
    var form = new Tombstones.Form(columns, columns, List.of(), List.of(), 0);
    var tombstones =
        new Tombstones(form, Interval.ALL, ErasedRows.sums(reader.finish(), form).getFirst());
    var spec =
        new JobSpec(
            TABLE,
            Interval.ALL,
            "",
            null,
            JobSpec.Kind.DELETE,
            JobSpec.Mode.FINAL,
            null,
            null,
            null,
            List.of());
    long worker =
        rig.meta.done(new Command.OpenSession(rig.request(), "worker", Node.WORKER, "h:1", "h:2"));
    long job = rig.meta.done(new Command.SubmitJob(rig.request(), spec));
    rig.loop.run(500);
    long lock = rig.meta.done(new Command.ClaimJob(rig.request(), job, worker));
    rig.meta.done(
        new Command.CommitReplace(
            lock, null, null, 0, null, new Tombstones.Left(List.of(tombstones), 0), null));
  }

  @Test
  void aDiscardTakesExactlyWhatWasListedHoweverTheFilesWereRewrittenSince() {
    rig.retention = Duration.ofHours(1);
    rig.putTable();
    rig.loop.run(2_000);
    long listed = 0;
    for (int id = 0; id < 22; id++) {
      rig.produce(0, -5, 1);
      rig.loop.run(2_000);
      listed = id < 5 ? files().getLast().commit() : listed;
    }
    rewriter().merge(TABLE, STREAM, files());
    rewriter().replay(rig.table(), STREAM, files(), List.of(), List.of(), 0, rig.loop.wallMillis());
    assertThat(files()).hasSize(1);
    List<RejectFile> before = files();

    rig.meta.done(new Command.DiscardRejects(rig.request(), TABLE, STREAM, listed));

    assertThat(RejectedRecord.load(rig.objects, files().getFirst()).records()).hasSize(17);
    assertThatThrownBy(
            () -> rewriter().replay(rig.table(), STREAM, before, List.of(), List.of(), 0, 0))
        .hasMessageContaining("meanwhile");
    rewriter().merge(TABLE, STREAM, files());
    assertThat(files()).extracting(RejectFile::records).containsExactly(17L);
    rig.retention = null;
    rig.putTable();
    rewriter().replay(rig.table(), STREAM, files(), List.of(), List.of(), 0, 0);
    assertThat(rig.committed()).isEqualTo(rig.produced().subList(5, 22));
  }

  @Test
  void aReplayStoresNoNullsForAMisspelledKey() {
    rig.retention = Duration.ofHours(1);
    rig.putTable();
    for (int id = 0; id < 20; id++) {
      rig.topic.add(0, WriterRig.row(-5, id).replace("}", ",\"prize\":7}"));
    }
    rig.loop.run(3_000);
    rig.retention = null;
    rig.putTable(new Column("price", ColumnType.LONG));

    assertThatThrownBy(
            () -> rewriter().replay(rig.table(), STREAM, files(), List.of(), List.of(), 0, 0))
        .hasMessageContaining("'prize' in place of 'price'");
    assertThat(rig.committed()).isEmpty();
  }

  @Test
  void aReplayIntoManyHoursTakesSeveralCommandsThatEachFit() {
    rig.retention = Duration.ofHours(1);
    rig.putTable();
    for (int hour = 0; hour < 5_000; hour++) {
      rig.produce(0, -5 - hour, 1);
    }
    rig.loop.run(3_000);
    rig.retention = null;
    rig.putTable();
    rig.meta.maxCommandBytes = 2 * TaskLimits.MAX_BUCKETS * 64;
    while (!files().isEmpty()) {
      assertThat(rewriter().replay(rig.table(), STREAM, files(), List.of(), List.of(), 0, 0).rows())
          .isPositive();
    }
    rig.assertAllCommittedOnce();
  }

  @Test
  void atItsBoundAStreamStallsUntilRecordsAreDiscarded() {
    StreamSpec spec = rig.table().stream(STREAM).spec();
    rig.meta.done(
        new Command.PutStream(
            rig.request(),
            TABLE,
            STREAM,
            new StreamSpec(
                spec.topic(), spec.consumer(), "json", 1, spec.startAt(), 1_000L, null, Map.of())));
    rig.topic.add(0, "x".repeat(1_000));
    rig.loop.run(5_000);
    rig.topic.add(0, "y");
    rig.loop.run(5_000);
    rig.produce(0, 0, 10);
    rig.loop.run(5_000);
    assertThat(rejecting()).isEqualTo(StreamView.Rejecting.FULL);
    assertThat(rig.visible()).isEmpty();

    rig.meta.done(
        new Command.DiscardRejects(rig.request(), TABLE, STREAM, files().getFirst().commit()));
    rig.loop.run(5_000);

    rig.assertAllCommittedOnce();
    assertThat(files()).extracting(RejectFile::records).containsExactly(1L);
  }

  @Test
  @KnownBug(id = "N4539", failsWith = "the good rows")
  void aStreamThatAlwaysRejectsAFewRecordsGoesOn() {
    StreamSpec spec = rig.table().stream(STREAM).spec();
    var bounded =
        new StreamSpec(
            spec.topic(), spec.consumer(), "json", 1, spec.startAt(), 1_000L, null, Map.of());
    rig.meta.done(new Command.PutStream(rig.request(), TABLE, STREAM, bounded));

    for (int round = 0; round < 20; round++) {
      rig.produce(0, 0, 100);
      rig.topic.add(0, "x".repeat(100));
      rig.loop.run(5_000);
    }

    assertThat(rig.visible().size()).as("the good rows").isEqualTo(2_000);
  }

  @Test
  void noFlippedBitOfAFileIsReplayedOrPassesVerify() {
    rig.retention = Duration.ofHours(1);
    rig.putTable();
    rig.loop.run(2_000);
    rig.produce(0, -5, 1);
    rig.loop.run(2_000);
    rig.retention = null;
    rig.putTable();
    FileRef file = files().getFirst().file();
    byte[] sound = rig.objects.get(file.key());
    List<NeededFile> needed = List.of(new NeededFile("rejected records", file, null));

    for (int bit = 0; bit < 8 * sound.length; bit++) {
      byte[] damaged = sound.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      rig.objects.put(file.key(), damaged);
      Replayed step = rewriter().replay(rig.table(), STREAM, files(), List.of(), List.of(), 0, 0);
      assertThat(step.damage()).contains("checksum of " + file.key());
      assertThat(rig.committed()).isEmpty();
      assertThat(new Verify(rig.objects, true).faultsOf(needed, Set.of())).hasSize(1);
    }
    rig.objects.put(file.key(), sound);
    assertThat(new Verify(rig.objects, true).faultsOf(needed, Set.of())).isEmpty();
    assertThat(rewriter().replay(rig.table(), STREAM, files(), List.of(), List.of(), 0, 0).rows())
        .isOne();
  }

  @Test
  void aDamagedFileDoesNotKeepLaterHoursFromBeingMerged() {
    rig.retention = Duration.ofHours(1);
    rig.putTable();
    for (int commit = 0; commit < 22; commit++) {
      for (int tick = 0; commit == 2 && tick < 1_800; tick++) {
        rig.loop.run(2_000);
        rig.meta.apply(new Command.Tick());
      }
      rig.produce(0, -5, 1);
      rig.loop.run(2_000);
    }
    FileRef damaged = files().getFirst().file();
    rig.objects.put(damaged.key(), new byte[(int) damaged.length()]);

    rewriter().merge(TABLE, STREAM, files());

    assertThat(files()).extracting(RejectFile::records).containsExactly(1L, 1L, 20L);
  }

  @Test
  void aMissingFileDoesNotKeepLaterOnesFromBeingReplayed() {
    rejectOneRecordInEachOf(-5, -5, -5);
    rig.objects.delete(files().get(1).file().key());

    List<Replayed> steps = new ArrayList<>();
    for (long after = 0; after != Long.MAX_VALUE; after = steps.getLast().through()) {
      steps.add(rewriter().replay(rig.table(), STREAM, files(), List.of(), List.of(), after, 0));
    }

    assertThat(rig.committed()).hasSize(2);
    assertThat(files()).hasSize(1);
    assertThat(steps.get(1).damage()).contains(files().getFirst().file().key());
  }

  @Test
  void aRecordThatABackfillMayHaveAddedIsReplayedOnlyOnPurpose() {
    rejectOneRecordInEachOf(-6, -5, -4, -5);
    long lock = lockHour(-5);
    rig.meta.apply(new Command.CommitReplace(lock, null)).expect(Outcome.Done.class);

    Replayed first =
        rewriter().replay(rig.table(), STREAM, files(), rig.progress().refills(), List.of(), 0, 0);

    assertThat(List.of(first.rows(), first.rejected())).containsExactly(2L, 2L);
    assertThat(RejectedRecord.load(rig.objects, files().getFirst()).records())
        .allMatch(record -> record.reason().contains("ignoreReplaces"));
    assertThat(rewriter().replay(rig.table(), STREAM, files(), null, List.of(), 0, 0).rows())
        .isEqualTo(2);
    rig.assertAllCommittedOnce();
  }

  @Test
  void soIsOneThatAHeldLockMayAdd() {
    rejectOneRecordInEachOf(-6, -5);
    long lock = lockHour(-5);

    assertThat(replayHeeding(rig.progress().refills())).isEqualTo(1);

    rig.meta.apply(new Command.AbortReplace(lock, "given up", false));
    assertThat(replayHeeding(rig.progress().refills())).isEqualTo(1);
    rig.assertAllCommittedOnce();
  }

  @Test
  void soIsOneThatAWaitingBackfillMayAdd() {
    rejectOneRecordInEachOf(-6, -5);
    var hour = new Interval(Duration.ofHours(-5).toMillis(), Duration.ofHours(-4).toMillis());
    var spec =
        new JobSpec(
            TABLE,
            hour,
            "request",
            null,
            JobSpec.Kind.BACKFILL,
            JobSpec.Mode.COMMIT,
            null,
            null,
            null,
            List.of());
    long job = rig.meta.done(new Command.SubmitJob(rig.request(), spec));

    assertThat(replayHeeding(rig.progress().refills())).isEqualTo(1);

    rig.meta.apply(new Command.CancelJob(job));
    assertThat(replayHeeding(rig.progress().refills())).isEqualTo(1);
  }

  @Test
  void aReplayThatALockOvertakesIsRefused() {
    rejectOneRecordInEachOf(-5);
    List<Refill> before = rig.progress().refills();
    lockHour(-5);

    assertThatThrownBy(() -> replayHeeding(before)).hasMessageContaining("meanwhile");
  }

  private long replayHeeding(List<Refill> refills) {
    return rewriter().replay(rig.table(), STREAM, files(), refills, List.of(), 0, 0).rows();
  }

  @Test
  void aReplayCountsWhatTheFilterDrops() {
    rejectOneRecordInEachOf(0, 1);
    var filter = new Transform(List.of(), List.of(), "id > 0");
    rig.meta.done(
        new Command.PutTable(rig.request(), TABLE, rig.table().schema().transformedBy(filter)));

    assertThat(rewriter().replay(rig.table(), STREAM, files(), null, List.of(), 0, 0).rows())
        .isOne();
    assertThat(rig.progress().filtered()).isOne();
  }

  private long lockHour(int number) {
    long hour = Duration.ofHours(1).toMillis();
    var hours = new Interval(number * hour, (number + 1) * hour);
    return rig.meta.done(
        new Command.LockReplace(rig.request(), TABLE, hours, null, Duration.ofMinutes(1), 0));
  }

  /** They are too old, until the retention is taken away. */
  private void rejectOneRecordInEachOf(int... hours) {
    rig.retention = Duration.ofHours(1);
    rig.putTable();
    rig.loop.run(2_000);
    for (int hour : hours) {
      rig.produce(0, hour, 1);
      rig.loop.run(2_000);
    }
    rig.retention = null;
    rig.putTable();
  }
}
