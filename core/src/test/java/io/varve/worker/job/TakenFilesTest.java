package io.varve.worker.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.cluster.api.BackfillRequest;
import io.varve.cluster.api.BackfillRequest.Skips;
import io.varve.cluster.api.WorkerApi;
import io.varve.input.BackfillGuards;
import io.varve.input.FileContents;
import io.varve.schema.TableSchema;
import io.varve.timeline.FilePrints;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.JobSpec.Kind;
import io.varve.timeline.JobSpec.Mode;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import io.varve.worker.Rig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads of files that the table may have taken before. Each begins with a file of two rows. */
final class TakenFilesTest {
  private static final String TWO_ROWS = "ts,amount\n1,5\n2,6";

  private Rig rig;
  private TableSchema schema;
  private long requests;

  @BeforeEach
  void startTwoWorkers(@TempDir Path scratch) {
    rig = new Rig(scratch);
    rig.startWorker();
    rig.startWorker();
    schema = rig.timeline().requireTable(Rig.TABLE).schema().undoableFor(Duration.ofDays(1));
    rig.done(new Command.PutTable(++requests, Rig.TABLE, schema));
    put("a.csv", TWO_ROWS);
  }

  @Test
  void aFolderGivesOnlyTheFilesThatItHasGainedAndTheOthersAreNotFetched() {
    assertThat(load().skippedFiles()).isZero();
    List<String> steps = new ArrayList<>();
    rig.lake.before = steps::add;
    assertThat(load().skippedFiles()).isOne();
    put("b.csv", "ts,amount\n3,7");
    assertThat(load().skippedFiles()).isOne();

    assertThat(rows()).isEqualTo(3);
    assertThat(steps).contains("read b.csv").doesNotContain("read a.csv");
  }

  @Test
  void jobsThatRunAtOnceCountEachFileOnce() {
    long first = submit(Kind.LOAD, Mode.COMMIT, Skips.TAKEN);
    put("b.csv", "ts,amount\n3,7");
    long second = submit(Kind.LOAD, Mode.COMMIT, Skips.TAKEN);
    long third = submit(Kind.LOAD, Mode.COMMIT, Skips.TAKEN);

    assertThat(Stream.of(first, second, third).map(this::succeeds).toList())
        .anyMatch(job -> job.attempts() > 1);
    assertThat(rows()).isEqualTo(3);
  }

  @Test
  void theSameBytesAreKnownUnderAnyNameButNotUnderAnotherPartition() {
    load();
    put("a.csv", TWO_ROWS);
    put("done/copy.csv", TWO_ROWS);
    assertThat(load().skippedFiles()).isEqualTo(2);
    assertThat(rows()).isEqualTo(2);

    put("text=DE/a.csv", TWO_ROWS);
    put("text=FR/a.csv", TWO_ROWS);
    load();
    assertThat(rows()).isEqualTo(6);
  }

  @Test
  void equalFilesUnderTwoValuesOfAFolderAreBothReadAndTheirDownloadIsNot() {
    load();
    put("shop=1/b.csv", "ts,amount\n4,8");
    load();
    put("shop=2/b.csv", "ts,amount\n4,8");
    load();
    put("b.csv", "ts,amount\n4,8");
    load();

    assertThat(rows()).isEqualTo(4);
  }

  /** N4377. */
  @Test
  void aCopyIsKnownUnderAPartitionThatFillsNoColumn() {
    load();
    put("dt=2027-01-05/a.csv", TWO_ROWS);
    load();

    assertThat(rows()).as("rows of one file").isEqualTo(2);
  }

  @Test
  void aChangedFileFailsTheJobUnlessTheRequestExpectsIt() {
    long first = load().id();
    put("a.csv", TWO_ROWS + "\n3,7");
    put("b.csv", "ts,amount\n4,8");

    assertThat(rig.await(submit(Kind.LOAD, Mode.COMMIT, Skips.TAKEN)).error())
        .contains("lake/a.csv has changed since job " + first, "allowChanged");
    assertThat(rows()).isEqualTo(2);

    succeeds(submit(Kind.LOAD, Mode.COMMIT, Skips.TAKEN_UNLESS_CHANGED));
    load();
    assertThat(rows()).isEqualTo(6);
  }

  @Test
  void aFileIsKnownHoweverWorkersDivideItAndByEveryByte() {
    String line = "1," + "x".repeat(100_000) + "\n";
    String half = line.repeat(50);
    put("a.csv", "ts,other\n" + half + "2,y\n" + half);
    load();
    put("a.csv", "ts,other\n" + half + "3,y\n" + half);
    assertThat(rig.await(submit(Kind.LOAD, Mode.COMMIT, Skips.TAKEN)).error()).contains("changed");

    rig.lake.open("lake").delete("a.csv");
    put("divisible", "ts,other\n" + half + "2,y\n" + half);
    assertThat(load().skippedFiles()).isOne();
    assertThat(rig.sharedPieces).anyMatch(WorkerApi.Split::digests);
  }

  @Test
  void aRequestMayMeanToLoadAgain() {
    load();
    succeeds(submit(Kind.LOAD, Mode.COMMIT, Skips.NONE));
    assertThat(rows()).isEqualTo(4);
  }

