package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.HOUR;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.cluster.metadata.MetaApi;
import io.varve.known.KnownBug;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.Task;
import io.varve.timeline.Tombstones;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What races, locks, snapshots and records could keep of a row that a final job has erased. */
final class ErasureRulesTest {
  private static final long ID = 771_234_567_891L;
  private static final String OTHER = "other";

  private final World world = new World();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLateMergeCannotKeepTheRowBesideAnotherHour(boolean erasedHourFirst) {
    world.push(H, List.of(ID, 1L));
    world.push(H + HOUR, List.of(2L));
    String pack = world.newObject(world.worker);
    List<Command.Swap> swaps = Stream.of(H, H + HOUR).map(hour -> swap(hour, pack)).toList();
    erase();
    world.submit(
        new Command.Merge(world.request(), TABLE, erasedHourFirst ? swaps : swaps.reversed()));
    world.done(new Command.CondemnOrphans(List.of(pack)));
    world.collectAfterGrace();
    assertThat(world.objects).doesNotContain(pack);
    assertThat(world.rows()).containsExactly(1L, 2L);
  }

  @Test
  void aSnapshotOfStagedRowsIsNamed() {
    long lock = world.lock(THE_HOUR);
    world.stage(lock, 0, H, List.of(ID, 1L));
    world.done(new Command.PutSnapshot(world.request(), "nightly"));
    world.commit(lock);
    assertThat(erase().erasure().snapshots()).containsExactly("nightly");
  }

  @Test
  @KnownBug(id = "N4538", failsWith = "the erasure beside a snapshot")
  void anErasureEndsThoughAnEarlierSnapshotHasItsTable() {
    world.push(H, List.of(ID, 1L));
    world.done(new Command.PutSnapshot(world.request(), "nightly"));
    long erasure = erase().id();

    for (int round = 0; round < 3; round++) {
      world.collectAfterGrace();
      world.submit(new Command.ConfirmErased(erasure));
    }

    assertThat(world.follower.job(erasure).shownState())
        .as("the erasure beside a snapshot")
        .isEqualTo(Job.State.SUCCEEDED);
  }

  @Test
  void theOldestTombstonesGiveWayAndTheRestOutliveADrop() {
    world.done(
        new Command.PutTable(world.request(), TABLE, World.SCHEMA.undoableFor(Duration.ofDays(1))));
    int most = Tombstones.MAX_OF_AN_ERASURE;
    for (long[] range : new long[][] {{0, most}, {most, 2L * most}, {-3, 0}}) {
      var some = new Tombstones(form(0), THE_HOUR, LongStream.range(range[0], range[1]).toArray());
      long lock = claim(TABLE, JobSpec.Mode.FINAL, "DELETE");
      world.done(
          new Command.CommitReplace(
              lock, null, null, 0, null, new Tombstones.Left(List.of(some), 9, true), null));
    }
    assertThat(world.follower.jobs().getLast().erasure().withoutTombstone()).isEqualTo(9);
    long drop = world.done(new Command.DropTable(world.request(), TABLE));
    world.restart();
    world.done(new Command.Undo(world.request(), TABLE, drop, "test", true));

    long[] kept = world.follower.requireTable(TABLE).tombstones().getFirst().digests();
    assertThat(kept.length).isEqualTo(TombstoneRules.MAX_TOMBSTONES);
    assertThat(List.of(kept[0], kept[kept.length - 1])).containsExactly(3L, -1L);
    world.done(new Command.DropTombstones(world.request(), TABLE));
    assertThat(world.follower.requireTable(TABLE).tombstones()).isEmpty();
  }

  /** N4204. */
  @Test
  void noTombstoneIsEvictedOrLeftOutUnasked() {
    int most = Tombstones.MAX_OF_AN_ERASURE;
    var whole = new Tombstones(form(0), THE_HOUR, LongStream.range(0, most).toArray());
    var loose =
        new Tombstones(
            new Tombstones.Form(
                List.of(0), List.of(0), List.of(), List.of(), 0, Tombstones.Scope.REPLACES),
            THE_HOUR,
            whole.sums());
    long lock = claim(TABLE, JobSpec.Mode.FINAL, "DELETE");
    world.refuses(leaving(lock, new Tombstones.Left(List.of(whole), 1)), Reason.CONFLICT);
    world.done(leaving(lock, new Tombstones.Left(List.of(whole, loose), 0)));
    List<Tombstones> kept = world.table().tombstones();

    var one = new Tombstones.Left(List.of(new Tombstones(form(0), THE_HOUR, new long[] {-1})), 0);
    world.refuses(leaving(claim(TABLE, JobSpec.Mode.FINAL, "DELETE"), one), Reason.CONFLICT);
    assertThat(world.table().tombstones()).isEqualTo(kept);
  }

