package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.HOUR;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.known.KnownBug;
import io.varve.schema.Column;
import io.varve.schema.ColumnChange;
import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.timeline.Completeness;
import io.varve.timeline.JobSpec;
import io.varve.timeline.JobSpec.Kind;
import io.varve.timeline.JobSpec.Mode;
import io.varve.timeline.Reopening;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What {@link Model} leaves out of closing a month: jobs, undos, drops, erasures and restores. */
final class ClosingRulesTest {
  private final World world = new World();

  @BeforeEach
  void fillAnHourAndLetItPass() {
    world.done(
        new Command.PutTable(
            world.request(), TABLE, World.SCHEMA.undoableFor(Duration.ofMinutes(1))));
    world.push(H, List.of(1L));
    world.wall += 3 * HOUR;
  }

  @Test
  void aJobThatBeganBeforeTheClosingCannotCommit() {
    long lock = claim(world.done(job(Kind.REPLACE, Mode.COMMIT, THE_HOUR)));
    world.stage(lock, 0, H, List.of(2L));
    world.done(close(H + HOUR));

    assertThat(world.refuses(new Command.CommitReplace(lock, null), Reason.CONFLICT))
        .contains("reopen");
    assertThat(world.rows()).containsExactly(1L);
  }

  @Test
  @KnownBug(id = "N4724", failsWith = "reopen")
  void anErasureOfOpenTimesNeedsNoReopening() {
    world.done(close(H + HOUR));

    world.commit(claim(world.done(job(Kind.DELETE, Mode.FINAL, World.hours(1, 2)))));
  }

  @Test
  void everyCorrectionIsRefusedButNoOtherWork() {
    world.done(close(H + HOUR));
    for (Kind kind : List.of(Kind.REPLACE, Kind.DELETE, Kind.UPDATE, Kind.BACKFILL)) {
      world.refuses(job(kind, Mode.COMMIT, World.hours(0, 2)), Reason.CONFLICT);
    }
    assertThat(world.refuses(job(Kind.DELETE, Mode.FINAL, Interval.ALL), Reason.CONFLICT))
        .contains("reopen")
        .doesNotContain("later times");
    world.refuses(
        new Command.PutTable(world.request(), "copy", world.table().schema()), Reason.INVALID);

    world.commit(claim(world.done(job(Kind.REPLACE, Mode.DRY_RUN, THE_HOUR))));
    world.commit(claim(world.done(job(Kind.REPLACE, Mode.COMMIT, World.hours(1, 2)))));
    long compaction = claim(world.done(job(Kind.COMPACT, Mode.COMMIT, THE_HOUR)));
    world.rewrite(compaction, rows -> rows);
    world.commit(compaction);
    world.push(H, List.of(2L));

    assertThat(world.rows()).containsExactly(1L, 2L);
    assertThat(world.catalog.image().history(TABLE).reopenings()).isNull();
  }

  @Test
  void aDefinitionThatKeepsLessMustSayThatItReopens() {
    Column id = new Column("id", ColumnType.LONG);
    Column more = new Column("more", ColumnType.LONG);
    world.done(
        new Command.PutTable(world.request(), TABLE, World.schema(Duration.ofDays(9), id, more)));
    world.done(close(H + HOUR));
    world.done(new Command.PutTable(world.request(), TABLE, World.schema(null, id, more)));
    world.done(alter(new ColumnChange.Rename("more", "other")));
    TableSchema shorter =
        World.schema(Duration.ofHours(1), id, new Column("other", ColumnType.LONG));

    world.refuses(new Command.PutTable(world.request(), TABLE, shorter), Reason.CONFLICT);
    world.refuses(alter(new ColumnChange.Drop("other")), Reason.CONFLICT);
    world.pass(Duration.ofSeconds(5));
    assertThat(world.rows()).containsExactly(1L);

    world.done(new Command.PutTable(world.request(), TABLE, shorter).reopeningIf(true, "ada"));
    world.done(alter(new ColumnChange.Drop("other")).reopeningIf(true, "bo"));
    assertThat(reopenings(world.catalog.image())).containsExactly("COLUMNS bo", "RETENTION ada");
  }

  private Command alter(ColumnChange change) {
    return new Command.AlterColumns(world.request(), TABLE, List.of(change), null, null, 0);
  }

