package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static io.varve.timeline.catalog.World.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.known.KnownBug;
import io.varve.timeline.JobSpec;
import io.varve.timeline.command.Command;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rows 0 to 2 were there when a backfill of rows 10 and 11 was asked for. */
final class BackfillRulesTest {
  private final World world = new World();
  private final long job;

  BackfillRulesTest() {
    world.push(H, ids(0, 3));
    job = submit(THE_HOUR);
  }

  private long submit(Interval hours) {
    var spec =
        new JobSpec(
            TABLE,
            hours,
            "request",
            null,
            JobSpec.Kind.BACKFILL,
            JobSpec.Mode.COMMIT,
            null,
            null,
            null,
            List.of());
    return world.done(new Command.SubmitJob(world.request(), spec));
  }

  @Test
  void itCarriesWhatCameWhileItWaited() {
    world.push(H, ids(3, 5));

    finish(claim());

    assertThat(world.rows()).containsExactly(3L, 4L, 10L, 11L);
    assertThat(world.follower.job(job).figures().before().rows()).isEqualTo(3);
    assertThat(world.catalog.image().thaw().pinned).isEmpty();
  }

  @Test
  void soDoesItsSecondAttempt() {
    world.push(H, ids(3, 5));
    world.done(new Command.AbortReplace(claim(), "a passing fault", true));
    world.restart();
    world.push(H, ids(5, 6));

    finish(claim());

    assertThat(world.rows()).containsExactly(3L, 4L, 5L, 10L, 11L);
    assertThat(world.follower.job(job).lockCommit()).isEqualTo(job);
  }

  @Test
  void itHidesTheOutputOfAReplaceThatCameFirst() {
    long other = world.lock(THE_HOUR);
    world.stage(other, 0, H, ids(0, 2));
    world.commit(other);

    finish(claim());

    assertThat(world.rows()).isEqualTo(ids(10, 12));
  }

  @Test
  void itFailsOnceAnotherReplaceReadsTheLaterRows() {
    world.push(H, ids(3, 5));

    world.lock(THE_HOUR);

    assertThat(world.follower.job(job).error()).isEqualTo(BackfillRules.OVERTAKEN);
  }

  @Test
  void itFailsIfTheyWereMergedWithEarlierOnes() {
    world.push(H, ids(3, 5));
    world.single(world.mergeOf(H, world.bucket(H).committed()));

    world.submit(new Command.ClaimJob(world.request(), job, world.worker));

    assertThat(world.follower.job(job).error()).isEqualTo(BackfillRules.OVERTAKEN);
    assertThat(world.rows()).isEqualTo(ids(0, 5));
  }

  @Test
  void aCompactionThatWouldPassItGivesWay() {
    world.done(new Command.CancelJob(job));
    world.lock(World.hours(1, 2));
    long waiting = submit(World.hours(0, 2));
    world.push(H, ids(3, 5));
    long compaction =
        world.done(
            new Command.SubmitJob(world.request(), new JobSpec(TABLE, THE_HOUR, null, null)));

    world.submit(new Command.ClaimJob(world.request(), compaction, world.worker));

    assertThat(world.follower.job(compaction).error()).contains("a backfill is waiting");
    assertThat(world.follower.job(waiting).finished()).isFalse();
  }

  @Test
  @KnownBug(id = "N1524", failsWith = "rows were appended")
  void aRowThatComesAfterTheOtherReplaceIsCarried() {
    long other = world.lock(THE_HOUR);
    world.stage(other, 0, H, ids(0, 2));
    world.commit(other);
    world.push(H, ids(3, 4));

    finish(claim());

    assertThat(world.rows()).containsExactly(3L, 10L, 11L);
  }

  private long claim() {
    return world.done(new Command.ClaimJob(world.request(), job, world.worker));
  }

  private void finish(long lock) {
    world.stage(lock, 0, H, ids(10, 12));
    world.commit(lock);
  }
}
