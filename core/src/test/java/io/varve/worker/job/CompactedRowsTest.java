package io.varve.worker.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import io.varve.timeline.Job;
import io.varve.timeline.SameRows;
import io.varve.timeline.TableView;
import io.varve.worker.Rig;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A REPEATABLE READ transaction goes on for as long as its tables have the same rows. */
final class CompactedRowsTest {
  @Test
  @KnownBug(id = "N4167", failsWith = "the same rows")
  void aCompactionChangesNoRow(@TempDir Path scratch) {
    var rig = new Rig(scratch);
    rig.append(10, 0);
    rig.append(10, 0);
    TableView before = rig.timeline().tables().getFirst();
    rig.startWorker();
    assertThat(rig.await(rig.submit(Rig.hours(0, 1), null)).state()).isEqualTo(Job.State.SUCCEEDED);

    assertThat(SameRows.in(before, rig.timeline().requireTable(before.name())))
        .as("the same rows")
        .isTrue();
  }
}
