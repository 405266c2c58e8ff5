package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backfills and locks whose first try came to nothing. */
final class RepeatedCutsTest {
  private static final long REPEATS =
      Simulation.OVERWRITING + Simulation.CUTTING + Simulation.REPEATING;
  private static final int SEEDS = 60;

  @ParameterizedTest
  @ValueSource(longs = {Simulation.FIRST_LAKE_SEED, Simulation.FIRST_UNIQUE_SEED})
  void noRepeatHidesWhatCameAfterItsFirstTry(long first) {
    Seeds.Report report = Seeds.run(first + REPEATS, SEEDS);

    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(report.tally())
        .containsKeys("repeats that took their cut", "repeats that would have moved their cut");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hasRowsSince(state.table(name), arrival, since)",
        "!lateFor.contains(arrival.id())"
      })
  void theSimulationNoticesALateCut(String check, @TempDir Path folder)
      throws IOException, ReflectiveOperationException {
    var patch = new Mutant.Patch("timeline/catalog/LateCutRules", check, "Boolean.FALSE");
    try (Mutant mutant = Mutant.of(patch, folder)) {
      assertThat(
              mutant.firstViolationOf(
                  Promise.BACKFILLS_CUT_AT_THEIR_REQUEST,
                  Simulation.FIRST_LAKE_SEED + REPEATS,
                  5 * SEEDS))
          .isNotNull();
    }
  }
}
