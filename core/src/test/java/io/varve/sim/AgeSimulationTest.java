package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The seeds with {@link Delays}, which can so run beside those of {@link SimulationTest}. */
final class AgeSimulationTest {
  @ParameterizedTest
  @CsvSource({
    Simulation.DELAYING + ", 100",
    Simulation.FIRST_UNIQUE_SEED + Simulation.DELAYING + ", 40",
    Simulation.FIRST_MISLAYING_SEED + Simulation.DELAYING + ", 40"
  })
  void everyPromiseHoldsWhileEventsComeLate(long first, long count) {
    Seeds.Report report = Seeds.run(first, count);

    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(report.tally())
        .containsKeys(
            "answers marked lagging",
            "answers with an age",
            "answers within a greatest age",
            "faults: hand-over",
            "faults: hung broker",
            "faults: new router",
            "faults: open transaction",
            "faults: standing log",
            "faults: throttled broker",
            "quiet spells");
  }
}
