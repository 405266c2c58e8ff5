package io.varve.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class StartProblemsTest {
  @Test
  void aSlowStartTellsEachProblemOnce() {
    long period = StartProblems.PERIOD.toNanos();
    var statuses = List.of("No leader", "No leader", "Restore").iterator();
    var problems = new StartProblems(() -> Optional.of(statuses.next()), 0);

    assertThat(problems.news(period - 1)).isEmpty();
    assertThat(problems.news(period)).contains("No leader");
    assertThat(problems.news(period + 1)).isEmpty();
    assertThat(problems.news(2 * period)).isEmpty();
    assertThat(problems.news(3 * period)).contains("Restore");
  }

  @Test
  void aClusterWithoutARouterHasNoneToTell() {
    var replicasOnly =
        new ClusterFile(
            "dir", "objects", "127.0.0.1", 1, null, null, Map.of(), null, false, List.of());

    assertThat(StartProblems.of(replicasOnly)).isEmpty();
  }
}
