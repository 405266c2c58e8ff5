package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.varve.known.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SimulationTest {
  private static final long USUAL_SEEDS = 2_000;
  private static final long REMOTE_SEEDS = 400;
  private static final long FIRST_SEED = Long.getLong("sim.first", 0);
  private static final long SEEDS = Long.getLong("sim.seeds", USUAL_SEEDS);

  @Test
  void everyPromiseHoldsUnderEverySeed() {
    Seeds.Report report = Seeds.run(FIRST_SEED, SEEDS);

    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assumeTrue(SEEDS >= USUAL_SEEDS, "a few seeds need not reach everything");
    assertThat(report.tally())
        .as("what the runs must reach for their passing to mean anything")
        .containsKeys(
            "answers by a projection's own key",
            "answers from named snapshots",
            "answers from projections",
            "answers from several stores",
            "answers marked partial",
            "answers marked stale",
            "answers since a router shared one",
            "backfills from outside",
            "batches refused without quorum",
            "batches taken as duplicates",
            "scattered batches",
            "commits with a rollup of 1 h",
            "commits with a rollup of 24 h",
            "commits with a rollup of 768 h",
            "commits with a rollup that a compaction kept",
            "commits with late rows beside a rollup",
            "commits with a rollup that an edit kept in part",
            "files deleted",
            "jobs that carried appends",
            "jobs that upgraded pending segments",
            "merges",
            "merges of a lock's input",
            "merges of fresh rows off the loop",
            "refusals: CommitAppend FENCED",
            "refusals: Merge CONFLICT",
            "rows seen live",
            "tasks that inherit live rows",
            "corrections that start again",
            "undos");
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        0,
        Simulation.FIRST_SPLITTING_SEED,
        Simulation.FIRST_UNIQUE_SEED,
        Simulation.ALTERING
      })
  void everyPromiseHoldsWhileRollupsKeepRows(long first) {
    assumeTrue(SEEDS == USUAL_SEEDS, "other seeds were asked for");
    Seeds.Report report = Seeds.run(first + Simulation.KEEPING_ROWS, 50);

    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(report.tally())
        .containsKeys(
            "commits with a rollup that has a hole",
            "commits with the rows of a month's first days");
  }

  @Test
  void everyPromiseHoldsOnRemoteStorage() {
    assumeTrue(SEEDS == USUAL_SEEDS, "other seeds were asked for");
    Seeds.Report report = Seeds.run(-REMOTE_SEEDS, REMOTE_SEEDS);

    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(report.tally())
        .containsKeys(
            "faults: one cut off from storage",
            "faults: all cut off from storage",
            "faults: slow storage");
  }

  @Test
  void everyPromiseHoldsWhileSlotsAreSplitAndMoved() {
    assumeTrue(SEEDS == USUAL_SEEDS, "other seeds were asked for");
    Seeds.Report report = Seeds.run(Simulation.FIRST_SPLITTING_SEED, REMOTE_SEEDS);

    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(report.tally())
        .containsKeys("whole answers while slots are split", "changes of width");
  }

  @Test
  void everyPromiseHoldsWhileJobsReadAndWriteTheLake() {
    assumeTrue(SEEDS == USUAL_SEEDS, "other seeds were asked for");
    Seeds.Report report = Seeds.run(Simulation.FIRST_LAKE_SEED, REMOTE_SEEDS);

    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(report.tally())
        .containsKeys("loads", "backfills from the lake", "exports", "exports that started again");
  }

  @ParameterizedTest
  @ValueSource(longs = {Simulation.FIRST_LAKE_SEED, Simulation.FIRST_UNIQUE_SEED})
  void everyPromiseHoldsWhileBackfillsWaitToOverwriteHours(long first) {
    assumeTrue(SEEDS == USUAL_SEEDS, "other seeds were asked for");
    Seeds.Report report = Seeds.run(first + Simulation.OVERWRITING, 150);

    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(report.tally())
        .containsKeys(
            "overwrites", "overwrites that cut at their request", "overwrites that were overtaken");
  }

  @Test
  void everyPromiseHoldsInAUniqueTableThatIsSentRepeats() {
    assumeTrue(SEEDS == USUAL_SEEDS, "other seeds were asked for");
    Seeds.Report report = Seeds.run(Simulation.FIRST_UNIQUE_SEED, REMOTE_SEEDS);
    Seeds.Report remote = Seeds.run(-Simulation.FIRST_UNIQUE_SEED - 100, 100);
    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(remote.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(report.tally())
        .containsKeys(
            "repeats",
            "repeats in loads",
            "carried rows that lost",
            "rows that a replace matched",
            "resent rows that lost to an undo",
            "spares that an undo brought back",
            "merges of spares",
            "refusals: Seal CONFLICT",
            "refusals: CommitReplace NOT_READY");
  }

  @Test
  void everyPromiseHoldsWhileUnsealedRowsAreLostResetAndReplayed() {
    assumeTrue(SEEDS == USUAL_SEEDS, "other seeds were asked for");
    Seeds.Report report = Seeds.run(Simulation.FIRST_SETBACK_SEED, 200);
    Seeds.Report remote = Seeds.run(-Simulation.FIRST_SETBACK_SEED - 50, 50);

    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(remote.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(report.tally())
        .containsKeys(
            "lost files of streams",
            "lost files of batches",
            "lost files of replays",
            "resets beside unsealed rows");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, Simulation.FIRST_LAKE_SEED, Simulation.FIRST_UNIQUE_SEED})
  void everyPromiseHoldsWhileColumnsChange(long kind) {
    assumeTrue(SEEDS == USUAL_SEEDS, "other seeds were asked for");
    Seeds.Report report = Seeds.run(kind + Simulation.ALTERING, 50);

    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(report.tally())
        .containsKeys(
            "changes of columns: Rename",
            "changes of columns: Swap",
            "changes of columns: Drop",
            "changes of columns: Widen",
            "columns added",
            "answers beside a dropped column");
  }

  @Test
  void everyPromiseHoldsWhileBacklogsSkipTheLiveStage() {
    assumeTrue(SEEDS == USUAL_SEEDS, "other seeds were asked for");
    long cuts = Simulation.OVERWRITING + Simulation.CUTTING;
    List<Seeds.Report> reports =
        List.of(
            Seeds.run(Simulation.BACKLOGGED + Simulation.FIRST_SPLITTING_SEED, 60),
            Seeds.run(-Simulation.BACKLOGGED - 30, 30),
            Seeds.run(Simulation.BACKLOGGED + Simulation.DELAYING, 10),
            Seeds.run(Simulation.BACKLOGGED + Simulation.UNFINALIZED, 10),
            Seeds.run(
                Simulation.BACKLOGGED + Simulation.FIRST_LAKE_SEED + Simulation.ALTERING + cuts,
                60),
            Seeds.run(Simulation.BACKLOGGED + Simulation.FIRST_UNIQUE_SEED + cuts, 20));

    assertThat(reports.stream().flatMap(each -> each.violations().values().stream()))
        .map(Violation::getMessage)
        .isEmpty();
    assertThat(reports.stream().flatMap(each -> each.tally().keySet().stream()))
        .contains(
            "backlogs behind live rows",
            "backlogs under a lock",
            "backlogs under a flush",
            "backlogs that hand over",
            "backlogs of heirs",
            "backlogs beside a backfill's cut",
            "backlogs that are late for a cut");
  }

  @Test
  void everyPromiseHoldsWhileSealsFindFilesMissing() {
    assumeTrue(SEEDS == USUAL_SEEDS, "other seeds were asked for");
    Seeds.Report report = Seeds.run(Simulation.FIRST_MISLAYING_SEED, 120);
    Seeds.Report remote = Seeds.run(-Simulation.FIRST_MISLAYING_SEED - 30, 30);

    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(remote.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(report.tally())
        .containsKeys(
            "rows sealed beside a closed bucket",
            "merges of rows set aside",
            "buckets that opened again");
  }

  @Test
  void everyPromiseHoldsWhileFilesOfRowsSetAsideAreMissingToo() {
    assumeTrue(SEEDS == USUAL_SEEDS, "other seeds were asked for");
    long first = Simulation.FIRST_MISLAYING_SEED + Setbacks.LOSING_ASIDES;
    Seeds.Report report = Seeds.run(first, 120);
    Seeds.Report remote = Seeds.run(-first - 30, 30);

    assertThat(report.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(remote.violations().values()).map(Violation::getMessage).isEmpty();
    assertThat(report.tally()).containsKey("lost files of rows set aside");
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        40205754,
        -68094454,
        -44099075,
        1099521631732L,
        2111062325330777L,
        1166,
        1688849860264067L
      })
  void everyPromiseHoldsUnderSeedsThatOnceFailed(long seed) {
    new Simulation(new World(seed)).run();
  }

  /**
   * Jobs on the same hours run in turn, and each waits for hundreds of requests to remote storage.
   * Any change to the cluster's messages changes what a seed does.
   */
  @ParameterizedTest
  @ValueSource(longs = {-58087320, -63292472, -64093651})
  @KnownBug(id = "K22", failsWith = "some replaces have not ended", needs = KnownBug.Needs.LUCK)
  void aQueueOfJobsEndsWithinAMinuteOfTheLastFault(long seed) {
    new Simulation(new World(seed)).run();
  }

  @Test
  void noQueryIsRefusedJustAfterTheOnlyStoreReturns() {
    new Simulation(new World(-1688849933463008L)).run();
  }

  /** Each seal takes only 50 rows, and waits for many requests to remote storage. */
  @ParameterizedTest
  @ValueSource(longs = {-1688850783263982L, -1688850783262128L})
  void aBacklogIsSealedWithinAMinuteOfTheLastFault(long seed) {
    new Simulation(new World(seed)).run();
  }

  @Test
  void everyPromiseHoldsWhileStoresWarmUp() {
    assumeTrue(SEEDS == USUAL_SEEDS, "other seeds were asked for");

    assertThat(Seeds.run(Simulation.WARMING, 100).violations().values())
        .map(Violation::getMessage)
        .isEmpty();
  }

  @Test
  void aSeedReplaysExactly() {
    for (long seed = 0; seed < 20; seed++) {
      World first = new World(seed);
      World second = new World(seed);
      new Simulation(first).run();
      new Simulation(second).run();

      assertThat(second.fingerprint()).as("seed %d", seed).isEqualTo(first.fingerprint());
      assertThat(second.tally()).isEqualTo(first.tally());
    }
  }
}
