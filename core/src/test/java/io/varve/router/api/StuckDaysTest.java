package io.varve.router.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.cluster.metadata.MetaStatus;
import io.varve.known.KnownBug;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.timeline.Rollups;
import io.varve.timeline.command.Command;
import io.varve.worker.Rig;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** N3102 */
final class StuckDaysTest {
  @ParameterizedTest
  @CsvSource({"amount, false", "real, true"})
  void theStatusNamesADayThatCannotBeArchived(String measure, boolean hasNaN, @TempDir Path dir) {
    Rig rig = new Rig(dir);
    String complaint = addADayThatIsDue(rig, measure);
    assertThat(problemsOf(rig)).doesNotContain(complaint);

    buildRollups(rig);

    assertThat(problemsOf(rig).contains(complaint)).isEqualTo(hasNaN);
    assertThat(rig.timeline().requireTable(Rig.TABLE).rollups().archivesIn(Interval.ALL))
        .hasSize(hasNaN ? 0 : 1);
  }

  @Test
  @KnownBug(id = "N3102", failsWith = "the problems while every build fails")
  void andOneWhoseBuildsKeepFailing(@TempDir Path dir) {
    Rig rig = new Rig(dir);
    String complaint = addADayThatIsDue(rig, "amount");
    rig.isTooLarge = Command.StageRollup.class::isInstance;

    buildRollups(rig);

    assertThat(rig.timeline().requireTable(Rig.TABLE).rollups().archivesIn(Interval.ALL)).isEmpty();
    assertThat(problemsOf(rig)).as("the problems while every build fails").contains(complaint);
  }

  /** Gives what the status would say of it. */
  private static String addADayThatIsDue(Rig rig, String measure) {
    var lasting =
        new Projection(Granularity.DAY, List.of("key"), List.of(measure))
            .keptFor(Duration.ofDays(400));
    TableSchema plain = SampleRows.schema(List.of("key"), lasting);
    rig.define(plain);
    long day = rig.loop.wallMillis() / Rollups.DAY - 5;
    rig.append(200, (int) day * 24);
    rig.define(
        new TableSchema(
            plain.time(),
            plain.columns(),
            plain.segmentGranularity(),
            plain.clusterBy(),
            plain.projections(),
            Duration.ofDays(2)));
    return "keeps the rows of " + LocalDate.ofEpochDay(day);
  }

  private static void buildRollups(Rig rig) {
    rig.startWorker().buildRollups();
    for (int second = 0; second < 40; second++) {
      rig.loop.run(1_000);
      rig.apply(new Command.Tick());
    }
  }

  private static String problemsOf(Rig rig) {
    var meta = new MetaStatus(List.of(MetaStatus.Replica.silent("m")));
    return Objects.requireNonNullElse(Problems.of(meta, rig.timeline()), "");
  }
}
