package io.varve.router.scatter;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.VirtualLoop;
import io.varve.cluster.api.LiveCut;
import io.varve.cluster.api.LivePace;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SharedCutsTest {
  private final VirtualLoop loop = new VirtualLoop();

  @ParameterizedTest
  @ValueSource(ints = {20, 1_000})
  void aCutIsSharedForTheConfiguredPeriod(int millis) {
    SharedCuts cuts = new SharedCuts(loop, new LivePace(Duration.ofMillis(millis)));
    cuts.offer(at(1), LiveCut.NONE, Long.MAX_VALUE);

    loop.run(millis - 1);
    assertThat(cuts.find(at(1))).isNotNull();
    loop.run(1);
    assertThat(cuts.find(at(1))).isNull();
  }

  @Test
  void aQueryOnAnOldCommitLeavesTheCurrentCutAlone() {
    SharedCuts cuts = new SharedCuts(loop, LivePace.USUAL);
    cuts.offer(at(2), LiveCut.NONE, Long.MAX_VALUE);

    assertThat(cuts.find(at(1))).isNull();
    cuts.offer(at(1), LiveCut.NONE, Long.MAX_VALUE);
    cuts.forget(at(1));

    assertThat(cuts.find(at(2))).isNotNull();
  }

  private static SharedCuts.Key at(long commit) {
    return new SharedCuts.Key(1, commit, List.of());
  }
}
