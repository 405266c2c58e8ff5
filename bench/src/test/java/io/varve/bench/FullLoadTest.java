package io.varve.bench;

import static io.varve.known.KnownBug.Needs.FULL_LOAD;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.bench.check.Ledger;
import io.varve.bench.report.Report;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.known.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Promises at the full load or on few cores. Each run needs an idle machine. */
@SuppressWarnings("NullAway.Init") // JUnit sets the folder.
@Timeout(value = 1, unit = TimeUnit.HOURS)
@EnabledIfSystemProperty(named = "varve.fullLoad", matches = "true")
class FullLoadTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private record Ran(int exit, String output) {}

  @Test
  void rowsShowWithinFiveSecondsOnSixteenStores() throws Exception {
    assertFresh(bench("--variant sharded --history-rows 20000 --warmup 35 --duration 30"));
  }

  @Test
  void queriesAreServedWithoutQuorum() throws Exception {
    assertHeld(audit("--seed 1"), "SERVED_WITHOUT_QUORUM");
  }

  @Test
  @KnownBug(id = "N3040", failsWith = "SERVED_WITHOUT_QUORUM[^\n]*BROKEN", needs = FULL_LOAD)
  void andWhileTheBacklogClearsAfterwards() throws Exception {
    assertHeld(audit("--seed 2"), "SERVED_WITHOUT_QUORUM");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--seed 1", "--seed 1 --wide"})
  @KnownBug(
      id = "K16",
      failsWith = "(CLEAN_COLD_START|NO_FAILED_QUERY)[^\n]*BROKEN",
      needs = FULL_LOAD)
  void aColdClusterCarriesTheLoad(String options) throws Exception {
    assertHeld(audit(options), "CLEAN_COLD_START", "NO_FAILED_QUERY");
  }

  @Test
  @KnownBug(id = "N4880", failsWith = "HEDGED_READS[^\n]*BROKEN", needs = FULL_LOAD)
  void queriesStayQuickWhileAZoneIsLostOrRolled() throws Exception {
    assertHeld(audit("--seed 1 --zones"), "HEDGED_READS", "ROLLS_ARE_SMOOTH");
  }

  @Test
  void threeHundredProcessesCarryTheLoad() throws Exception {
    assertCarried(
        bench(
            "--meta 5 --writers 240 --partitions 240 --stores 45 --routers 6 --workers 4"
                + " --history-rows 20000 --warmup 45 --duration 30"));
  }

  @Test
  @KnownBug(id = "K17", failsWith = "queries that failed in the first 35 s", needs = FULL_LOAD)
  void soDoColdOnesWithManyTables() throws Exception {
    Report report = bench("--variant fleet --warmup 0 --duration 35");

    assertThat(report.timed().failed()).as("queries that failed in the first 35 s").isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"overload", "neighbours", "burst"})
  @KnownBug(
      id = "K18",
      failsWith = "that timed out|recovery from|refused beside",
      needs = FULL_LOAD)
  void excessIsRefusedAndTheClusterRecovers(String variant) throws Exception {
    List<Report.Surge> surges = bench("--variant " + variant).surges();

    assertThat(surges).isNotEmpty();
    for (Report.Surge surge : surges) {
      assertThat(surge.queries().timedOut() + surge.others().timedOut())
          .as("queries that timed out in %s", surge.name())
          .isZero();
      assertThat(surge.recoverySeconds()).as("recovery from %s", surge.name()).isNotNegative();
      if (variant.equals("neighbours")) {
        assertThat(surge.queries().refusals().count())
            .as("queries refused beside %s", surge.name())
            .isZero();
      }
    }
  }

  /** The collapse was seen on 32 machines. This is its shape on one. */
  @Test
  @KnownBug(id = "K19", failsWith = "queries that (timed out|failed)|over 5 s", needs = FULL_LOAD)
  void manyTasksOnSlowStorageDoNotCollapse() throws Exception {
    assertCarried(
        bench("--variant s3 --partitions 480 --history-rows 20000 --warmup 50 --duration 40"));
  }

  /** On a copy of the checkout, since the build that runs this test must stay as it is. */
  @Test
  void aRollingRestartFailsNoQueryOnTwoCores() throws Exception {
    Path copy = dir.resolve("checkout");
    assertPassed(run("git clone --quiet . " + copy));

    assertPassed(
        run(
            "taskset -c 0,1 %s/bin/test -P!lint -pl bench -am -Dtest=RollingRestartTest"
                .formatted(copy)));
  }

  @ParameterizedTest
  @CsvSource({"102, 0-2", "203, 0-7", "207, 0-7", "209, 0-7"})
  @KnownBug(id = "K21", failsWith = "checks  BROKEN", needs = FULL_LOAD)
  void chaosBreaksNoPromiseOnFewCores(int seed, String cores) throws Exception {
    assertPassed(
        run("taskset -c %s bin/varve chaos --seed %d --dir %s".formatted(cores, seed, dir)));
  }

  @Test
  @KnownBug(id = "K23", failsWith = "PARTIAL_ONLY_FOR_WRITERS[^\n]*BROKEN", needs = FULL_LOAD)
  void answersArePartialOnlyWhileAWriterIsLost() throws Exception {
    assertHeld(audit("--seed 1 --wide"), "PARTIAL_ONLY_FOR_WRITERS");
  }

  private static void assertCarried(Report report) {
    assertThat(report.timed().failed() - report.timed().refused())
        .as("queries that timed out, or failed without being refused")
        .isZero();
    // Here events may wait in Kafka. The bench holds all other answers to what was committed.
    assertThat(report.timed().stale()).as("stale answers, which may be over 5 s old").isZero();
  }

  private static void assertFresh(Report report) {
    assertThat(report.timed().late()).as("answers without rows that took over 5 s").isZero();
    assertThat(report.timed().visibleMax())
        .as("rows that took over 5 s")
        .isLessThanOrEqualTo((double) Ledger.VISIBLE_WITHIN.toMillis());
  }

  private static void assertHeld(Ran audit, String... checks) {
    for (String check : checks) {
      assertThat(audit.output().lines().filter(line -> line.matches(check + " .* checks .*")))
          .singleElement()
          .asString()
          .endsWith("held");
    }
  }

  private static void assertPassed(Ran ran) {
    assertThat(ran.exit()).as("%s", ran.output()).isZero();
  }

  private Ran audit(String options) throws IOException, InterruptedException {
    return run("audit/run %s --dir %s".formatted(options, dir));
  }

  private Report bench(String options) throws IOException, InterruptedException {
    Path json = dir.resolve("report.json");
    Ran ran = run("bin/varve bench %s --dir %s --json %s".formatted(options, dir, json));
    assertThat(json).as("%s", ran.output()).exists();
    assertThat(ran.exit()).as("the bench's verdict on the rows").isZero();
    return Mappers.JSON.readValue(json, Report.class);
  }

  /** Runs a command in the root of the checkout. */
  private Ran run(String command) throws IOException, InterruptedException {
    Path log = Files.createTempFile(dir, "command", ".log");
    Path root = LocalCluster.launcher().resolveSibling("..");
    Process process =
        Processes.start(new ProcessBuilder(command.split(" ", 0)).directory(root.toFile()), log);
    try {
      return new Ran(process.waitFor(), Files.readString(log));
    } finally {
      process.destroy();
    }
  }
}
