package io.varve.timeline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Collection goes by counts of references, and must keep all that a backup's state needs. */
final class NeededFileTest {
  private static final String OTHER = "other";

  private final World world = new World();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aBackupKeepsWhatItsRunningJobReadsFromAnotherTable(int attempts) {
    world.push(World.H, World.ids(0, 5));
    String source = world.bucket(World.H).committed().getFirst().stored().file().key();
    world.done(new Command.PutTable(world.request(), OTHER, World.SCHEMA));
    var spec =
        new JobSpec(
            OTHER,
            Interval.ALL,
            "",
            null,
            JobSpec.Kind.REPLACE,
            JobSpec.Mode.COMMIT,
            null,
            null,
            null,
            List.of(World.TABLE));
    long job = world.done(new Command.SubmitJob(world.request(), spec));
    long lock = world.done(new Command.ClaimJob(world.request(), job, world.worker));
    world.single(world.mergeOf(World.H, world.bucket(World.H).committed()));
    CatalogImage backup = world.catalog.image();
    Timeline then = backup.timeline();
    world.done(new Command.KeepBackup(world.request(), then.commit(), then.nextOrigin()));
    for (int attempt = 1; attempt < attempts; attempt++) {
      world.done(new Command.AbortReplace(lock, "its worker was lost", true));
      lock = world.done(new Command.ClaimJob(world.request(), job, world.worker));
    }
    world.commit(lock);
    world.restart();
    world.collectAfterGrace();
    world.collectAfterGrace();

    assertThat(world.objects).contains(source);
    assertThat(NeededFile.in(backup))
        .map(each -> each.file().key())
        .hasSameElementsAs(world.objects);

    world.done(new Command.DropBackup(then.commit()));
    world.collectAfterGrace();
    assertThat(world.objects).doesNotContain(source);
  }
}
