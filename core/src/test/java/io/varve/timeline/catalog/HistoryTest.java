package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.HOUR;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.schema.TableSchema;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.ClaimJob;
import io.varve.timeline.command.Command.CommitReplace;
import io.varve.timeline.command.Command.DropBackup;
import io.varve.timeline.command.Command.DropSnapshot;
import io.varve.timeline.command.Command.DropTable;
import io.varve.timeline.command.Command.KeepBackup;
import io.varve.timeline.command.Command.PutSnapshot;
import io.varve.timeline.command.Command.PutTable;
import io.varve.timeline.command.Command.StagePart;
import io.varve.timeline.command.Command.SubmitJob;
import io.varve.timeline.command.Command.Undo;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Undo, named snapshots and erasure, and the files that each keeps. */
final class HistoryTest {
  private static final Duration UNDO_FOR = Duration.ofMinutes(10);
  private static final TableSchema SCHEMA = World.SCHEMA.undoableFor(UNDO_FOR);

  private final World world = new World();

  @BeforeEach
  void fill() {
    world.done(new PutTable(world.request(), TABLE, SCHEMA));
    world.push(H, List.of(1L, 2L));
  }

  @Test
  void replacesAreUndoneLatestFirstAndAppendsStay() {
    long first = replaceWith(10L);
    world.push(H, List.of(3L));
    long second = replaceWith(20L);
    world.push(H, List.of(4L));
    world.collectAfterGrace();
    world.restart();

    assertThat(world.refuses(undo(first), Reason.CONFLICT)).contains("Commit " + second);
    long job = world.done(undo(second));
    assertThat(world.rows()).containsExactly(3L, 4L, 10L);
    assertThat(world.done(undo(second))).as("a repeat").isEqualTo(job);
    world.refuses(world.mergeOf(H, world.bucket(H).committed()), Reason.CONFLICT);
    world.done(undo(first));
    assertThat(world.rows()).containsExactly(1L, 2L, 3L, 4L);

    world.single(world.mergeOf(H, world.bucket(H).committed())).expect(Outcome.Done.class);
    world.done(new Command.CondemnOrphans(List.copyOf(world.objects)));
    world.collectAfterGrace();
    assertThat(world.objects).hasSize(1);
  }

  @Test
  void onlyAReplacesInputOutlastsTheGraceAndOnlyForUndoFor() {
    long commit = replaceWith(10L);
    for (long id = 3; id < 9; id++) {
      world.push(H, List.of(id));
      world.single(world.mergeOf(H, world.bucket(H).sides().getLast())).expect(Outcome.Done.class);
    }
    world.collectAfterGrace();
    assertThat(world.objects).as("the input, the output and the appends").hasSize(3);

    world.pass(UNDO_FOR);
    assertThat(world.refuses(undo(commit), Reason.CONFLICT)).contains("undoFor");
    world.single(world.mergeOf(H, world.bucket(H).committed())).expect(Outcome.Done.class);
    world.collectAfterGrace();
    assertThat(world.objects).hasSize(1);
  }

  @Test
  void aCompactionIsNoObstacleAndMustKeepToTheCut() {
    long commit = replaceWith(10L);
    world.push(H, List.of(3L));
    long mixing = claim(new JobSpec(TABLE, THE_HOUR, null, null));
    world.stage(mixing, 0, H, List.of(3L, 10L));
    world.refuses(new CommitReplace(mixing, null), Reason.MISMATCH);
    world.done(new Command.AbortReplace(mixing, "wrong", false));

    long lock = claim(new JobSpec(TABLE, THE_HOUR, null, null));
    world.submit(new StagePart(lock, 0, List.of(world.upload(H, List.of(10L))), true, 0, 0));
    world.stage(lock, 1, H, List.of(3L));
    world.commit(lock);
    long running = claim(new JobSpec(TABLE, THE_HOUR, null, null));
    world.done(undo(commit));
    assertThat(world.rows()).containsExactly(1L, 2L, 3L);
    world.refuses(new CommitReplace(running, null), Reason.FENCED);
  }

  @Test
  void aRunningReplaceIsAnObstacle() {
    long commit = replaceWith(10L);
    world.lock(THE_HOUR);
    assertThat(world.refuses(undo(commit), Reason.CONFLICT)).contains("is changing those hours");
  }

