package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.STREAM;
import static io.varve.timeline.catalog.World.TOPIC_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.AbortReplace;
import io.varve.timeline.command.Command.CommitAppend;
import io.varve.timeline.command.Command.DeleteStream;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.timeline.command.Command.PutStream;
import io.varve.timeline.command.Command.PutTable;
import io.varve.timeline.command.Command.ResetStream;
import io.varve.timeline.command.Command.StartTask;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What the table knows of a topic, while its streams and their tasks come and go. */
class StreamRulesTest extends RaceSetting {
  private static final Column ID = new Column("id", ColumnType.LONG);
  private static final Map<Integer, Long> COMMITTED = Map.of(0, 10L, 1, 0L);

  static Stream<TableSchema> otherReadings() {
    return Stream.of(World.schema(Duration.ofDays(1), ID));
  }

  static Stream<TableSchema> stricterReadings() {
    return Stream.of(
        World.schema(null, ID, new Column("added", ColumnType.LONG)),
        World.schema(null, ID.readFrom(new InputField("$.moved", false))),
        World.schema(null, ID.readFrom(new InputField(null, true))));
  }

  @ParameterizedTest
  @MethodSource("stricterReadings")
  void aStricterDefinitionWaitsForShownRowsAndThenReplacesEveryTask(TableSchema changed) {
    world.refuses(new PutTable(world.request(), TABLE, changed), Reason.NOT_READY);
    writer.commit();
    List<Task> before = world.table().tasks();
    world.done(new PutTable(world.request(), TABLE, changed));

    assertThat(world.table().tasks()).hasSameSizeAs(before).noneMatch(Task::inherits);
    assertThat(before).allMatch(task -> world.table().task(task.id()) == null);
    world.refuses(writer.prepare(), Reason.FENCED);
  }

  @ParameterizedTest
  @MethodSource("otherReadings")
  void aTaskThatDoesNotConfirmAChangedDefinitionIsReplaced(TableSchema changed) {
    CommitAppend stale = writer.prepare();
    long other = world.taskOf(1).id();
    long change = world.done(new PutTable(world.request(), TABLE, changed));
    world.done(new Command.ConfirmDefinition(other, change));
    world.done(new Command.ConfirmDefinition(writer.task.id(), change - 1));
    world.done(new Command.ReportTask(writer.task.id(), null));
    world.restart();
    world.pass(Duration.ofMillis(TaskRules.NOTICE_MILLIS));
    assertThat(world.taskOf(1).id()).isEqualTo(other);
    assertThat(world.table().tasks()).extracting(Task::notice).containsOnlyNulls();
    world.refuses(stale, Reason.FENCED);
    assertThat(world.taskOf(0).inherits()).isTrue();
    assertThat(new FakeWriter(world, 0).readOffset()).isZero();
  }

  @Test
  void aChangeOfLayoutLeavesTheTasksAlone() {
    world.done(new PutTable(world.request(), TABLE, clusteredAndUndoable()));
    assertThat(world.table().tasks()).extracting(Task::notice).containsOnlyNulls();
  }

  @Test
  void positionsHoldWhatADeletedOrRecreatedStreamCommitted() {
    writer.commit();
    delete();
    assertThat(positions()).isEqualTo(Map.of(STREAM, COMMITTED));
    put(STREAM, "topic", 1);
    assertThat(positions()).isEqualTo(Map.of(STREAM, COMMITTED));
    delete();
    put("renamed", "topic", 1);
    assertThat(positions()).isEqualTo(Map.of("renamed", COMMITTED));
  }

  @Test
  void positionsHoldWhatWasCommittedBeforeAResetThatIsNotCarriedOutYet() {
    writer.commit();
    reset(Map.of(0, ResetStream.LATEST));
    reset(Map.of(0, ResetStream.EARLIEST));
    assertThat(positions()).isEqualTo(Map.of(STREAM, COMMITTED));
    reset(Map.of());
    assertThat(positions()).isEqualTo(Map.of(STREAM, COMMITTED));
  }

  @Test
  void positionsNameAnEarlierTopicByItsIdAndNoTopicTwice() {
    writer.commit();
    put("twin", "topic", 1);
    lookUp("twin", TOPIC_ID, World.ranges(2));
    put(STREAM, "another", 1);
    lookUp(STREAM, "id-2", World.ranges(1));
    assertThat(positions())
        .isEqualTo(
            Map.of(
                STREAM, Map.of(0, 1_000L), STREAM + "@" + TOPIC_ID, COMMITTED, "twin", Map.of()));
  }

