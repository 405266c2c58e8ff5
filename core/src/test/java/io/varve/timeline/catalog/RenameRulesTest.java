package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static io.varve.timeline.catalog.World.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.timeline.Delta;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@link World} checks after each command that a follower of the deltas has the same timeline. */
class RenameRulesTest {
  private static final String OTHER = "other";

  private final World world = new World();

  private Command rename(String table, String to) {
    return new Command.RenameTable(world.request(), table, to, false);
  }

  private Command swap() {
    return new Command.RenameTable(world.request(), TABLE, OTHER, true);
  }

  /** By a worker that has seen the latest commit. */
  private Command claimOf(long job) {
    return new Command.ClaimJob(
        world.request(), job, world.worker, world.follower.job(job).spec().submittedAs());
  }

  private void createOther() {
    world.done(new Command.PutTable(world.request(), OTHER, World.SCHEMA));
  }

  @Test
  void aTableTakesItsRowsAndItsTasksAlongAndNoneIsSentAgain() {
    world.push(H, ids(0, 3));
    world.join("writer", Node.WRITER);
    world.startStream(1);
    TableView table = world.table();
    createOther();
    Timeline before = world.follower;

    world.done(swap());
    world.restart();

    assertThat(world.follower.requireTable(OTHER)).isEqualTo(table.named(OTHER));
    assertThat(world.follower.requireTable(OTHER).buckets()).isSameAs(table.buckets());
    assertThat(Delta.between(before.outline(), world.follower.outline()).changesNothing())
        .isFalse();
    world.done(new Command.ReportTask(table.tasks().getFirst().id(), "heard"));
    assertThat(world.follower.requireTable(OTHER).tasks().getFirst().error()).isEqualTo("heard");
  }

  @Test
  void aRebuiltTableLearnsInTheSwapWhatRetentionHadDropped() {
    world.push(H, ids(0, 3));
    var kept = World.schema(Duration.ofHours(2), World.SCHEMA.columns().get(1));
    world.done(new Command.PutTable(world.request(), TABLE, kept));
    world.wall = H + 9 * World.HOUR;
    world.done(new Command.AcceptCalendar(world.wall));
    world.submit(new Command.Tick());
    createOther();

    world.done(swap());
    world.restart();

    assertThat(world.catalog.image().retainedFrom(TABLE)).isEqualTo(THE_HOUR.end());
    assertThat(world.catalog.image().retainedFrom(OTHER)).isEqualTo(THE_HOUR.end());
  }

  @Test
  void aProducerStaysWithTheNameInASwap() {
    createOther();
    world.single(world.pushOf("p", 0, H, ids(0, 2))).expect(Outcome.Pushed.class);
    Command overtaken = world.pushOf("p", 1, H, ids(2, 4));

    world.done(swap());

    world.refuses(overtaken, Reason.NOT_FOUND);
    world.single(world.pushOf("p", 1, H, ids(2, 4))).expect(Outcome.Pushed.class);
    assertThat(world.rows()).isEqualTo(ids(2, 4));
  }

  @Test
  void aLockFromOutsideAndATakenNameStandInTheWay() {
    createOther();
    world.refuses(rename(TABLE, OTHER), Reason.CONFLICT);
    world.lock(THE_HOUR);

    assertThat(world.refuses(swap(), Reason.CONFLICT)).contains("holds a lock");
  }

  @Test
  void aRunningJobStartsAgainWithItsCutAndItsFirstNames() {
    createOther();
    world.push(H, ids(0, 2));
    long id =
        world.done(
            new Command.SubmitJob(world.request(), new JobSpec(TABLE, THE_HOUR, "REPLACE", null)));
    long first = world.done(new Command.ClaimJob(world.request(), id, world.worker));
    world.push(H, ids(2, 4));

    world.done(swap());
    world.done(rename(OTHER, "third"));

    world.refuses(new Command.CommitReplace(first, null), Reason.FENCED);
    long second = world.done(claimOf(id));
    JobSpec spec = world.follower.job(id).spec();
    assertThat(List.of(spec.table(), spec.asSubmitted().table())).containsExactly("third", TABLE);
    assertThat(world.rows(spec.asSubmitted(world.catalog.image().input(second)), THE_HOUR, false))
        .isEqualTo(ids(0, 2));
  }

  @Test
  void aWorkerThatHasMissedASwapGetsNoJob() {
    createOther();
    long id =
        world.done(
            new Command.SubmitJob(world.request(), new JobSpec(TABLE, THE_HOUR, "REPLACE", null)));

    for (int swaps = 0; swaps < 2; swaps++) {
      Command overtaken = claimOf(id);
      world.done(swap());
      world.refuses(overtaken, Reason.CONFLICT);
    }
    world.done(claimOf(id));
  }

  @Test
  void anErasureWaitsForSnapshotsThatHaveTheTableUnderAnEarlierName() {
    world.push(H, ids(0, 2));
    world.done(new Command.PutSnapshot(world.request(), "kept"));
    world.done(rename(TABLE, OTHER));
    world.done(rename(OTHER, "third"));
    world.restart();

    assertThat(SnapshotRules.holding(world.catalog.image().thaw(), "third", Long.MAX_VALUE))
        .containsExactly("kept");
  }
}
