package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
    List<String> wanted =
        List.of(
            "early records after a cut",
            "late records that an overwrite keeps",
            "overwrites that were overtaken",
            "backfills from outside");
    Set<String> reached = new HashSet<>();
    // Where files are mislaid, only a few late records in 60 seeds meet a cut that fills.
    for (int run = 0; run < 600 && !reached.containsAll(wanted); run += 60) {
      Seeds.Report report =
          Seeds.run(first + Simulation.OVERWRITING + Simulation.CUTTING + run, 60);
      assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
      reached.addAll(report.tally().keySet());
    }
    assertThat(reached).containsAll(wanted);
    assertThat(reached.contains("spares that a backfill brought back"))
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
