package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static io.varve.timeline.catalog.World.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.timeline.FilePrints;
import io.varve.timeline.JobSpec;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Loads, backfills and lake appends that meet at one file. */
final class UploadRulesTest {
  private static final long BYTES = 7;
  private static final FilePrints FILE = file(1, BYTES);

  private final World world = new World();

  @Test
  void aLoadIsRefusedAFileThatAJobHasTakenUnlessItInsists() {
    append();

    assertThat(world.refuses(load("load-a", FILE, false, true), Reason.CONFLICT))
        .contains("same bytes");
    world.done(load("load-a", FILE, false, false));
  }

  @Test
  void anAppendStartsAgainIfALoadHasBegunItsFileMeanwhile() {
    long lock = claim(JobSpec.Kind.LOAD);
    world.done(load("load-a", FILE, false, true));

    world.refuses(commitOf(lock, true), Reason.FENCED);
  }

  @Test
  void aBackfillDoesNotKeepTheRowsOfItsOwnFile() {
    long lock = claim(JobSpec.Kind.BACKFILL);
    world.stage(lock, 0, H, ids(10, 12));
    append();

    assertThat(world.refuses(commitOf(lock, false), Reason.CONFLICT)).contains("count twice");
    assertThat(world.rows()).isEqualTo(ids(0, 2));
  }

  @Test
  void norDoesALocalOneBesideALoad() {
    world.done(load("load-a", FILE, false, true));
    long lock = world.lock(THE_HOUR);
    world.single(world.pushOf("load-a-0", 0, H, ids(0, 2))).expect(Outcome.Pushed.class);
    world.done(upload(lock));

    assertThat(world.refuses(new Command.CommitReplace(lock, null), Reason.CONFLICT))
        .contains("a load appended");
  }

  @Test
  void aLocalBackfillTakesItsFilesAtItsCommitAndUntilItsUndo() {
    world.done(
        new Command.PutTable(world.request(), TABLE, World.SCHEMA.undoableFor(Duration.ofDays(1))));
    long lock = world.lock(THE_HOUR);
    world.stage(lock, 0, H, ids(0, 2));
    world.done(upload(lock));
    world.restart();
    assertThat(known()).isEmpty();

    long commit = world.commit(lock);
    assertThat(known()).extracting(TakenFiles::commit).containsExactly(commit);

    world.done(new Command.Undo(world.request(), TABLE, commit, "test", false));
    assertThat(known()).isEmpty();
  }

  @Test
  void aLoadGoesOnWithAFixedFileAndIsFinishedOnce() {
    long began = world.done(load("load-a", file(1, 5), false, true));
    world.single(world.pushOf("load-a-0", 0, H, ids(0, 2))).expect(Outcome.Pushed.class);
    assertThat(world.done(load("load-a", FILE, false, true))).isEqualTo(began);
    assertThat(known()).singleElement().matches(taken -> !taken.finished());

    long finished = world.done(load("load-a", FILE, true, true));

    assertThat(world.done(load("load-a", FILE, false, true))).isEqualTo(finished);
    assertThat(world.done(load("load-a", FILE, true, true))).isEqualTo(finished);
    assertThat(world.catalog.image().thaw().takenFiles)
        .singleElement()
        .matches(TakenFiles::finished);
  }

  private static FilePrints file(long path, long contents) {
    return FilePrints.of(List.of(new FilePrints.Print(path, 0, contents)));
  }

  private List<TakenFiles> known() {
    var search = new TakenFiles.Search(world.table().id(), new long[] {BYTES});
    return world.catalog.image().takenFiles(search).jobs();
  }

  private Command load(String name, FilePrints file, boolean finished, boolean exclusive) {
    return new Command.TakeFiles(
        world.request(), TABLE, file, new TakenFiles.Upload(name, 0, finished), exclusive);
  }

  private Command upload(long lock) {
    return new Command.TakeFiles(
        world.request(), TABLE, FILE, new TakenFiles.Upload(null, lock, false), true);
  }

  private void append() {
    long lock = claim(JobSpec.Kind.LOAD);
    world.stage(lock, 0, H, ids(0, 2));
    world.done(commitOf(lock, true));
  }

  private static Command commitOf(long lock, boolean exclusive) {
    var claim = new TakenFiles.Claim(FILE, exclusive, List.of(), 0);
    return new Command.CommitReplace(lock, null, null, 0, claim, null, null);
  }

  private long claim(JobSpec.Kind kind) {
    Interval hours = kind == JobSpec.Kind.LOAD ? Interval.NONE : THE_HOUR;
    var spec =
        new JobSpec(
            TABLE, hours, "request", null, kind, JobSpec.Mode.COMMIT, null, null, null, List.of());
    long job = world.done(new Command.SubmitJob(world.request(), spec));
    return world.done(new Command.ClaimJob(world.request(), job, world.worker));
  }
}