  @Test
  void retentionIsUndoneOnceItIsLengthened() {
    world.push(H - 100 * HOUR, List.of(7L));
    TableSchema brief = World.schema(Duration.ofHours(1), SCHEMA.columns().getLast());
    world.done(new PutTable(world.request(), TABLE, brief.undoableFor(UNDO_FOR)));
    world.collectAfterGrace();
    assertThat(world.rows()).containsExactly(1L, 2L);
    long commit = world.catalog.image().history(TABLE).changes().getFirst().commit();
    assertThat(world.refuses(undo(commit), Reason.CONFLICT)).contains("lengthen");
    world.done(new PutTable(world.request(), TABLE, SCHEMA));
    world.done(undo(commit));
    assertThat(world.rows()).containsExactly(1L, 2L, 7L);
  }

  @Test
  void aRetentionStepIsKnownThoughAStreamStillWritesItsBucket() {
    world.push(H - 100 * HOUR, List.of(7L));
    world.join("writer", Node.WRITER);
    world.startStream(1);
    new FakeWriter(world, 0).read(H - 100 * HOUR, 2);
    TableSchema brief = World.schema(Duration.ofHours(1), SCHEMA.columns().getLast());
    world.done(new PutTable(world.request(), TABLE, brief.undoableFor(UNDO_FOR)));
    world.submit(new Command.Tick());

    assertThat(world.rows()).doesNotContain(7L);
    assertThat(world.catalog.image().retainedFrom(TABLE)).isEqualTo(H - 99 * HOUR);
  }

  @Test
  void aDroppedTableReturnsWithItsPositionsAndItsHistory() {
    world.join("writer", Node.WRITER);
    world.startStream(1);
    FakeWriter writer = new FakeWriter(world, 0);
    writer.read(H + HOUR, 2);
    writer.send(writer.prepare());
    world.single(world.pushOf("p", 0, H + HOUR, List.of(-5L)));
    List<Long> original = world.rows();
    long replace = replaceWith(-10L);
    long drop = world.done(new DropTable(world.request(), TABLE));
    world.collectAfterGrace();
    world.restart();

    world.refuses(new Undo(world.request(), TABLE, drop, "me", false), Reason.FORBIDDEN);
    world.done(new PutTable(world.request(), TABLE, SCHEMA));
    assertThat(world.refuses(undo(drop), Reason.CONFLICT)).contains("drop that first");
    world.done(new DropTable(world.request(), TABLE));
    world.done(undo(drop));
    world.done(undo(replace));
    assertThat(world.rows()).isEqualTo(original);
    assertThat(world.offsets()).containsEntry(0, 2L);
    assertThat(world.catalog.image().positions(TABLE).producers()).containsEntry("p", 1L);
  }

  @Test
  void aSnapshotKeepsItsOwnFilesUntilNoBackupHasIt() {
    replaceWith(10L);
    long commit = world.done(new PutSnapshot(world.request(), "march"));
    replaceWith(20L);
    assertThat(world.done(new PutSnapshot(world.request(), "march"))).isEqualTo(commit);
    world.pass(UNDO_FOR);
    world.collectAfterGrace();
    world.restart();
    assertThat(world.input(commit, Interval.ALL)).containsExactly(10L);
    assertThat(world.objects).as("not what undo kept when it was taken").hasSize(2);

    long backup = world.follower.commit();
    world.done(new KeepBackup(world.request(), backup, world.follower.nextOrigin()));
    world.done(new DropSnapshot(world.request(), "march"));
    world.collectAfterGrace();
    assertThat(world.objects).hasSize(2);
    world.done(new DropBackup(backup));
    world.collectAfterGrace();
    assertThat(world.objects).hasSize(1);
  }

