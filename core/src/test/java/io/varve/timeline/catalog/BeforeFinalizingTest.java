package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.HOUR;
import static io.varve.timeline.catalog.World.STREAM;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import io.varve.schema.ColumnChange;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.timeline.Completeness;
import io.varve.timeline.FileRef;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Today's rules must not take what version 5 kept no record of for what never happened. */
final class BeforeFinalizingTest {
  @Test
  @KnownBug(id = "N4292", failsWith = "a backfill under version 5 holds back a replay")
  void aUniqueTablesBackfillHoldsBackEarlierRejectedRecords() {
    assertThat(holdsBackAReplay(Rules.V6)).isTrue();
    assertThat(holdsBackAReplay(Rules.V5))
        .as("a backfill under version 5 holds back a replay")
        .isTrue();
  }

  private static boolean holdsBackAReplay(Rules then) {
    World world = new World(then);
    world.done(new Command.DropTable(world.request(), TABLE));
    var schema =
        new TableSchema(
            World.SCHEMA.time(),
            World.SCHEMA.columns(),
            Granularity.HOUR,
            List.of("id"),
            List.of(),
            null);
    world.done(new Command.PutTable(world.request(), TABLE, schema.uniqueBy(List.of("id"))));
    FakeWriter writer = startReading(world);
    var file = new FileRef(world.newObject(writer.task.session()), 0, 9);
    long seq = world.nextSeq(writer.task);
    world.submit(
        new Command.CommitAppend(
            writer.task.id(), seq, List.of(), List.of(), List.of(), 2, file, List.of(), 0, 0, 0));
    long rejectedAt = world.follower.commit();

    long outside = world.lock(THE_HOUR);
    world.stage(outside, 0, H, World.ids(0, 2));
    world.refuses(new Command.CommitReplace(outside, 1), Reason.NOT_READY);
    long job = world.follower.commit();
    long lock = world.done(new Command.ClaimJob(world.request(), job, world.worker));
    world.done(new Command.AdvanceCarry(lock, 0, false, 0));
    world.done(new Command.AdvanceCarry(lock, 1, false, 0));
    world.done(new Command.CommitReplace(lock, 0, null, 1));
    assertThat(world.rows()).hasSize(2);

    var _ = afterFinalizing(world, new Command.Tick());
    return world.catalog.image().progress(TABLE, STREAM).refills().stream()
        .anyMatch(refill -> refill.mayHold(H, rejectedAt));
  }

  @Test
  @KnownBug(id = "N4293", failsWith = "a complete snapshot after a reset under version 5")
  void recordsThatAResetPassedAreAGap() {
    assertThat(snapshotAfterAReset(Rules.V6).toString()).contains("/lost");
    assertThat(snapshotAfterAReset(Rules.V5))
        .as("a complete snapshot after a reset under version 5")
        .isInstanceOf(Outcome.Refused.class);
  }

  private static Outcome snapshotAfterAReset(Rules then) {
    World world = new World(then);
    FakeWriter first = startReading(world);
    first.read(H, 10);
    first.commit();
    world.wall += 3 * HOUR;
    world.done(new Command.ResetStream(world.request(), TABLE, STREAM, Map.of(0, 500L)));
    FakeWriter next = new FakeWriter(world, 0);
    next.read(H, 1);
    next.commit();

    var complete = new Completeness(H + HOUR, List.of("clicks/streams/kafka/0"));
    return afterFinalizing(
        world, new Command.PutSnapshot(world.request(), "dec", null, THE_HOUR, complete));
  }

  /** Its request does not say which columns it depends on, so its worker cannot tell either. */
  @Test
  @KnownBug(id = "N4294", failsWith = "the drop is refused, or the job fails")
  void aWaitingJobDoesNotRunWithoutAColumnThatItRead() {
    World world = new World(Rules.V5);
    String sql = "REPLACE INTO clicks OVERWRITE ALL SELECT DISTINCT * FROM clicks";
    var spec =
        new JobSpec(
            TABLE,
            THE_HOUR,
            sql,
            null,
            JobSpec.Kind.REPLACE,
            JobSpec.Mode.COMMIT,
            null,
            sql,
            "ada",
            List.of(TABLE));
    world.done(new Command.SubmitJob(world.request(), spec));

    List<ColumnChange> drop = List.of(new ColumnChange.Drop("id"));
    Outcome dropped =
        afterFinalizing(
            world, new Command.AlterColumns(world.request(), TABLE, drop, null, null, 0));

    Job job = world.catalog.timeline().jobs().getFirst();
    assertThat(dropped instanceof Outcome.Refused || job.state() == Job.State.FAILED)
        .as("the drop is refused, or the job fails")
        .isTrue();
  }

  /** The console finds the snapshots from before a drop by that id. */
  @Test
  @KnownBug(id = "N4542", failsWith = "an undo under version 4 names the table")
  void theUndoOfADropNamesTheTableThatItRevived() {
    assertThat(namesTheRevivedTable(Rules.V5)).isTrue();
    assertThat(namesTheRevivedTable(Rules.V4))
        .as("an undo under version 4 names the table")
        .isTrue();
  }

  private static boolean namesTheRevivedTable(Rules then) {
    World world = new World(then);
    world.done(
        new Command.PutTable(world.request(), TABLE, World.SCHEMA.undoableFor(Duration.ofDays(1))));
    long table = world.table().id();
    long drop = world.done(new Command.DropTable(world.request(), TABLE));
    world.done(new Command.Undo(world.request(), TABLE, drop, "test", true));
    var _ = afterFinalizing(world, new Command.Tick());
    return world.catalog.timeline().jobs().getLast().revived() == table;
  }

  private static FakeWriter startReading(World world) {
    world.join("writer", Node.WRITER);
    world.startStream(1);
    return new FakeWriter(world, 0);
  }

  private static Outcome afterFinalizing(World world, Command command) {
    return world.catalog.apply(Rules.CURRENT, world.wall, List.of(command)).outcomes().getFirst();
  }
}