  private static Command leaving(long lock, Tombstones.Left left) {
    return new Command.CommitReplace(lock, null, null, 0, null, left, null);
  }

  @Test
  void sparesGiveWayBeforeAnyRowDoes() {
    int most = Tombstones.MAX_OF_AN_ERASURE;
    for (int spares : new int[] {0, 4, 1}) {
      var some = new Tombstones(form(spares), THE_HOUR, LongStream.range(0, most).toArray());
      var left = new Tombstones.Left(List.of(some), 0);
      long lock = claim(TABLE, JobSpec.Mode.FINAL, "DELETE");
      world.done(new Command.CommitReplace(lock, null, null, 0, null, left, null));
    }

    List<Tombstones> kept = world.follower.requireTable(TABLE).tombstones();
    assertThat(kept).extracting(Tombstones::rows).containsExactly(most, most / 5, most / 2);
    assertThat(kept).extracting(each -> each.form().spares()).containsExactly(0, 1, 0);
    assertThat(kept.get(1).sums()).startsWith(0, 1, 5, 6);
  }

  @Test
  void aReplaceFromOutsideMakesItsRowsForeignAndNoOthers() {
    world.push(H, List.of(ID));
    assertThat(world.table().foreignTimes()).isEqualTo(Interval.NONE);

    long lock = world.lock(World.hours(5, 9));
    world.stage(lock, 0, World.hours(6, 7).start(), List.of(1L));
    world.commit(lock);
    world.restart();

    assertThat(world.follower.requireTable(TABLE).foreignTimes()).isEqualTo(World.hours(6, 7));
  }

  @Test
  void theLargestErasureFitsACommand() {
    long[] sums = new Random(1).longs(Tombstones.MAX_OF_AN_ERASURE).toArray();
    var some = new Tombstones(form(0), THE_HOUR, sums);
    var left = new Tombstones.Left(List.of(some, some), 0);
    Command commit = new Command.CommitReplace(1, null, null, 0, null, left, null);

    assertThat(Mappers.BINARY.writerFor(Command.class).writeValueAsBytes(commit).length)
        .isLessThan(MetaApi.MAX_COMMAND_BYTES);
  }

  private static Tombstones.Form form(int spares) {
    return new Tombstones.Form(List.of(0), List.of(0), List.of(), List.of(), spares);
  }

  @Test
  void noRecordKeepsAStatementAnErrorOrASum() {
    world.push(H, List.of(ID, 1L));
    world.done(new Command.PutTable(world.request(), OTHER, World.SCHEMA));
    long failed = claim(TABLE, JobSpec.Mode.COMMIT, "DELETE FROM clicks WHERE id = " + ID);
    world.done(new Command.AbortReplace(failed, ID + " does not fit", false));
    world.refuses(new Command.BeginPart(world.request(), failed, 0, world.worker), Reason.FENCED);
    world.commit(claim(OTHER, JobSpec.Mode.DRY_RUN, "SELECT * FROM Clicks WHERE id = " + ID));
    world.commit(claim(OTHER, JobSpec.Mode.DRY_RUN, "DELETE FROM other"));
    Job erasure = erase();

    assertThat(new String(World.bytes(world.catalog.image()), ISO_8859_1)).doesNotContain("" + ID);
    assertThat(erasure.figures().before()).isEqualTo(new Job.Tally(2, List.of()));
    assertThat(world.follower.jobs().get(2).spec().statement()).isEqualTo("DELETE FROM other");
  }

