package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WaitingRequestsTest {
  @ParameterizedTest
  @ValueSource(longs = {Simulation.FIRST_LAKE_SEED, Simulation.FIRST_UNIQUE_SEED})
  void everyPromiseHoldsWhileTheRequestsOfBackfillsWait(long first) {
    Seeds.Report report = Seeds.run(first + Simulation.OVERWRITING + Simulation.ANNOUNCING, 60);

    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(report.tally()).containsKey("overwrites that cut at their request");
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        Simulation.FIRST_LAKE_SEED,
        Simulation.FIRST_UNIQUE_SEED,
        Simulation.FIRST_LAKE_SEED + Simulation.ALTERING,
        Simulation.FIRST_UNIQUE_SEED + Simulation.ALTERING,
        Simulation.FIRST_MISLAYING_SEED + Simulation.ALTERING
      })
  void andWhileBackfillsAndLocksFillTheirCuts(long first) {
    Seeds.Report report = Seeds.run(first + Simulation.OVERWRITING + Simulation.CUTTING, 60);
    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(report.tally())
        .containsKeys(
            "early records after a cut",
            "late records that an overwrite keeps",
            "overwrites that were overtaken",
            "backfills from outside");
    assertThat(report.tally().containsKey("spares that a backfill brought back"))
        .isEqualTo(first >= Simulation.FIRST_UNIQUE_SEED);
  }

  @Test
  void andWhileTasksPartTheirRowsAtKafkasEnds() {
    long first = Simulation.FIRST_LAKE_SEED + Simulation.OVERWRITING + Simulation.ANNOUNCING;
    Seeds.Report report = Seeds.run(first + Simulation.NOTING_ENDS, 60);

    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(report.tally()).containsKey("late records that an overwrite keeps");
  }
}
