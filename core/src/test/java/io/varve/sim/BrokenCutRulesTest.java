package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Patches out each rule of a backfill's cut, and requires a seed to fail. */
final class BrokenCutRulesTest {
  private static final int SEEDS = 600;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          early rows keep their own commit; false; NO_ROW_COUNTS_TWICE; timeline/catalog/BucketEditor; side < bucket.undoCut(); side > 0
          a merge crosses the cut; false; NO_ROW_COUNTS_TWICE; timeline/Cuts; .forEach(positions::add); .forEach(_ -> {})
          a commit has both sides; false; BACKFILLS_CUT_AT_THEIR_REQUEST; writer/stream/Watersheds; arrival.hasLate(topicId, record.partition(), record.offset(), record.offset() + 1); false
          a task that has not heard moves no end; false; ACKNOWLEDGED_ROWS_ARE_KEPT; timeline/catalog/BackfillRules; put(name, passed); put(name, arrival)
          no task need hear of the ends; false; BACKFILLS_CUT_AT_THEIR_REQUEST; timeline/catalog/TaskRules; put(table, task.withNotice(notice)); put(table, task)
          shown rows are late; false; BACKFILLS_CUT_AT_THEIR_REQUEST; timeline/catalog/BackfillRules; each.owedBelow(); 0L
          a lock is granted while a cut fills; false; ACKNOWLEDGED_ROWS_ARE_KEPT; timeline/catalog/LockRules; interval::overlaps; _ -> false
          a rollup begins while a cut fills; false; ROLLUPS_COVER_THE_SAME_ROWS; timeline/BackfillCuts; .anyMatch(Arrival::fills); .anyMatch(_ -> false)
          a seal has one side; true; ACKNOWLEDGED_ROWS_ARE_KEPT; timeline/BackfillCuts; each.lateCommits().contains(append.commit()); false
          a seal outlives a new cut; true; NOTHING_BREAKS_DOWN; timeline/catalog/InboxRules; cut.id() > command.probedAt(); false
          repeats are dropped; true; ACKNOWLEDGED_ROWS_ARE_KEPT; timeline/BackfillCuts; over(bucket).findAny().isPresent(); false
          early spares come back; true; NO_ANSWER_MIXES_VERSIONS; timeline/catalog/SpareRules; side == BackfillCuts.LATE; side >= 0
          late spares stay away; true; ACKNOWLEDGED_ROWS_ARE_KEPT; worker/job/CarryRounds; !carry.revives(); true
          """)
  void theSimulationNotices(
      String what,
      boolean unique,
      Promise promise,
      String type,
      String original,
      String replacement,
      @TempDir Path folder)
      throws IOException, ReflectiveOperationException {
    long first =
        (unique ? Simulation.FIRST_UNIQUE_SEED : Simulation.FIRST_LAKE_SEED)
            + Simulation.OVERWRITING
            + Simulation.CUTTING
            + Simulation.ALTERING;
    try (Mutant mutant = Mutant.of(new Mutant.Patch(type, original, replacement), folder)) {
      assertThat(mutant.firstViolationOf(promise, first, SEEDS)).as(what).isNotNull();
    }
  }
}
