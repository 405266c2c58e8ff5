package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static io.varve.timeline.catalog.World.ids;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.timeline.JobSpec;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Backfills until the upgrade from release 0.5.0 is finalized. */
final class StrandingRulesTest extends BackfillCases {
  StrandingRulesTest() {
    super(Rules.V5);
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
  void anUndoDoesNotMakeALaterLoadLookOld() {
    world.done(new Command.CancelJob(job));
    world.done(
        new Command.PutTable(
            world.request(), TABLE, World.SCHEMA.undoableFor(Duration.ofHours(1))));
    long earlier = world.lock(THE_HOUR);
    long replaced = world.done(new Command.CommitReplace(earlier, null));
    job = submit(THE_HOUR);
    load(3);
    world.done(new Command.Undo(world.request(), TABLE, replaced, "tester", false));
    world.submit(new Command.ClaimJob(world.request(), job, world.worker));
    assertThat(world.follower.job(job).error()).isEqualTo(BackfillRules.OVERTAKEN);
  }

  @Test
  void anExportThatHadThoseRowsCannotBePutBackBesideThem() {
    long arrival = announce();
    world.push(H, ids(3, 5));
    job = submit(THE_HOUR, JobSpec.Kind.BACKFILL, JobSpec.Mode.COMMIT, arrival);
    world.done(new Command.AbortReplace(claim(), "a bad row", false));
    assertThat(world.rows()).isEqualTo(ids(0, 5));
    var lock = world.lockOf(THE_HOUR, job);
    assertThat(world.submit(lock)).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void itsRequestIsRefusedOnceAnotherReplaceReadsThoseRows() {
    long arrival = announce();
    world.push(H, ids(3, 5));
    world.lock(THE_HOUR);
    assertThatThrownBy(() -> submit(THE_HOUR, JobSpec.Kind.BACKFILL, JobSpec.Mode.COMMIT, arrival))
        .hasMessageContaining("No job was started");
  }

  @Test
  void aLockFromOutsideCarriesWhatCameWhileItsRequestWaited() {
    long arrival = announce();
    world.push(H, ids(3, 5));
    long lock = lockAfter(arrival);
    world.restart();
    assertThat(world.input(lock, THE_HOUR)).isEqualTo(ids(0, 3));
    assertThat(world.table().arrivals()).isEmpty();

    finish(lock);

    assertThat(world.rows()).containsExactly(3L, 4L, 10L, 11L);
  }

  @Test
  void aQueuedBackfillDoesNotTakeItsRowsForLaterOnes() {
    long arrival = announce();
    world.push(H, ids(3, 5));
    job = submit(THE_HOUR);
    lockAfter(arrival);
    assertThat(world.follower.job(job).error()).isEqualTo(BackfillRules.OVERTAKEN);
  }
}
