package io.varve.writer.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.VirtualLoop;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamRetentionTest {
  private static final long DAY_HOURS = 24;

  @Test
  void anHeirTakesAShownRowThatTheHorizonHasPassedSince() {
    WriterRig rig = new WriterRig(1);
    rig.retention = Duration.ofMinutes(150);
    rig.putTable();
    rig.withStream();
    long atTheHorizon = rig.loop.wallMillis() - rig.retention.toMillis() + 300;
    rig.topic.add(0, "{\"ts\":" + atTheHorizon + ",\"id\":7}");
    rig.loop.run(400);
    assertThat(rig.visible()).containsExactly(7L);
    assertThat(rig.committed()).isEmpty();

    rig.restartWriter();
    rig.loop.run(2_000);
    assertThat(rig.committed()).containsExactly(7L);
  }

  /** Whichever clock is ahead, the one that is behind decides. */
  @ParameterizedTest
  @ValueSource(longs = {-365, 0, 365})
  void aClockThatIsAheadSkipsNoGoodRecord(long daysThatMetadataIsAhead) {
    WriterRig rig = new WriterRig(1);
    rig.meta.clockAheadMillis = Duration.ofDays(daysThatMetadataIsAhead).toMillis();
    rig.retention = Duration.ofDays(2);
    rig.putTable();
    rig.withStream();
    long hour =
        (VirtualLoop.START_MILLIS + Math.min(0, rig.meta.clockAheadMillis)) / WriterRig.HOUR;
    for (int commit = 1; commit <= 2; commit++) {
      rig.produce(0, hour - DAY_HOURS, 5);
      rig.topic.add(0, WriterRig.row(hour - 3 * DAY_HOURS, -1));
      rig.loop.run(2_000);
      rig.assertAllCommittedOnce();
      assertThat(rig.progress().rejected()).isEqualTo(commit);
    }
  }
}
