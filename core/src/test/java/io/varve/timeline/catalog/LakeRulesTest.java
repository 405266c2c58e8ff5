package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static io.varve.timeline.catalog.World.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.known.KnownBug;
import io.varve.timeline.FilePrints;
import io.varve.timeline.JobSpec;
import io.varve.timeline.JobSpec.Kind;
import io.varve.timeline.JobSpec.Mode;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class LakeRulesTest {
  private final World world = new World();

  @BeforeEach
  void fill() {
    world.push(H, ids(0, 3));
  }

  @Test
  void aLoadWaitsForNoLockAndIsCarriedByIt() {
    long load = claim(submit(Kind.LOAD, Mode.COMMIT, 0));
    world.stage(load, 0, H, ids(10, 12));
    long outside = world.lock(THE_HOUR);
    assertThat(world.rows()).isEqualTo(ids(0, 3));

    world.commit(load);
    assertThat(world.rows()).containsExactly(0L, 1L, 2L, 10L, 11L);
    world.commit(outside);

    assertThat(world.rows()).isEqualTo(ids(10, 12));
  }

  @Test
  void theFilesThatNoJobHasMetForLongestAreForgottenAtTheBound() {
    int each = TakenFileRules.MAX_FILES / 2 - 2 * TakenFileRules.FILES_A_JOB;
    long first = take(1, each, List.of());
    take(2, each, List.of());
    take(0, 0, List.of(first));
    world.restart();

    long third = take(3, each, List.of());

    var search =
        new TakenFiles.Search(world.follower.requireTable(TABLE).id(), new long[] {1, 2, 3});
    assertThat(world.catalog.image().takenFiles(search).jobs())
        .extracting(TakenFiles::commit)
        .containsExactly(first, third);
  }

  @Test
  @KnownBug(id = "N4533", failsWith = "the jobs that took the first file")
  void aFileIsKnownHoweverManyOthersFollow() {
    long first = take(1, 1, List.of());
    take(2, TakenFileRules.MAX_FILES / 2, List.of());
    take(3, TakenFileRules.MAX_FILES / 2, List.of());

    var search = new TakenFiles.Search(world.table().id(), new long[] {1});
    assertThat(world.catalog.image().takenFiles(search).jobs())
        .extracting(TakenFiles::commit)
        .as("the jobs that took the first file")
        .containsExactly(first);
  }

  private long take(long path, int files, List<Long> used) {
    var prints = FilePrints.of(Collections.nCopies(files, new FilePrints.Print(path, 0, 0)));
    long lock = claim(submit(Kind.LOAD, Mode.COMMIT, 0));
    return world.done(
        new Command.CommitReplace(
            lock, null, null, 0, new TakenFiles.Claim(prints, true, used, 0), null, null));
  }

  @Test
  void aBackfillCommitsALockFromOutsideAtItsCut() {
    world.done(
        new Command.PutTable(world.request(), TABLE, World.SCHEMA.undoableFor(Duration.ofDays(1))));
    long exportedAt = world.push(H, ids(3, 4));
    world.push(H, ids(4, 5));
    long outside = world.done(world.lockOf(THE_HOUR, exportedAt));
    long job = submit(Kind.BACKFILL, Mode.COMMIT, outside);
    long attempt = claim(job);
    world.stage(attempt, 0, H, ids(10, 12));
    world.restart();

    long commit = world.commit(attempt);

    assertThat(world.rows()).containsExactly(4L, 10L, 11L);
    assertThat(world.follower.job(job).figures().before().rows()).isEqualTo(4);
    assertThat(world.commit(outside)).isEqualTo(commit);
    assertThat(world.catalog.image().thaw().pinned).isEmpty();
    world.done(new Command.Undo(world.request(), TABLE, commit, "test", false));
    assertThat(world.rows()).isEqualTo(ids(0, 5));
  }

  @Test
  void aLockThatAJobFillsNeitherExpiresNorTakesRowsFromOthers() {
    long outside = world.lock(THE_HOUR);
    long job = submit(Kind.BACKFILL, Mode.COMMIT, outside);
    world.pass(World.LEASE.multipliedBy(2));

    world.refuses(new Command.CommitReplace(outside, null), Reason.CONFLICT);
    world.refuses(
        new Command.StagePart(outside, 0, List.of(world.upload(H, ids(7, 8)))), Reason.CONFLICT);
    world.refuses(submission(Kind.BACKFILL, Mode.COMMIT, outside), Reason.CONFLICT);

    world.done(new Command.CancelJob(job));
    world.pass(World.LEASE.dividedBy(2));
    assertThat(world.follower.lock(outside)).isNotNull();
    world.pass(World.LEASE);
    assertThat(world.follower.locks()).isEmpty();
  }

  @Test
  void aDryRunLeavesTheLockAndALockThatIsGivenUpFencesItsJob() {
    long outside = world.lock(THE_HOUR);
    world.commit(claim(submit(Kind.BACKFILL, Mode.DRY_RUN, outside)));
    long attempt = claim(submit(Kind.BACKFILL, Mode.COMMIT, outside));
    world.stage(attempt, 0, H, ids(10, 12));

    world.done(new Command.AbortReplace(outside, "it was given up", false));

    world.refuses(new Command.CommitReplace(attempt, null), Reason.FENCED);
    assertThat(world.rows()).isEqualTo(ids(0, 3));
  }

  @Test
  void anExportKeepsItsCommitThroughAReplaceAndALostAttempt() {
    long job = submit(Kind.EXPORT, Mode.COMMIT, 0);
    long first = claim(job);
    String file = world.bucket(H).committed().getFirst().stored().file().key();
    world.done(
        new Command.PutTable(world.request(), TABLE, World.SCHEMA.undoableFor(Duration.ZERO)));
    world.commit(world.lock(THE_HOUR));
    world.done(new Command.AbortReplace(first, "storage is down", true));
    world.collectAfterGrace();

    assertThat(world.input(claim(job), THE_HOUR)).isEqualTo(ids(0, 3));
    assertThat(world.objects).contains(file);
    assertThat(world.follower.job(job).lockCommit()).isEqualTo(first);
  }

  @Test
  void anErasureMovesAnExportToALaterCommit() {
    long job = submit(Kind.EXPORT, Mode.COMMIT, 0);
    claim(job);
    var erasure =
        new JobSpec(
            TABLE, Interval.ALL, "sql", null, Kind.DELETE, Mode.FINAL, null, null, null, List.of());
    world.commit(claim(world.done(new Command.SubmitJob(world.request(), erasure))));

    long second = claim(job);
    world.commit(second);

    assertThat(world.follower.job(job).lockCommit()).isEqualTo(second);
    assertThat(world.catalog.image().thaw().pinned).isEmpty();
  }

  @Test
  void aReaderHasTwoUnfinishedExportsWhichEndWithItsRights() {
    long first = world.done(exportBy("acme"));
    claim(first);
    world.done(exportBy("acme"));
    world.refuses(exportBy("acme"), Reason.LIMIT);
    world.done(exportBy("bolt"));
    world.restart();

    world.done(new Command.RefuseJob(first, "its token was removed"));

    assertThat(world.follower.job(first).finished()).isTrue();
    world.done(exportBy("acme"));
  }

  private Command exportBy(String reader) {
    var spec =
        new JobSpec(
            TABLE,
            Interval.NONE,
            "request",
            null,
            Kind.EXPORT,
            Mode.COMMIT,
            null,
            null,
            reader,
            List.of(TABLE));
    return new Command.SubmitJob(world.request(), spec.byAReaderWith(1));
  }

  @Test
  void noPartIsTakenBehindTheRetention() {
    keepOneSecond();
    long earlier = H - 2 * World.HOUR;
    var replace = new JobSpec(TABLE, World.hours(-2, -1), "sql", null);
    long attempt = claim(world.done(new Command.SubmitJob(world.request(), replace)));
    long outside = world.lock(World.hours(-3, -2));

    assertThat(world.refuses(part(attempt, earlier), Reason.INVALID))
        .contains("behind the retention");
    world.refuses(part(outside, earlier - World.HOUR), Reason.INVALID);
    world.stage(world.lock(World.hours(-1, 0)), 0, H - World.HOUR, ids(7, 8));
  }

  @Test
  void butAnHourThatExpiresMeanwhileFailsNothing() {
    keepOneSecond();
    long oldest = H - World.HOUR;
    long load = claim(submit(Kind.LOAD, Mode.COMMIT, 0));
    long outside = world.lock(World.hours(-1, 0));
    world.pass(Duration.ofSeconds(4));
    world.stage(load, 0, oldest, ids(7, 8));
    world.commit(load);

    world.stage(outside, 0, oldest, ids(8, 9));
    world.commit(outside);
    world.pass(Duration.ofSeconds(2));

    assertThat(world.rows()).isEqualTo(ids(0, 3));
  }

  private void keepOneSecond() {
    var schema = World.schema(Duration.ofSeconds(1), World.SCHEMA.columns().get(1));
    world.done(new Command.PutTable(world.request(), TABLE, schema));
  }

  private Command part(long lock, long bucket) {
    return new Command.StagePart(lock, 0, List.of(world.upload(bucket, ids(7, 8))));
  }

  private Command submission(Kind kind, Mode mode, long replace) {
    return new Command.SubmitJob(
        world.request(),
        new JobSpec(
            TABLE,
            replace == 0 ? Interval.NONE : THE_HOUR,
            "request",
            null,
            kind,
            mode,
            null,
            null,
            null,
            List.of(TABLE),
            null,
            replace));
  }

  private long submit(Kind kind, Mode mode, long replace) {
    return world.done(submission(kind, mode, replace));
  }

  private long claim(long job) {
    return world.done(new Command.ClaimJob(world.request(), job, world.worker));
  }
}
