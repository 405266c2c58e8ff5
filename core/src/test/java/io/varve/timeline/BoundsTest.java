package io.varve.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.timeline.Command.CancelJob;
import io.varve.timeline.Command.SubmitJob;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What the catalog keeps of things that never stop coming. */
final class BoundsTest {
  private final World world = new World();

  @Test
  void theOldestFinishedJobsAreForgotten() {
    long first = submitAndCancel("first");
    LongStream.range(0, 2_048).forEach(n -> submitAndCancel("job " + n));
    assertThat(world.follower.jobs()).hasSize(2_048);
    assertThat(world.follower.job(first)).isNull();
  }

  @Test
  void aBatchSentAgainAddsNoRows() {
    for (long seq = 0; seq < 120; seq++) {
      world.single(world.pushOf("p", seq, World.H, List.of(seq))).expect(Outcome.Pushed.class);
    }
    for (long seq : List.of(0L, 5L, 20L, 60L, 119L)) {
      world.single(world.pushOf("p", seq, World.H, List.of(seq)));
      world.single(world.pushOf("p", seq, World.H, List.of(-1L)));
    }
    assertThat(world.rows()).isEqualTo(World.ids(0, 120));
  }

  private long submitAndCancel(String sql) {
    JobSpec spec = new JobSpec(World.TABLE, World.THE_HOUR, sql, null);
    long job = world.done(new SubmitJob(world.request(), spec));
    world.done(new CancelJob(job));
    world.pass(Duration.ofMillis(1));
    return job;
  }
}