  @Test
  void anErasureIsDueOnceOnlySnapshotsHoldItsRowsAndIsConfirmedOnceNoneDoes() {
    long replace = replaceWith(10L, 11L);
    world.done(new PutSnapshot(world.request(), "march"));
    long backup = world.follower.commit();
    world.done(new KeepBackup(world.request(), backup, world.follower.nextOrigin()));
    long lock =
        claim(
            new JobSpec(
                TABLE,
                Interval.ALL,
                "sql",
                null,
                JobSpec.Kind.DELETE,
                JobSpec.Mode.FINAL,
                null,
                null,
                null,
                List.of()));
    Entry.Key input = world.bucket(H).committed().getFirst().key();
    var edit = new Command.Edit(H, input, List.of(world.upload(H, List.of(11L))));
    world.submit(new Command.StageEdits(lock, 0, List.of(edit))).expect(Outcome.Staged.class);
    long commit = world.commit(lock);
    world.refuses(undo(commit), Reason.CONFLICT);
    world.refuses(undo(replace), Reason.CONFLICT);

    world.collectAfterGrace();
    assertThat(world.catalog.image().erasuresDue()).isEmpty();
    world.done(new DropBackup(backup));
    world.collectAfterGrace();
    long job = world.catalog.image().erasuresDue().getFirst().id();
    world.done(new Command.ConfirmErased(job));
    assertThat(world.follower.job(job).shownState()).isEqualTo(Job.State.RUNNING);
    assertThat(world.follower.job(job).erasure().snapshots()).containsExactly("march");
    assertThat(world.objects).as("the snapshot's, and the output").hasSize(2);

    world.done(new PutSnapshot(world.request(), "april"));
    world.done(new Command.DropSnapshot(world.request(), "march"));
    assertThat(world.follower.job(job).erasure().snapshots()).isEmpty();
    assertThat(world.catalog.image().erasuresDue()).as("while its files stay").isEmpty();
    world.collectAfterGrace();
    assertThat(world.catalog.image().erasuresDue()).hasSize(1);
    assertThat(world.objects).hasSize(1);
    world.done(new Command.ConfirmErased(job));
    assertThat(world.follower.job(job).shownState()).isEqualTo(Job.State.SUCCEEDED);
    assertThat(world.rows()).containsExactly(11L);
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE / 3, Long.MIN_VALUE / 5})
  void aJobsSumsAreTrueThoughTheyPassSixtyFourBits(long value) {
    long lock = claim(new JobSpec(TABLE, World.hours(0, 1), "sql", null));
    String pack = world.newObject(world.worker);
    world.submit(
        new StagePart(
            lock,
            0,
            Stream.generate(() -> world.segment(pack, H, List.of(value))).limit(40).toList()));
    world.catalog.apply(world.wall, List.of(new CommitReplace(lock, 1)));
    Job.Figures figures = world.catalog.timeline().jobs().getLast().figures();
    assertThat(figures.after().trueSum(0))
        .isEqualTo(BigInteger.valueOf(value).multiply(BigInteger.valueOf(40)));
  }

  @Test
  void aLargeJobIsAddedUpInSharesThatMissNoBucket() {
    long lock = claim(new JobSpec(TABLE, World.hours(-2, 2), "sql", null));
    for (long hour = -2; hour < 2; hour++) {
      long start = H + hour * HOUR;
      String pack = world.newObject(world.worker);
      world.submit(
          new StagePart(
              lock,
              hour,
              Stream.generate(() -> world.segment(pack, start, List.of(5L)))
                  .limit(6_000)
                  .toList()));
      world.submit(new Command.CountRows(lock));
    }
    // The rows repeat, so this commit goes past the world's own checks.
    world.catalog.apply(world.wall, List.of(new CommitReplace(lock, 4)));
    Job.Figures figures = world.catalog.timeline().jobs().getLast().figures();
    assertThat(figures.before()).isEqualTo(new Job.Tally(2, List.of(3L)));
    assertThat(figures.after()).isEqualTo(new Job.Tally(24_000, List.of(120_000L)));
  }

  private long replaceWith(Long... rows) {
    long lock = world.lock(THE_HOUR);
    world.stage(lock, 0, H, List.of(rows));
    return world.commit(lock);
  }

  private long claim(JobSpec spec) {
    long job = world.done(new SubmitJob(world.request(), spec));
    return world.done(new ClaimJob(world.request(), job, world.worker));
  }

  private Undo undo(long commit) {
    return new Undo(world.request(), TABLE, commit, "me", true);
  }
}