  @Test
  void aLockIsRefusedWhileOffsetsThatAnEarlierReleaseLeftMayBeAStartingStreams() {
    writer.commit();
    var delete = new DeleteStream(world.request(), TABLE, STREAM);
    world.follower =
        world.follower.apply(world.catalog.apply(Rules.V2, world.wall, List.of(delete)).delta());
    put(STREAM, "topic", 1);
    assertThat(world.refuses(world.lockOf(THE_HOUR, null), Reason.CONFLICT)).contains("Kafka");
    lookUp(STREAM, TOPIC_ID, World.ranges(2));
    assertThat(positions()).isEqualTo(Map.of(STREAM, COMMITTED));
  }

  @Test
  void aStreamThatReturnsToATopicReadsAnAddedPartitionFromItsStart() {
    put(STREAM, "another", 1);
    put(STREAM, "topic", 1);
    lookUp(STREAM, TOPIC_ID, World.ranges(3));
    assertThat(world.offsets()).containsEntry(2, 0L);
  }

  @Test
  void aResetToANewTopicsStartOutlastsAChangeOfTheStream() {
    put(STREAM, "topic", 1);
    reset(Map.of());
    put(STREAM, "topic", 2);
    lookUp(STREAM, "id-2", World.ranges(1));
    assertThat(world.offsets()).isEqualTo(Map.of(0, 0L));
  }

  @Test
  void undoingADropLeavesAFailedStreamFailed() {
    world.done(new PutTable(world.request(), TABLE, clusteredAndUndoable()));
    put("twin", "topic", 1);
    lookUp("twin", TOPIC_ID, World.ranges(2));
    long drop = world.done(new Command.DropTable(world.request(), TABLE));
    world.done(new Command.Undo(world.request(), TABLE, drop, "admin", true));
    assertThat(world.table().tasks()).extracting(Task::stream).containsExactly(STREAM);
    assertThat(world.table().stream("twin").error()).contains("already reads");
  }

  @Test
  void afterADropIsUndoneTheTasksOweTheRowsThatWereLive() {
    world.done(new PutTable(world.request(), TABLE, clusteredAndUndoable()));
    long drop = world.done(new Command.DropTable(world.request(), TABLE));
    world.done(new Command.Undo(world.request(), TABLE, drop, "admin", true));
    assertThat(world.table().tasks()).extracting(Task::inherits).containsExactly(true);
    lookUp(STREAM, TOPIC_ID, World.ranges(2));
    assertThat(world.table().tasks()).extracting(Task::inherits).containsExactly(true, true);
  }

  @Test
  void aStreamKeepsItsTopicWhileItStartsAgain() {
    put(STREAM, "topic", 1);
    put("twin", "topic", 1);
    lookUp("twin", TOPIC_ID, World.ranges(2));
    lookUp(STREAM, TOPIC_ID, World.ranges(2));
    assertThat(world.table().streams())
        .extracting(StreamView::state)
        .containsExactly(StreamView.State.RUNNING, StreamView.State.FAILED);
  }

  @Test
  void theEndOfAPartitionWithoutALeaderIsFoundLater() {
    put(STREAM, "another", 1);
    List<OffsetRange> oneDown = List.of(new OffsetRange(0, 7), OffsetRange.UNKNOWN);
    lookUp(STREAM, "id-2", oneDown);
    lookUp(STREAM, "id-2", oneDown);
    assertThat(world.offsets()).isEqualTo(Map.of(0, 7L, 1, ResetStream.LATEST));
    assertThat(positions()).containsEntry(STREAM, Map.of(0, 7L, 1, 0L));
    lookUp(STREAM, "id-2", World.ranges(2));
    assertThat(world.offsets()).isEqualTo(Map.of(0, 7L, 1, 1_000L));
  }

  private static TableSchema clusteredAndUndoable() {
    TableSchema old = World.SCHEMA;
    return new TableSchema(
        old.time(), old.columns(), old.segmentGranularity(), List.of("id"), List.of(), null);
  }

  private void put(String name, String topic, int tasks) {
    var spec = new StreamSpec(topic, Map.of(), "json", tasks, StreamSpec.StartAt.LATEST);
    world.done(new PutStream(world.request(), TABLE, name, spec));
  }

  private void delete() {
    world.done(new DeleteStream(world.request(), TABLE, STREAM));
  }

  private void reset(Map<Integer, Long> offsets) {
    world.done(new ResetStream(world.request(), TABLE, STREAM, offsets, !offsets.isEmpty()));
  }

  private Outcome lookUp(String stream, String topicId, List<OffsetRange> ranges) {
    Task task =
        world.table().tasks().stream()
            .filter(each -> each.stream().equals(stream) && !each.standsIn())
            .findFirst()
            .orElseThrow();
    return world.submit(new StartTask(task.id(), topicId, ranges));
  }

  /** Those of a lock, after a restart from a snapshot. */
  private Map<String, Map<Integer, Long>> positions() {
    world.restart();
    long lock = world.lock(THE_HOUR);
    world.done(new AbortReplace(lock, "only looked", false));
    return world.catalog.image().positionsAt(lock).streams();
  }
}
