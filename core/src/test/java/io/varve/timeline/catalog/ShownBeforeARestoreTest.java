package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.List;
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
