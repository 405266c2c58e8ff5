package io.varve.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.check.Receipt;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VerdictTest {
  private static final Verdict STANDARD = new Verdict(1_000, 48, false);
  private static final Latency QUICK = new Latency(10, 1, 2, 3, 4);
  private static final Latency SLOW = new Latency(10, 1, 11_000, 11_000, 11_000);
  private static final Report.Phase GOOD = phase(100, QUICK, 0, 0, 1_000);
  private static final List<Report.Replace> RACED = List.of(turn(false, null, 48));

  @Test
  void aCleanRunCounts() {
    assertThat(STANDARD.faultsOfRun(0, GOOD, QUICK, RACED)).isEmpty();
  }

  @Test
  void eachBrokenRuleStopsARunFromCounting() {
    assertThat(STANDARD.faultsOfRun(1, GOOD, QUICK, RACED)).hasSize(1);
    assertThat(STANDARD.faultsOfRun(0, phase(100, QUICK, 1, 0, 1_000), QUICK, RACED)).hasSize(1);
    assertThat(STANDARD.faultsOfRun(0, phase(100, QUICK, 0, 1, 1_000), QUICK, RACED)).hasSize(1);
    assertThat(STANDARD.faultsOfRun(0, phase(100, QUICK, 0, 0, 900), QUICK, RACED)).hasSize(1);
    assertThat(STANDARD.faultsOfRun(0, GOOD, SLOW, RACED)).hasSize(1);
    assertThat(STANDARD.faultsOfRun(0, GOOD, QUICK, List.of(turn(false, null, 47)))).hasSize(1);
    assertThat(STANDARD.faultsOfRun(0, GOOD, QUICK, List.of(turn(false, "no", 48)))).hasSize(1);
    assertThat(
            STANDARD.faultsOfRun(0, GOOD, QUICK, List.of(RACED.getFirst(), turn(true, null, -1))))
        .hasSize(1);
  }

  @Test
  void underFaultsLatenessIsOnlyReported() {
    Verdict verdict = new Verdict(1_000, 48, true);
    assertThat(verdict.faultsOfRun(0, phase(100, QUICK, 1, 1, 1_000), SLOW, RACED)).isEmpty();
    assertThat(verdict.faultsOfRun(1, GOOD, QUICK, RACED)).hasSize(1);
  }

  @Test
  void aReplaceInABacklogNeedUpgradeNothingButAnotherMustRunTheRace() {
    var excused = new Report.Replace("compact-current", "", 0, 1, false, true, null, 0, 0, 0, 0, 0);
    assertThat(STANDARD.faultsOfRun(0, GOOD, QUICK, List.of(RACED.getFirst(), excused))).isEmpty();
    assertThat(STANDARD.faultsOfRun(0, GOOD, QUICK, List.of(excused))).hasSize(1);
  }

  @Test
  void capacityNeedsIngestionToKeepUp() {
    var phases =
        List.of(
            GOOD,
            phase(200, QUICK, 0, 0, 1_000),
            phase(300, QUICK, 0, 5, 1_000),
            phase(400, SLOW, 0, 0, 1_000));
    assertThat(STANDARD.capacity(phases)).isEqualTo(200);
  }

  @Test
  void latencyCountsFromTheScheduleAndAFailureIsSlowest() {
    Latency latency =
        Latency.of(
            IntStream.range(0, 100)
                .mapToObj(i ->
                    new Receipt(
                        0, 2_000_000, 3_000_000, i < 2 ? "429" : null, 1, false, false, 0)));
    assertThat(latency.p50()).isEqualTo(3);
    assertThat(latency.p99()).isEqualTo(10_000);
  }

  private static Report.Phase phase(int rate, Latency latency, int partial, int late, int events) {
    return new Report.Phase(
        rate,
        10,
        rate,
        latency,
        latency,
        0,
        0,
        0,
        partial,
        0,
        late,
        events,
        1,
        2,
        3,
        Map.of(),
        CacheUse.NONE,
        List.of());
  }

  private static Report.Replace turn(boolean skipped, String error, int upgraded) {
    return new Report.Replace(
        "compact-current", "", 0, 1, skipped, false, error, 96, upgraded, 0, 0, 0);
  }
}