  @Test
  void aJobThatAddsNoRowsTakesNoFiles() {
    succeeds(submit(Kind.LOAD, Mode.DRY_RUN, Skips.TAKEN));
    put("b.csv", "ts,amount\n3,seven");
    assertThat(rig.await(submit(Kind.LOAD, Mode.COMMIT, Skips.TAKEN)).error()).contains("Bad row");
    put("b.csv", "ts,amount\n3,7");

    assertThat(load().skippedFiles()).isZero();
    assertThat(succeeds(submit(Kind.LOAD, Mode.DRY_RUN, Skips.TAKEN)).skippedFiles()).isEqualTo(2);
    assertThat(rows()).isEqualTo(3);
  }

  @Test
  void theFilesOfABackfillAreKnownUntilItIsUndone() {
    Job backfill = succeeds(submit(Kind.BACKFILL, Mode.COMMIT, Skips.NONE));
    assertThat(load().skippedFiles()).isOne();

    undo(backfill.commit());

    assertThat(load().skippedFiles()).isZero();
    assertThat(rows()).isEqualTo(2);
  }

  @Test
  void aCopyOfAFileThatWasBackfilledIsKnown() {
    succeeds(submit(Kind.BACKFILL, Mode.COMMIT, Skips.NONE));
    put("copy.csv", TWO_ROWS);

    assertThat(load().skippedFiles()).isEqualTo(2);
    assertThat(rows()).isEqualTo(2);
  }

  @Test
  void aCopyBesideItsOriginalCountsOnce() {
    put("a (1).csv", TWO_ROWS);

    assertThat(succeeds(submit(Kind.BACKFILL, Mode.DRY_RUN, Skips.NONE)).skippedFiles()).isOne();
    assertThat(load().skippedFiles()).isOne();
    assertThat(rows()).isEqualTo(2);
  }

  @Test
  void anUndoForgetsTheCopiesThatWereSkippedToo() {
    Job backfill = succeeds(submit(Kind.BACKFILL, Mode.COMMIT, Skips.NONE));
    put("copy.csv", TWO_ROWS);
    load();

    undo(backfill.commit());
    load();

    assertThat(rows()).isEqualTo(2);
  }

  @Test
  void aFileThatACommandLoadsFailsAnAppendUntilItIsFinishedAndIsThenSkipped() {
    long sum = FileContents.ofBlock(0, TWO_ROWS.getBytes(UTF_8));
    var file = FilePrints.of(List.of(new FilePrints.Print(1, 0, FileContents.of("a.csv", sum))));
    var begun = new TakenFiles.Upload("load-a", 0, false);
    rig.done(new Command.TakeFiles(++requests, Rig.TABLE, file, begun, true));
    assertThat(rig.await(submit(Kind.LOAD, Mode.COMMIT, Skips.TAKEN)).error())
        .contains("lake/a.csv has not finished");

    var finished = new TakenFiles.Upload("load-a", 0, true);
    rig.done(new Command.TakeFiles(++requests, Rig.TABLE, file, finished, true));

    assertThat(load().skippedFiles()).isOne();
  }

  @Test
  void aNewTableOfTheNameKnowsNoFileAndARevivedOneItsOwn() {
    load();
    long drop = rig.done(new Command.DropTable(++requests, Rig.TABLE));
    rig.done(new Command.PutTable(++requests, Rig.TABLE, schema));
    assertThat(load().skippedFiles()).isZero();
    rig.done(new Command.DropTable(++requests, Rig.TABLE));

    undo(drop);

    assertThat(load().skippedFiles()).isOne();
    assertThat(rows()).isEqualTo(2);
  }

  @Test
  void aRestoreForgetsTheFilesWhoseRowsItLoses() {
    load();
    CatalogImage backup = rig.image();
    put("b.csv", "ts,amount\n3,7");
    load();

    rig.restore(backup);
    rig.startWorker();

    assertThat(load().skippedFiles()).isOne();
    assertThat(rows()).isEqualTo(3);
  }

  private void undo(long commit) {
    rig.done(new Command.Undo(++requests, Rig.TABLE, commit, "test", true));
  }

  private int rows() {
    return rig.visible().rows();
  }

  private void put(String name, String text) {
    rig.lake.open("lake").put(name, text.getBytes(UTF_8));
  }

  private Job load() {
    return succeeds(submit(Kind.LOAD, Mode.COMMIT, Skips.TAKEN));
  }

  private Job succeeds(long id) {
    Job job = rig.await(id);
    assertThat(job.state()).as("%s", job).isEqualTo(Job.State.SUCCEEDED);
    return job;
  }

  private long submit(Kind kind, Mode mode, Skips skips) {
    var allowed = new BackfillGuards.Allowed(false, Set.of());
    var request =
        new BackfillRequest(
            "lake", rig.lake.open("lake").list(100), 0, true, null, allowed, false, null, skips);
    var spec =
        new JobSpec(
            Rig.TABLE,
            kind == Kind.LOAD ? Interval.NONE : Rig.hours(0, 1),
            Mappers.JSON.writeValueAsString(request),
            null,
            kind,
            mode,
            null,
            null,
            null,
            List.of());
    return rig.done(new Command.SubmitJob(++requests, spec));
  }
}
