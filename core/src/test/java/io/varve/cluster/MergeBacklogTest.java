package io.varve.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.known.KnownBug;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.segment.SampleRows;
import io.varve.timeline.JobSpec;
import io.varve.timeline.command.Command;
import io.varve.worker.Rig;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergeBacklogTest {
  private static final int[] HOURS = IntStream.range(0, 50).toArray();

  private final MergeBacklog backlog = new MergeBacklog(120);
  private Rig rig;
  private long table;

  @BeforeEach
  void setUp(@TempDir Path scratch) {
    rig = new Rig(scratch);
    table = rig.timeline().requireTable(Rig.TABLE).id();
  }

  @Test
  void itCountsWhatMergesWouldMakeFewer() {
    append(1);
    assertThat(backlog.waiting()).isZero();
    append(1);
    assertThat(backlog.waiting()).isEqualTo(50);
    assertThat(backlog.presses()).isTrue();
    assertThat(backlog.holdsBack(table)).isFalse();
    append(1);
    assertThat(backlog.holdsBack(table)).isTrue();

    rig.startWorker();
    rig.loop.run(5_000);
    backlog.follow(rig.timeline());
    assertThat(backlog.waiting()).isZero();
    assertThat(backlog.holdsBack(table)).isFalse();
  }

  @Test
  void anotherTableGoesOn() {
    rig.done(new Command.PutTable(1, "other", SampleRows.schema(List.of())));
    append(5);

    assertThat(backlog.holdsBack(rig.timeline().requireTable("other").id())).isFalse();
  }

  @Test
  void aDroppedTablesSegmentsNoLongerCount() {
    append(3);
    backlog.follow(rig.timeline().without(Rig.TABLE));

    assertThat(backlog.waiting()).isZero();
  }

  @Test
  @KnownBug(id = "N4581", failsWith = "held back beside an edit")
  void appendsAfterAnEditsCutStillCount() {
    append(1);
    String sql =
        new SqlQuery("DELETE FROM t WHERE TRUE", List.of(), SqlQuery.DEFAULT_ZONE, 0).toJson();
    var spec =
        new JobSpec(
            Rig.TABLE,
            Interval.ALL,
            sql,
            null,
            JobSpec.Kind.DELETE,
            JobSpec.Mode.COMMIT,
            null,
            null,
            null,
            List.of());
    rig.done(new Command.SubmitJob(1, spec));
    rig.startWorker();
    for (int step = 0; step < 5_000 && rig.timeline().locks().isEmpty(); step++) {
      rig.loop.run(1);
    }
    assertThat(rig.timeline().locks()).hasSize(1);

    append(5);

    assertThat(backlog.holdsBack(table)).as("held back beside an edit").isTrue();
  }

  private void append(int times) {
    for (int batch = 0; batch < times; batch++) {
      rig.append(1, HOURS);
      backlog.follow(rig.timeline());
    }
  }
}
