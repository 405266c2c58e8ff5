package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static io.varve.timeline.catalog.World.ids;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.AbortReplace;
import io.varve.timeline.command.Command.Batch;
import io.varve.timeline.command.Command.CancelJob;
import io.varve.timeline.command.Command.ClaimJob;
import io.varve.timeline.command.Command.CloseSession;
import io.varve.timeline.command.Command.CommitReplace;
import io.varve.timeline.command.Command.DropTable;
import io.varve.timeline.command.Command.Push;
import io.varve.timeline.command.Command.PutTable;
import io.varve.timeline.command.Command.StagePart;
import io.varve.timeline.command.Command.SubmitJob;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A job that starts again has the cut and the input of its first lock. */
final class JobAttemptsTest {
  private static final String STAGING = "staging";

  private final World world = new World();
  private long job;
  private long first;

  enum Mishap {
    LOST_WORKER,
    PASSING_ERROR,
    ERASURE,
    RESTORE
  }

  @BeforeEach
  void startAJobAndAppendUnderItsLock() {
    world.done(new PutTable(world.request(), STAGING, World.SCHEMA));
    stage(ids(100, 103));
    world.push(H, ids(0, 3));
    job = submit(TABLE, THE_HOUR, JobSpec.Kind.REPLACE, JobSpec.Mode.COMMIT);
    first = claim(job);
    world.stage(first, 0, H, ids(50, 52));
    world.push(H, ids(3, 5));
  }

  @ParameterizedTest
  @EnumSource
  void appendsSinceTheFirstLockAreCarried(Mishap mishap) {
    suffer(mishap);
    world.push(H, ids(5, 6));
    claim(job);
    suffer(mishap);
    world.restart();

    long last = claim(job);
    assertThat(world.input(last, THE_HOUR)).isEqualTo(ids(0, 3));
    world.stage(last, 0, H, ids(100, 103));
    world.commit(last);

    assertThat(world.rows()).containsExactly(3L, 4L, 5L, 100L, 101L, 102L);
    assertThat(job().lockCommit()).isEqualTo(first);
    assertThat(world.catalog.image().positionsAt(first)).isNotNull();
    assertNothingIsHeld();
  }

  /** A backup keeps only the files that were visible when it was taken. */
  @Test
  void afterARestoreTheInputIsReadFromTheFilesThatMergesMadeOfIt() {
    List<Entry> input = world.bucket(H).committedThrough(first);
    world.single(world.mergeOf(H, input)).expect(Outcome.Done.class);
    suffer(Mishap.RESTORE);
    input.forEach(entry -> world.objects.remove(entry.stored().file().key()));

    long last = claim(job);
    world
        .single(world.mergeOf(H, world.bucket(H).committedThrough(first)))
        .expect(Outcome.Done.class);
    world.done(new Command.DropBackup(world.catalog.image().backups().getLast()));
    world.collectAfterGrace();

    assertThat(world.input(last, THE_HOUR)).isEqualTo(ids(0, 3));
  }

  @Test
  void betweenAttemptsTheHoursStayLockedAndTheOldAttemptIsFenced() {
    suffer(Mishap.PASSING_ERROR);

    world.refuses(world.mergeOf(H, world.bucket(H).committed()), Reason.CONFLICT);
    world.refuses(world.lockOf(THE_HOUR, null), Reason.CONFLICT);
    world.refuses(new StagePart(first, 1, List.of()), Reason.FENCED);
    world.refuses(new CommitReplace(first, null), Reason.FENCED);
    world.done(new AbortReplace(first, "a late copy", false));
    assertThat(job().state()).isEqualTo(Job.State.QUEUED);
  }

  @Test
  void otherTablesAreReadAsTheyWereAtTheFirstLock() {
    suffer(Mishap.LOST_WORKER);
    world.done(new DropTable(world.request(), STAGING));
    world.collectAfterGrace();

    assertThat(staged(claim(job))).isEqualTo(ids(100, 103));
  }

  @Test
  void aLaterAttemptsCommitIsNoCutOfAnotherTable() {
    suffer(Mishap.LOST_WORKER);
    stage(ids(200, 201));
    long last = claim(job);

    assertThat(staged(last)).doesNotContain(200L);
    assertThat(
            world.refuses(
                new Command.LockReplace(
                    world.request(), STAGING, THE_HOUR, last, Duration.ofMinutes(1)),
                Reason.CONFLICT))
        .contains("only the rows through commit " + first);
  }

