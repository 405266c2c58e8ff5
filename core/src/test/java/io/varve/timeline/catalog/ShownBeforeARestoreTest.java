package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The history that a restore gives up may have shown any of a stream's records. */
final class ShownBeforeARestoreTest {
  @Test
  void aCorrectionWaitsForAStreamThatWasQuietAtTheBackup() {
    assertThat(claimAfterGoingBack(/* quiet= */ false)).isInstanceOf(Outcome.Refused.class);
    assertThat(claimAfterGoingBack(/* quiet= */ true))
        .as("the claim after a backup without pending rows")
        .isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void anEditOfAUniqueTableWaitsForAHeldStream() {
    World world = uniqueTableAfter(CatalogImage::holdingStreams);
    long job = submitADelete(world);
    Job queued = world.follower.job(job);
    assertThat(queued.spec().awaitsStreams()).isTrue();
    assertThat(world.follower.claimable(queued)).isFalse();

    world.done(new Command.ResetStream(world.request(), TABLE, World.STREAM, Map.of(), false));

    assertThat(world.follower.claimable(queued)).isTrue();
  }

  @Test
  void aBackfillCannotIgnoreAHeldStream() {
    World world = new World();
    world.join("writer", Node.WRITER);
    world.startStream(1);
    CatalogImage held = world.catalog.image().holdingStreams();
    world.catalog = new Catalog(held.restored(world.follower.commit(), List.of()));
    world.follower = world.catalog.timeline();

    assertThat(
            world.submit(new Command.AnnounceBackfill(world.request(), TABLE, THE_HOUR, 0, true)))
        .isInstanceOfSatisfying(
            Outcome.Refused.class, no -> assertThat(no.message()).contains("Reset it first"));

    world.done(new Command.ResetStream(world.request(), TABLE, World.STREAM, Map.of(), false));
    world.done(new Command.AnnounceBackfill(world.request(), TABLE, THE_HOUR, 0, true));
  }

  @Test
  @KnownBug(id = "N4755", failsWith = "waits for the stream")
  void soDoesOneForAStreamThatIsReadingAgain() {
    World world = uniqueTableAfter(backup -> backup);
    long id = submitADelete(world);
    Job job = world.follower.job(id);

    assertThat(job.spec().awaitsStreams() || !world.follower.claimable(job))
        .as("waits for the stream")
        .isTrue();
  }

  private static World uniqueTableAfter(UnaryOperator<CatalogImage> recovery) {
    World world = new World();
    TableSchema plain = World.SCHEMA;
    TableSchema schema =
        new TableSchema(
                plain.time(), plain.columns(), Granularity.HOUR, List.of("id"), List.of(), null)
            .uniqueBy(List.of("id"));
    world.done(new Command.DropTable(world.request(), TABLE));
    world.done(new Command.PutTable(world.request(), TABLE, schema));
    world.join("writer", Node.WRITER);
    world.startStream(1);
    CatalogImage state = recovery.apply(world.catalog.image());
    world.catalog = new Catalog(state.restored(world.follower.commit(), List.of()));
    world.follower = world.catalog.timeline();
    return world;
  }

  private static long submitADelete(World world) {
    var spec =
        new JobSpec(
            TABLE,
            THE_HOUR,
            "sql",
            null,
            JobSpec.Kind.DELETE,
            JobSpec.Mode.COMMIT,
            null,
            "DELETE",
            null,
            null);
    long job = world.done(new Command.SubmitJob(world.request(), spec));
    world.pass(Duration.ofSeconds(10));
    return job;
  }

  private static Outcome claimAfterGoingBack(boolean quiet) {
    World world = new World();
    world.join("writer", Node.WRITER);
    world.startStream(1);
    FakeWriter writer = new FakeWriter(world, 0);
    writer.read(H, 10);
    if (quiet) {
      writer.commit();
    }
    CatalogImage backup = world.catalog.image();
    writer.read(H, 10);
    writer.commit();

    world.catalog = new Catalog(backup.restored(world.follower.commit(), List.of()));
    world.follower = world.catalog.timeline();
    world.worker = world.join("worker", Node.WORKER);
    world.join("writer", Node.WRITER);
    var spec = new JobSpec(TABLE, THE_HOUR, "sql", null);
    long job = world.done(new Command.SubmitJob(world.request(), spec));
    world.pass(Duration.ofSeconds(1));
    return world.submit(new Command.ClaimJob(world.request(), job, world.worker));
  }
}