  @Test
  void aLockOnAnotherTableKeepsItsOwnInputAndNotTheRow() {
    world.push(H, List.of(ID, 1L));
    long other = world.done(new Command.PutTable(world.request(), OTHER, World.SCHEMA));
    var own = world.upload(H, List.of(5L));
    var batch = new Command.Batch(null, 0, 0, List.of(own));
    world.single(new Command.Push(world.request(), OTHER, other, List.of(batch)));
    long lock = lockOther();
    long emptying =
        world.done(new Command.LockReplace(world.request(), OTHER, THE_HOUR, null, World.LEASE));
    world.commit(emptying);
    world.single(world.mergeOf(H, world.bucket(H).committed())).expect(Outcome.Done.class);
    world.collectAfterGrace();

    erase();
    assertThat(world.catalog.image().input(lock).table(TABLE)).isNull();
    world.restart();
    world.collectAfterGrace();
    assertThat(world.catalog.image().erasuresDue()).hasSize(1);
    assertThat(world.objects)
        .as("the lock's, and the output")
        .hasSize(2)
        .contains(own.file().key());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJobOnAnotherTableStartsAgainOnlyIfItReadsThisOne(boolean reads) {
    world.push(H, List.of(ID, 1L));
    world.done(new Command.PutTable(world.request(), OTHER, World.SCHEMA));
    claim(OTHER, JobSpec.Mode.COMMIT, "SELECT * FROM " + (reads ? TABLE : OTHER));
    erase();
    assertThat(world.follower.jobs().getFirst().state())
        .isEqualTo(reads ? Job.State.QUEUED : Job.State.RUNNING);
    if (reads) {
      world.done(new Command.CancelJob(world.follower.jobs().getFirst().id()));
    }
    world.collectAfterGrace();
    assertThat(world.catalog.image().erasuresDue()).hasSize(1);
    assertThat(world.objects).as("the output, and a running job's request").hasSize(reads ? 1 : 2);
  }

  @Test
  void aBackupKeepsItsJobsInputThroughAnErasure() {
    world.push(H, List.of(ID, 1L));
    world.done(new Command.PutTable(world.request(), OTHER, World.SCHEMA));
    claim(OTHER, JobSpec.Mode.COMMIT, "SELECT * FROM clicks");
    world.single(world.mergeOf(H, world.bucket(H).committed())).expect(Outcome.Done.class);
    world.collectAfterGrace();
    CatalogImage backup = world.catalog.image();
    var then = backup.timeline();
    world.done(new Command.KeepBackup(world.request(), then.commit(), then.nextOrigin()));

    erase();
    world.collectAfterGrace();

    assertThat(NeededFile.in(backup))
        .filteredOn(each -> !world.objects.contains(each.file().key()))
        .as("deleted under the backup")
        .isEmpty();
  }

  @Test
  void erasuresNeverFailAJobThatTheyStartAgain() {
    world.push(H, List.of(ID, 1L));
    world.done(new Command.PutTable(world.request(), OTHER, World.SCHEMA));
    long job = submit(OTHER, JobSpec.Mode.COMMIT, "SELECT * FROM clicks");
    for (int i = 0; i < 12; i++) {
      world.done(new Command.ClaimJob(world.request(), job, world.worker));
      erase();
      assertThat(world.follower.jobs().getFirst().state()).isEqualTo(Job.State.QUEUED);
    }
  }

  @Test
  void anErasureOutlastsTheRequestOfAnEarlierJobThatReadsTheTable() {
    world.push(H, List.of(ID, 1L));
    world.done(new Command.PutTable(world.request(), OTHER, World.SCHEMA));
    long job = submit(OTHER, JobSpec.Mode.COMMIT, "SELECT * FROM clicks WHERE id <> " + ID);
    String request = world.follower.jobs().getFirst().spec().request().key();
    erase();
    lockOther();
    world.collectAfterGrace();
    assertThat(world.catalog.image().erasuresDue()).as("while it is queued").isEmpty();

    world.done(new Command.CancelJob(job));
    assertThat(world.catalog.image().erasuresDue()).as("within the grace").isEmpty();
    world.collectAfterGrace();
    assertThat(world.objects).doesNotContain(request);
    assertThat(world.catalog.image().erasuresDue()).hasSize(1);
  }

  @Test
  void anErasureDoesNotWaitForAJobThatALockHoldsUp() {
    world.push(H, List.of(ID, 1L));
    world.done(new Command.PutTable(world.request(), OTHER, World.SCHEMA));
    lockOther();
    submit(OTHER, JobSpec.Mode.COMMIT, "SELECT * FROM clicks");
    erase();
    for (int grace = 0; grace < 5; grace++) {
      world.collectAfterGrace();
    }

    assertThat(world.catalog.image().erasuresDue())
        .as("the erasure beside a job that cannot start")
        .hasSize(1);
  }

  @Test
  void anErasureFailsNoJobThatOnlyWaitsForAWorker() {
    world.push(H, List.of(ID, 1L));
    world.done(new Command.PutTable(world.request(), OTHER, World.SCHEMA));
    submit(OTHER, JobSpec.Mode.COMMIT, "SELECT * FROM clicks");
    erase();

    world.pass(Duration.ofMinutes(10));

    assertThat(world.follower.jobs().getFirst().state()).isEqualTo(Job.State.QUEUED);
  }

  @Test
  void aLockOnAnotherTableDoesNotInheritTheRowFromASnapshot() {
    world.push(H, List.of(ID, 1L));
    String erased = world.bucket(H).committed().getFirst().stored().file().key();
    world.done(new Command.PutTable(world.request(), OTHER, World.SCHEMA));
    world.done(new Command.PutSnapshot(world.request(), "nightly"));
    lockOther();
    long erasure = erase().id();
    world.collectAfterGrace();
    world.done(new Command.ConfirmErased(erasure));
    world.restart();

    world.done(new Command.DropSnapshot(world.request(), "nightly"));
    world.collectAfterGrace();
    assertThat(world.objects).doesNotContain(erased);
  }

  private Command.Swap swap(long hour, String pack) {
    List<Entry> inputs = world.bucket(hour).committed();
    return new Command.Swap(
        hour,
        inputs.stream().map(Entry::key).toList(),
        List.of(world.segment(pack, hour, world.rowsOf(inputs))));
  }

  private Job erase() {
    long lock = claim(TABLE, JobSpec.Mode.FINAL, "DELETE FROM clicks WHERE id = ?");
    Entry.Key input = world.bucket(H).committed().getFirst().key();
    var edit = new Command.Edit(H, input, List.of(world.upload(H, List.of(1L))));
    world.submit(new Command.StageEdits(lock, 0, List.of(edit))).expect(Outcome.Staged.class);
    world.commit(lock);
    return world.follower.jobs().getLast();
  }

  @Test
  void evenADeletedStreamsRejectedRecordsGoButOnlyWithConsent() {
    world.push(H, List.of(ID, 1L));
    world.join("writer", Node.WRITER);
    world.startStream(1);
    Task task = new FakeWriter(world, 0).task;
    var file = new FileRef(world.newObject(task.session()), 0, 9);
    world.submit(
        new Command.CommitAppend(
            task.id(), 1, List.of(), List.of(), List.of(), 2, file, List.of(), 0, 0, 0));
    world.done(new Command.DeleteStream(world.request(), TABLE, World.STREAM));

    long lock = claim(TABLE, JobSpec.Mode.FINAL, "DELETE");
    world.refuses(new Command.CommitReplace(lock, null), Reason.CONFLICT);
    assertThat(world.catalog.image().keptRejects()).as("N4202").hasSize(1);

    world.done(leaving(lock, new Tombstones.Left(List.of(), 0, true)));
    assertThat(world.follower.jobs().getLast().erasure().rejectedRecords()).isEqualTo(2);
    assertThat(world.catalog.image().keptRejects()).isEmpty();
    world.collectAfterGrace();
    assertThat(world.objects).doesNotContain(file.key());
  }

  private long lockOther() {
    return world.done(
        new Command.LockReplace(
            world.request(), OTHER, World.hours(5, 6), null, Duration.ofDays(1)));
  }

  private long claim(String table, JobSpec.Mode mode, String statement) {
    long job = submit(table, mode, statement);
    return world.done(new Command.ClaimJob(world.request(), job, world.worker));
  }

  /** With no sources, as an earlier release's job has, so that its statement must tell. */
  private long submit(String table, JobSpec.Mode mode, String statement) {
    var request = new FileRef(world.newObject(world.worker), 0, 1);
    var spec =
        new JobSpec(
            table,
            Interval.ALL,
            null,
            null,
            JobSpec.Kind.DELETE,
            mode,
            request,
            statement,
            null,
            null);
    return world.done(new Command.SubmitJob(world.request(), spec));
  }
}