  @Test
  void whatRetentionHadDroppedStaysKnownWhileAJobReadsThatTable() {
    world.done(new CancelJob(job));
    world.done(
        new PutTable(
            world.request(),
            STAGING,
            World.schema(Duration.ofHours(2), World.SCHEMA.columns().get(1))));
    world.wall = H + 9 * World.HOUR;
    world.done(new Command.AcceptCalendar(world.wall));
    world.submit(new Command.Tick());
    job = submit(TABLE, THE_HOUR, JobSpec.Kind.REPLACE, JobSpec.Mode.COMMIT);
    claim(job);
    suffer(Mishap.LOST_WORKER);
    world.done(new DropTable(world.request(), STAGING));
    world.done(new PutTable(world.request(), STAGING, World.SCHEMA));
    world.restart();

    assertThat(staged(claim(job))).isEmpty();
    assertThat(world.catalog.image().retainedFrom(STAGING)).isEqualTo(THE_HOUR.end());
    world.done(new CancelJob(job));
    assertThat(world.catalog.image().retainedFrom(STAGING)).isEqualTo(Long.MIN_VALUE);
  }

  @Test
  void anErasedTableIsReadAsItIsNow() {
    suffer(Mishap.ERASURE);
    stage(ids(200, 201));

    assertThat(staged(claim(job))).contains(200L);
  }

  @Test
  void cancellingBetweenAttemptsFreesTheHours() {
    suffer(Mishap.PASSING_ERROR);
    claim(job);
    suffer(Mishap.PASSING_ERROR);

    world.done(new CancelJob(job));

    assertThat(job().state()).isEqualTo(Job.State.FAILED);
    assertNothingIsHeld();
  }

  @Test
  void aJobWhoseLockEndedUnderEarlierRulesFails() {
    Command abort = new AbortReplace(first, "storage is down", true);
    world.follower = world.catalog.apply(Rules.V3, world.wall, List.of(abort)).timeline();

    world.refuses(new ClaimJob(world.request(), job, world.worker), Reason.CONFLICT);

    assertThat(job().state()).isEqualTo(Job.State.FAILED);
    assertThat(job().error()).contains("submit it again");
    assertThat(world.rows()).isEqualTo(ids(0, 5));
  }

  private void suffer(Mishap mishap) {
    switch (mishap) {
      case LOST_WORKER -> world.done(new CloseSession(world.worker));
      case PASSING_ERROR -> world.done(new AbortReplace(job().lock(), "storage is down", true));
      case ERASURE ->
          world.commit(
              claim(submit(STAGING, Interval.ALL, JobSpec.Kind.DELETE, JobSpec.Mode.FINAL)));
      case RESTORE -> {
        world.catalog = new Catalog(world.catalog.image().restored(0, List.of()));
        world.follower = world.catalog.timeline();
      }
    }
    world.worker = world.join("worker", Node.WORKER);
    assertThat(job().state()).isEqualTo(Job.State.QUEUED);
  }

  private void assertNothingIsHeld() {
    assertThat(world.follower.locks()).isEmpty();
    assertThat(world.catalog.image().thaw().pinned).isEmpty();
  }

  private long submit(String table, Interval interval, JobSpec.Kind kind, JobSpec.Mode mode) {
    var spec =
        new JobSpec(table, interval, "sql", null, kind, mode, null, null, null, List.of(STAGING));
    return world.done(new SubmitJob(world.request(), spec));
  }

  private long claim(long id) {
    return world.done(new ClaimJob(world.request(), id, world.worker));
  }

  private Job job() {
    return requireNonNull(world.follower.job(job));
  }

  private void stage(List<Long> rows) {
    Batch batch = new Batch(null, 0, 0, List.of(world.upload(H, rows)));
    world.submit(
        new Push(
            world.request(), STAGING, world.follower.requireTable(STAGING).id(), List.of(batch)));
  }

  private List<Long> staged(long lock) {
    return world.rowsOf(
        Bucket.committedOf(world.catalog.image().input(lock).requireTable(STAGING).buckets()));
  }
}
