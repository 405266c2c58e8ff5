package io.varve.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.command.Command;
import io.varve.worker.Rig;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LeftoverSweepTest {
  private final Rig rig;
  private boolean ready;
  private int sweeps;

  LeftoverSweepTest(@TempDir Path scratch) {
    rig = new Rig(scratch);
    new LeftoverSweep(rig.loop, () -> ready, rig::timeline, () -> sweeps++).start();
  }

  @Test
  void filesUsuallyStayForHalfAMinute() {
    ready = true;
    rig.loop.run(29_000);
    assertThat(sweeps).isZero();
    rig.loop.run(60_000);
    assertThat(sweeps).isOne();
  }

  @Test
  void duringAnErasureTheyGoAsSoonAsTheStoreIsReady() {
    var spec =
        new JobSpec(
            Rig.TABLE,
            Interval.ALL,
            "",
            null,
            JobSpec.Kind.DELETE,
            JobSpec.Mode.FINAL,
            null,
            "DELETE FROM t",
            null,
            null);
    long worker = rig.done(new Command.OpenSession(1, "worker", Node.WORKER, "", ""));
    long lock = rig.done(new Command.ClaimJob(2, rig.done(new Command.SubmitJob(3, spec)), worker));
    rig.done(new Command.CommitReplace(lock, null));
    rig.loop.run(1_000);
    assertThat(sweeps).isZero();

    ready = true;
    rig.loop.run(500);
    assertThat(sweeps).isOne();
  }
}