  @Test
  void aPermitOutlastsAnAttemptAndItsRecordOutlastsTheUndo() {
    world.done(close(H + HOUR));
    long job =
        world.done(
            job(Kind.REPLACE, Mode.COMMIT, THE_HOUR)
                .meantFor(world.table())
                .reopeningIf(true, "ada"));
    world.done(new Command.AbortReplace(claim(job), "a hiccup", true));
    world.restart();
    long commit = world.commit(claim(job));

    world.refuses(new Command.Undo(world.request(), TABLE, commit, "bo", false), Reason.CONFLICT);
    world.done(
        new Command.Undo(world.request(), TABLE, commit, "bo", false).reopeningIf(true, "bo"));
    world.refuses(job(Kind.REPLACE, Mode.COMMIT, THE_HOUR), Reason.CONFLICT);
    world.pass(Duration.ofMinutes(2));

    assertThat(world.rows()).containsExactly(1L);
    assertThat(reopenings(world.catalog.image().restored(0, List.of())))
        .containsExactly("UNDO bo", "REPLACE ada");
  }

  @Test
  void neitherADefinitionNorADropOpensIt() {
    world.refuses(close(world.wall + 1), Reason.INVALID);
    world.done(close(H + HOUR));
    world.done(new Command.PutTable(world.request(), TABLE, World.SCHEMA));
    world.refuses(
        new Command.PutTable(world.request(), TABLE, World.SCHEMA.limitedTo(null, H)),
        Reason.CONFLICT);
    world.refuses(new Command.DropTable(world.request(), TABLE), Reason.CONFLICT);
    world.refuses(close(null), Reason.CONFLICT);
    assertThat(world.table().schema().closedBefore()).isEqualTo(H + HOUR);

    world.done(close(null).reopeningIf(true, "ada"));
    world.done(new Command.DropTable(world.request(), TABLE));
    assertThat(reopenings(world.catalog.image())).containsExactly("OPEN ada");
  }

  /** N2643. Another table could take its name, and nothing would record that. */
  @Test
  void norDoesARename() {
    world.done(close(H + HOUR));
    assertThat(
            world.refuses(
                new Command.RenameTable(world.request(), TABLE, "old", false), Reason.CONFLICT))
        .contains("reopen");

    world.done(close(null).reopeningIf(true, "ada"));
    world.done(new Command.RenameTable(world.request(), TABLE, "old", false));
  }

  @Test
  void aJobHoldsItsSnapshotAndPutsNoErasedRowBack() {
    JobSpec restoring = spec(Kind.REPLACE, Mode.COMMIT, THE_HOUR).reading(List.of("dec"));
    world.refuses(new Command.SubmitJob(world.request(), restoring), Reason.NOT_FOUND);
    world.done(new Command.PutSnapshot(world.request(), "dec"));
    long erasure = world.done(job(Kind.DELETE, Mode.FINAL, Interval.ALL));
    long job = world.done(new Command.SubmitJob(world.request(), restoring));
    world.refuses(new Command.DropSnapshot(world.request(), "dec"), Reason.CONFLICT);
    world.commit(claim(erasure));

    assertThat(world.refuses(new Command.CommitReplace(claim(job), null), Reason.CONFLICT))
        .contains("erased");
    world.done(new Command.CancelJob(job));
    world.done(new Command.DropSnapshot(world.request(), "dec"));
  }

  @Test
  void pushedRowsAndRetentionAreGapsAndASnapshotRecordsThoseThatItAccepted() {
    world.done(new Command.AcceptCalendar(world.wall));
    world.done(
        new Command.PutTable(
            world.request(),
            TABLE,
            World.schema(Duration.ofHours(1), World.SCHEMA.columns().getLast())));
    world.pass(Duration.ofSeconds(2));

    assertThat(world.refuses(complete(), Reason.CONFLICT))
        .contains("clicks/pushed", "clicks/retention");
    world.refuses(complete("clicks/pushed", "click"), Reason.CONFLICT);
    Outcome taken = world.submit(complete("clicks", "other"));

    assertThat(world.submit(complete("clicks"))).isEqualTo(taken);
    world.refuses(complete(), Reason.CONFLICT);
    assertThat(world.catalog.image().snapshots().require("dec").complete())
        .isEqualTo(new Completeness(H + HOUR, List.of("clicks")));
  }

  private Command complete(String... accept) {
    return new Command.PutSnapshot(
        world.request(), "dec", null, THE_HOUR, new Completeness(H + HOUR, List.of(accept)));
  }

  private static List<String> reopenings(CatalogImage image) {
    List<Reopening> all = Objects.requireNonNull(image.history(TABLE).reopenings());
    return all.stream().map(each -> each.kind() + " " + each.askedBy()).toList();
  }

  private Command close(@Nullable Long before) {
    return new Command.ClosePeriod(world.request(), TABLE, before);
  }

  private Command job(Kind kind, Mode mode, Interval interval) {
    return new Command.SubmitJob(world.request(), spec(kind, mode, interval));
  }

  private static JobSpec spec(Kind kind, Mode mode, Interval interval) {
    return new JobSpec(
        TABLE, interval, "sql", null, kind, mode, null, "sql", "ada", List.of(TABLE));
  }

  private long claim(long job) {
    return world.done(new Command.ClaimJob(world.request(), job, world.worker));
  }
}
