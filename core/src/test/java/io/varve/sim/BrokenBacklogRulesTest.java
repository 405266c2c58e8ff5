package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Patches out each rule by which a backlog skips the live stage, and requires a seed to fail. */
final class BrokenBacklogRulesTest {
  private static final int SEEDS = 400;

  enum Runs {
    PLAIN(0),
    CUTS(Simulation.FIRST_LAKE_SEED + Simulation.OVERWRITING + Simulation.CUTTING),
    UNIQUE(Simulation.FIRST_UNIQUE_SEED);

    final long first;

    Runs(long first) {
      this.first = first + Simulation.BACKLOGGED;
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a cut passes a backlog | PLAIN | AGES_ARE_TRUE | writer/stream/StreamTask | holdCut(open); live.publishEmptyChunk | live.publishEmptyChunk
          a commit leaves its backlog out | PLAIN | ACKNOWLEDGED_ROWS_ARE_KEPT | timeline/catalog/AppendRules | addBacklog(backlog.get(i), backlogLateFor.apply(i)); | ;
          a backlog is late for every cut | CUTS | NO_ROW_COUNTS_TWICE | timeline/catalog/AppendRules | bucket.with(onItsSide(bucket, entry, lateFor)) | bucket.with(entry)
          a backlog has both sides of a cut | CUTS | NO_ROW_COUNTS_TWICE | writer/stream/Generation | batches.stream(), backlog.values().stream().flatMap(List::stream) | batches.stream(), batches.stream()
          a backlog passes by the seals | UNIQUE | APPENDS_AND_REPLACES_COEXIST | writer/stream/StreamTask | && !schema.hasIdentity() && !restoresShownRows() | && !restoresShownRows()
          """)
  void theSimulationNotices(
      String what,
      Runs runs,
      Promise promise,
      String type,
      String original,
      String replacement,
      @TempDir Path folder)
      throws IOException, ReflectiveOperationException {
    try (Mutant mutant = Mutant.of(new Mutant.Patch(type, original, replacement), folder)) {
      assertThat(mutant.firstViolationOf(promise, runs.first, SEEDS)).as(what).isNotNull();
    }
  }
}
