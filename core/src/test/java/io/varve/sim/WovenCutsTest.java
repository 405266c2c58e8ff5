package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** N4511: cuts before whose ends early and late records take turns. */
final class WovenCutsTest {
  private static final long WOVEN =
      Simulation.OVERWRITING + Simulation.CUTTING + Simulation.WEAVING;
  private static final int SEEDS = 60;

  @ParameterizedTest
  @ValueSource(longs = {Simulation.FIRST_LAKE_SEED, Simulation.FIRST_UNIQUE_SEED})
  void eachRecordLiesOnTheSideThatThePositionsGive(long first) {
    Seeds.Report report = Seeds.run(first + WOVEN, SEEDS);

    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(report.tally()).containsKey("records that are kept before a cut's ends");
  }

  @Test
  void theSimulationNoticesACommitWithOneSide(@TempDir Path folder)
      throws IOException, ReflectiveOperationException {
    var patch =
        new Mutant.Patch(
            "timeline/catalog/AppendRules",
            "command::backlogLateFor",
            "_ -> command.sealedLateFor()");
    try (Mutant mutant = Mutant.of(patch, folder)) {
      assertThat(
              mutant.firstViolationOf(
                  Promise.NO_ROW_COUNTS_TWICE, Simulation.FIRST_LAKE_SEED + WOVEN, 5 * SEEDS))
          .isNotNull();
    }
  }
}
