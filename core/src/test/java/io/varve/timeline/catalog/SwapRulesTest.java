package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static io.varve.timeline.catalog.World.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.known.KnownBug;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import io.varve.timeline.FilePrints;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.Tombstones;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table with rows is rebuilt, and the two are swapped. */
final class SwapRulesTest {
  private static final String COPY = "copy";
  private static final Column ID = new Column("id", ColumnType.LONG);
  private static final TableSchema PLAIN = World.SCHEMA.undoableFor(Duration.ofDays(1));

  private final World world = new World();

  @BeforeEach
  void fill() {
    define(TABLE, PLAIN);
    define(COPY, PLAIN);
    world.push(H, ids(0, 3));
  }

  @Test
  void theCopyHasTakenTheFilesFromBeforeItWasFilled() {
    take(1);
    copy();
    take(3);

    world.done(swap());
    world.restart();
    assertThat(knows(1)).isTrue();
    assertThat(knows(3)).isFalse();

    take(5);
    world.done(swap());
    assertThat(knows(3)).isTrue();
    assertThat(knows(5)).isFalse();
  }

  @Test
  void aTableThatWasFilledInAnotherWayHasTakenThemAll() {
    take(1);
    world.done(swap());
    define(COPY, PLAIN.undoableFor(Duration.ZERO));
    world.done(new Command.DropTable(world.request(), COPY));
    take(3);

    assertThat(knows(1)).isTrue();
  }

  /** N4370. */
  @Test
  void aTableThatWasRebuiltFromTheSameFilesKnowsOnlyItsOwn() {
    take(1);
    take(COPY, 1);
    take(3);

    world.done(swap());

    assertThat(knows(1)).isTrue();
    assertThat(knows(3)).isFalse();
  }

  @Test
  void unlessItAlsoHasFilesOfItsOwnSuchAsAnExport() {
    take(1);
    take(3);
    take(COPY, 1);
    take(COPY, 5);

    world.done(swap());

    assertThat(knows(3)).isTrue();
  }

  /** N4374. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatIsRenamedToItsOriginalsNameGetsTheFilesAndTheFields(boolean dropped) {
    define(TABLE, readingFrom(new InputField(null, false, "key")));
    take(1);
    copy();
    take(3);

    world.done(
        dropped
            ? new Command.DropTable(world.request(), TABLE)
            : new Command.RenameTable(world.request(), TABLE, "old", false));
    world.done(new Command.RenameTable(world.request(), COPY, TABLE, false));

    assertThat(knows(1)).isTrue();
    assertThat(knows(3)).isFalse();
    assertThat(world.table().schema().columns().get(1).field()).isEqualTo("key");
  }

  /** N4371. */
  @Test
  void aLaterPieceOfTheCopyHidesNoCorrection() {
    copy();
    correct();
    copyNothingOf(World.hours(1, 2));
    copyNothingOf(World.hours(2, 3));
    world.restart();

    assertThat(world.refuses(swap(), Reason.CONFLICT)).contains(THE_HOUR.toString());

    copy();
    world.done(swap());
  }

  @Test
  void aCorrectionOfWhatIsYetToBeCopiedIsNoObstacle() {
    copyNothingOf(World.hours(1, 2));
    correct();
    copy();

    world.done(swap());
  }

  /** N4372. */
  @Test
  void aQueuedCorrectionIsNotLeftToTheOriginal() {
    copy();
    submit(TABLE, THE_HOUR, JobSpec.Kind.DELETE, JobSpec.Mode.COMMIT);

    assertThat(world.refuses(swap(), Reason.CONFLICT)).contains("Once that has ended");
  }

  /** N4376. */
  @Test
  void aCopyOfAUniqueTableMustBeUniqueToo() {
    List<String> key = List.of("id");
    var clustered =
        new TableSchema(PLAIN.time(), PLAIN.columns(), Granularity.HOUR, key, List.of(), null);
    define("unique", clustered.uniqueBy(key));
    world.done(new Command.RenameTable(world.request(), TABLE, "unique", true));
    copyNothingOf(THE_HOUR);

    assertThat(world.refuses(swap(), Reason.CONFLICT)).contains("not unique");
  }

  /** N4378. */
  @Test
  void anUpdateOfTheCopyDoesNotStandForALaterCorrection() {
    copy();
    long update = claim(submit(rewrite(COPY, COPY)));
    world.stage(update, 0, H, ids(0, 3));
    world.commit(update);
    correct();

    world.refuses(swap(), Reason.CONFLICT);
  }

  /** N4379. */
  @Test
  void aCopyThatIsCreatedUnderItsOriginalsNameKnowsItsFiles() {
    take(1);
    world.done(new Command.DropTable(world.request(), COPY));
    world.done(new Command.RenameTable(world.request(), TABLE, COPY, false));
    define(TABLE, PLAIN);

    world.commit(claim(submit(rewrite(TABLE, COPY))));

    assertThat(knows(1)).as("the original's file").isTrue();
  }

  /** N4375. */
  @Test
  void aFileThatComesBetweenTwoPiecesIsNotSkipped() {
    copy();
    take(1);
    world.push(H, ids(3, 5));
    copyNothingOf(World.hours(1, 2));

    world.done(swap());

    assertThat(knows(1)).as("a file that the copy lacks").isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSameStatementMayRunOnEitherTableFirst(boolean copyFirst) {
    copy();
    delete(copyFirst ? COPY : TABLE, JobSpec.Mode.COMMIT, 7);
    delete(copyFirst ? TABLE : COPY, JobSpec.Mode.COMMIT, 7);
    delete(TABLE, JobSpec.Mode.COMMIT, 8);
    world.restart();
    world.refuses(swap(), Reason.CONFLICT);

    delete(COPY, JobSpec.Mode.COMMIT, 8);
    world.done(swap());
  }

  @Test
  void aStatementDoesNotCountOnceItsRowsWereCopiedAgainOrItWasUndone() {
    copy();
    delete(COPY, JobSpec.Mode.COMMIT, 7);
    copy();
    delete(TABLE, JobSpec.Mode.COMMIT, 7);
    world.refuses(swap(), Reason.CONFLICT);

    world.done(undo(delete(COPY, JobSpec.Mode.COMMIT, 7)));
    world.refuses(swap(), Reason.CONFLICT);
  }

  @Test
  void manyPiecesAndCorrectionsHideNone() {
    copy();
    correct();
    for (int hour = 1; hour < 200; hour++) {
      copyNothingOf(World.hours(hour, hour + 1));
      world.commit(
          claim(submit(TABLE, World.hours(300, 301), JobSpec.Kind.DELETE, JobSpec.Mode.COMMIT)));
    }
    world.refuses(swap(), Reason.CONFLICT);

    copy();
    world.done(swap());
  }

  @Test
  void manyCorrectionsOfWhatIsCopiedLastAreNoObstacle() {
    correct();
    copy();
    for (int i = 0; i < 100; i++) {
      long lock = world.lock(World.hours(1, 2));
      world.stage(lock, 0, H + World.HOUR, ids(10 + i, 11 + i));
      world.commit(lock);
    }
    copyNothingOf(World.hours(1, 2));

    world.done(swap());
  }

  @Test
  void aDroppedOriginalCannotTellWhereAFileFromBetweenTwoPiecesLies() {
    copy();
    take(1);
    copyNothingOf(World.hours(1, 2));
    world.done(new Command.DropTable(world.request(), TABLE));

    var rename = new Command.RenameTable(world.request(), COPY, TABLE, false);
    assertThat(world.refuses(rename, Reason.CONFLICT)).contains("Undo the drop");
  }

  @Test
  void aFileThatLiesInTwoPiecesOfWhichOnlyOneHasItStopsTheSwap() {
    copy();
    world.push(H, ids(3, 5));
    world.push(H + World.HOUR, ids(5, 7));
    take(1);
    copyNothingOf(World.hours(1, 2));
    assertThat(world.refuses(swap(), Reason.CONFLICT)).contains("Copy " + THE_HOUR + " again");

    copyNothingOf(THE_HOUR);
    world.done(swap());
    assertThat(knows(1)).isTrue();
  }

  @Test
  void aFileIsNotAppendedWhileItsRowsAreBeingCopied() {
    define(TABLE, readingFrom(new InputField(null, false, "key")));
    take(1);
    world.done(new Command.DropTable(world.request(), COPY));
    world.done(new Command.RenameTable(world.request(), TABLE, COPY, false));
    define(TABLE, PLAIN);
    submit(rewrite(TABLE, COPY));

    var file = FilePrints.of(List.of(new FilePrints.Print(-1, 0, 1)));
    var upload = new TakenFiles.Upload("another", 0, false);
    world.refuses(
        new Command.TakeFiles(world.request(), TABLE, file, upload, true), Reason.CONFLICT);
    assertThat(world.table().schema().columns().get(1).field()).isEqualTo("key");
  }

  /** N4721. */
  @Test
  void aRebuildByRenamesKeepsAnErasure() {
    copy();
    delete(TABLE, JobSpec.Mode.FINAL, 7);
    world.done(new Command.RenameTable(world.request(), TABLE, "old", false));
    var rename = new Command.RenameTable(world.request(), COPY, TABLE, false);

    assertThat(world.refuses(rename, Reason.CONFLICT)).contains("an erasure");
  }

  /** N4820. */
  @Test
  void alsoOneThatFoundItsRowsOnlyInTheUndoHistory() {
    copy();
    delete(TABLE, JobSpec.Mode.COMMIT, 7);
    world.commit(claim(TABLE, JobSpec.Kind.DELETE, JobSpec.Mode.FINAL));
    world.done(new Command.RenameTable(world.request(), TABLE, "old", false));
    var rename = new Command.RenameTable(world.request(), COPY, TABLE, false);
    assertThat(world.refuses(rename, Reason.CONFLICT)).contains("a correction");

    delete(COPY, JobSpec.Mode.COMMIT, 7);
    world.done(new Command.RenameTable(world.request(), COPY, TABLE, false));
  }

  @Test
  void aRenameGivesUpTheCorrectionsThatNoErasureHasFollowed() {
    delete(TABLE, JobSpec.Mode.FINAL, 7);
    copy();
    delete(TABLE, JobSpec.Mode.COMMIT, 8);
    world.done(new Command.RenameTable(world.request(), TABLE, "old", false));

    world.done(new Command.RenameTable(world.request(), COPY, TABLE, false));
  }

  @Test
  @KnownBug(id = "N4821", failsWith = "the original's file")
  void aCopyThatIsInsertedUnderItsOriginalsNameKnowsItsFiles() {
    take(1);
    world.done(new Command.RenameTable(world.request(), TABLE, "old", false));
    define(TABLE, PLAIN);

    world.single(world.pushOf(Command.Once.producerOf(1), 0, H, ids(0, 3)));

    assertThat(knows(1)).as("the original's file").isTrue();
  }

  @Test
  @KnownBug(id = "N4822", failsWith = "the swap back")
  void aSwapBackUndoesNoErasure() {
    copy();
    world.done(swap());
    delete(TABLE, JobSpec.Mode.FINAL, 7);

    assertThat(world.submit(swap())).as("the swap back").isNotInstanceOf(Outcome.Done.class);
  }

  @Test
  @KnownBug(id = "N4823", failsWith = "the swap after another order")
  void correctionsInAnotherOrderAreNotTheSame() {
    copy();
    delete(TABLE, JobSpec.Mode.COMMIT, 7);
    delete(TABLE, JobSpec.Mode.COMMIT, 8);
    delete(COPY, JobSpec.Mode.COMMIT, 8);
    delete(COPY, JobSpec.Mode.COMMIT, 7);

    assertThat(world.submit(swap()))
        .as("the swap after another order")
        .isNotInstanceOf(Outcome.Done.class);
  }

  @Test
  @KnownBug(id = "N4824", failsWith = "in the same place")
  void aCopyWithAColumnMoreInFrontTakesTheTombstones() {
    var form = new Tombstones.Form(List.of(0, 1), List.of(1), List.of(), List.of(), 0);
    var left = new Tombstones.Left(List.of(new Tombstones(form, THE_HOUR, new long[] {1})), 0);
    long erasure = claim(TABLE, JobSpec.Kind.DELETE, JobSpec.Mode.FINAL);
    world.done(new Command.CommitReplace(erasure, null, null, 0, null, left, null));
    world.done(new Command.DropTable(world.request(), COPY));
    define(COPY, PLAIN.withColumns(List.of(Column.TIME, new Column("shop", ColumnType.LONG), ID)));
    copyNothingOf(THE_HOUR);

    world.done(swap());
  }

  @Test
  @KnownBug(id = "N4826", failsWith = "the undo after the swap")
  void theCopysUndoHistoryBringsNoErasedRowBack() {
    copy();
    delete(TABLE, JobSpec.Mode.COMMIT, 7);
    long deleted = delete(COPY, JobSpec.Mode.COMMIT, 7);
    world.commit(claim(TABLE, JobSpec.Kind.DELETE, JobSpec.Mode.FINAL));
    world.submit(swap());

    assertThat(world.submit(new Command.Undo(world.request(), TABLE, deleted, "test", true)))
        .as("the undo after the swap")
        .isNotInstanceOf(Outcome.Done.class);
  }

  /** Gives its commit. */
  private long delete(String table, JobSpec.Mode mode, long statement) {
    var spec =
        new JobSpec(
            table,
            THE_HOUR,
            "SQL",
            null,
            JobSpec.Kind.REPLACE,
            mode,
            null,
            null,
            null,
            List.of(table));
    long lock = claim(submit(spec));
    world.stage(lock, 0, H, ids(0, 1));
    return world.done(new Command.CommitReplace(lock, null, null, 0, null, null, null, statement));
  }

  @Test
  void theCopyLearnsWhereItsColumnsAreReadFrom() {
    define(TABLE, readingFrom(new InputField(null, false, "key")));
    copy();

    world.done(swap());

    assertThat(world.table().schema().columns().get(1).field()).isEqualTo("key");
  }

  @Test
  void anotherTableMustReadWhatProducersSend() {
    define(TABLE, readingFrom(new InputField("$.user.id", false)));
    assertThat(world.refuses(swap(), Reason.CONFLICT)).contains("$.id, and not from $.user.id");

    define(TABLE, PLAIN.transformedBy(Transform.of(List.of(), List.of(), "id > 0")));
    assertThat(world.refuses(swap(), Reason.CONFLICT)).contains("no 'where'");

    var derived = List.of(new Transform.Derived("id", "1"));
    define(TABLE, PLAIN.transformedBy(Transform.of(List.of(), derived, null)));
    assertThat(world.refuses(swap(), Reason.CONFLICT)).contains("no 'expr'");
  }

  @Test
  void aCorrectionSinceTheCopyIsNotLost() {
    copy();
    correct();

    assertThat(world.refuses(swap(), Reason.CONFLICT)).contains("fill copy again");

    copy();
    world.done(swap());
  }

  @Test
  void norIsAStreamLeftBehind() {
    world.join("writer", Node.WRITER);
    world.startStream(1);
    copy();
    assertThat(world.refuses(swap(), Reason.CONFLICT)).contains("would stop growing");

    world.done(new Command.DeleteStream(world.request(), TABLE, World.STREAM));
    world.done(swap());
  }

  @Test
  void anErasureEndsTheUndoOfTheDroppedOriginal() {
    copy();
    world.done(swap());
    long first = world.done(new Command.DropTable(world.request(), COPY));
    world.done(undo(first));
    long second = world.done(new Command.DropTable(world.request(), COPY));

    world.commit(claim(TABLE, JobSpec.Kind.DELETE, JobSpec.Mode.FINAL));

    world.refuses(undo(second), Reason.CONFLICT);
  }

  private static TableSchema readingFrom(InputField input) {
    return PLAIN.withColumns(List.of(Column.TIME, ID.readFrom(input)));
  }

  private void define(String table, TableSchema schema) {
    world.done(new Command.PutTable(world.request(), table, schema));
  }

  private Command undo(long drop) {
    return new Command.Undo(world.request(), COPY, drop, "test", true);
  }

  private Command swap() {
    return new Command.RenameTable(world.request(), TABLE, COPY, true);
  }

  private void copy() {
    long lock = claim(COPY, JobSpec.Kind.REPLACE, JobSpec.Mode.COMMIT);
    world.stage(lock, 0, H, world.rows());
    world.commit(lock);
  }

  private void copyNothingOf(Interval hours) {
    world.commit(claim(submit(COPY, hours, JobSpec.Kind.REPLACE, JobSpec.Mode.COMMIT)));
  }

  private void correct() {
    long lock = world.lock(THE_HOUR);
    world.stage(lock, 0, H, ids(0, 1));
    world.commit(lock);
  }

  private long claim(String table, JobSpec.Kind kind, JobSpec.Mode mode) {
    return claim(submit(table, THE_HOUR, kind, mode));
  }

  private long claim(long job) {
    return world.done(new Command.ClaimJob(world.request(), job, world.worker));
  }

  private long submit(String table, Interval hours, JobSpec.Kind kind, JobSpec.Mode mode) {
    return submit(
        new JobSpec(table, hours, "SQL", null, kind, mode, null, null, null, List.of(TABLE)));
  }

  private static JobSpec rewrite(String table, String source) {
    var kind = JobSpec.Kind.REPLACE;
    return new JobSpec(
        table, THE_HOUR, "SQL", null, kind, JobSpec.Mode.COMMIT, null, null, null, List.of(source));
  }

  private long submit(JobSpec spec) {
    return world.done(new Command.SubmitJob(world.request(), spec));
  }

  private void take(long bytes) {
    take(TABLE, bytes);
  }

  private void take(String table, long bytes) {
    var file = FilePrints.of(List.of(new FilePrints.Print(-bytes, 0, bytes)));
    var upload = new TakenFiles.Upload("load-" + bytes, 0, true);
    world.done(new Command.TakeFiles(world.request(), table, file, upload, true));
  }

  private boolean knows(long bytes) {
    var search = new TakenFiles.Search(world.table().id(), new long[] {bytes});
    return !world.catalog.image().takenFiles(search).jobs().isEmpty();
  }
}
