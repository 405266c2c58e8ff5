package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.STREAM;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static io.varve.timeline.catalog.World.TOPIC_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stream owes the live rows that queries have shown, whatever becomes of its tasks. */
final class ShownRowsTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final Column ID = new Column("id", ColumnType.LONG);

  private final World world = new World();

  @BeforeEach
  void showRowsOfOneOfTwoPartitions() {
    TableSchema schema = World.SCHEMA;
    define(
        new TableSchema(
            schema.time(),
            schema.columns(),
            schema.segmentGranularity(),
            List.of(),
            List.of(),
            null,
            Duration.ofHours(1)));
    world.join("writer", Node.WRITER);
    world.join("other", Node.WRITER);
    world.startStream(2);
    new FakeWriter(world, 0).read(H, 10);
  }

  @Test
  void aFailedStreamOwesThem() {
    fail();
    long job = assertOwed();

    point(STREAM, "topic", "right", TOPIC_ID);

    assertThat(world.taskOf(1).inherits()).as("it showed nothing").isFalse();
    assertPaid(job);
  }

  @Test
  void soDoesOneThatHasLeftForAnotherTopic() {
    point(STREAM, "other", "right", "other-id");
    long job = assertOwed();
    assertThat(world.table().tasks())
        .filteredOn(Task::inherits)
        .singleElement()
        .satisfies(task -> assertThat(task.whyUnflushed()).contains("topic topic", "reset"));

    point(STREAM, "topic", "right", TOPIC_ID);

    assertPaid(job);
  }

  @Test
  void aStreamThatTakesTheTopicOverPaysForTheOneThatHadIt() {
    world.done(new Command.ResetStream(world.request(), TABLE, STREAM, Map.of()));
    point("heir", "topic", "right", TOPIC_ID);
    lookUp(STREAM, TOPIC_ID);
    assertThat(world.stream().error()).contains("already reads");

    assertPaid(assertOwed());
  }

  @Test
  void theDebtOutlivesADropAndItsUndo() {
    fail();
    long drop = world.done(new Command.DropTable(world.request(), TABLE));
    world.done(new Command.Undo(world.request(), TABLE, drop, "admin", true));
    long job = assertOwed();

    point(STREAM, "topic", "right", TOPIC_ID);

    assertPaid(job);
  }

  @Test
  void aResetGivesThemUpOnlyIfItFindsAnotherTopic() {
    world.done(new Command.ResetStream(world.request(), TABLE, STREAM, Map.of()));
    lookUp(STREAM, TOPIC_ID);
    long job = assertOwed();

    world.done(new Command.ResetStream(world.request(), TABLE, STREAM, Map.of()));
    lookUp(STREAM, "recreated");

    assertNothingIsOwed(job);
  }

  @Test
  void deletingTheStreamGivesThemUp() {
    fail();
    long job = assertOwed();

    world.done(new Command.DeleteStream(world.request(), TABLE, STREAM));
    point(STREAM, "other", "right", "other-id");

    assertNothingIsOwed(job);
  }

  @Test
  void theDebtOfATaskUnderEarlierRulesIsTakenOver() {
    var join = new Command.OpenSession(world.request(), "writer", Node.WRITER, "h:1", "h:2");
    world.follower = world.catalog.apply(Rules.V3, world.wall, List.of(join)).timeline();
    fail();
    long job = assertOwed();

    point(STREAM, "topic", "right", TOPIC_ID);

    assertPaid(job);
  }

  @Test
  void theyCannotComeToBeReadAnotherWay() {
    fail();
    Column strict = new Column("n", ColumnType.LONG).readFrom(new InputField(null, true));

    for (TableSchema other :
        List.of(
            World.schema(null, ID.readFrom(new InputField("$.other", false))),
            World.schema(null, ID, strict))) {
      world.refuses(new Command.PutTable(world.request(), TABLE, other), Reason.NOT_READY);
    }
    define(World.SCHEMA.undoableFor(Duration.ofHours(1)));
  }

  @Test
  void norInAnotherFormatOrByAnotherRegistry() {
    world.refuses(readAs("avro", "http://registry"), Reason.NOT_READY);
    world.refuses(readAs("json", "http://registry"), Reason.NOT_READY);
    fail();
    world.refuses(readAs("avro", "http://registry"), Reason.NOT_READY);

    point(STREAM, "topic", "right", TOPIC_ID);
    assertPaid(assertOwed());

    world.done(readAs("avro", "http://registry"));
  }

  @Test
  void norByAStreamThatTakesTheTopicOverInAnotherFormat() {
    takeOverAsAvro();

    assertThat(world.table().stream("heir").error()).contains("Stream " + STREAM, "format");
    long job = assertOwed();

    point("heir", "topic", "right", TOPIC_ID);
    lookUp(STREAM, TOPIC_ID);
    assertPaid(job);
  }

  @Test
  void unlessTheyAreGivenUp() {
    takeOverAsAvro();

    world.done(new Command.DeleteStream(world.request(), TABLE, STREAM));
    world.done(new Command.ResetStream(world.request(), TABLE, "heir", Map.of()));
    lookUp("heir", TOPIC_ID);

    assertThat(world.table().stream("heir").state()).isEqualTo(StreamView.State.RUNNING);
  }

  @Test
  void anHeirEndsTheMarkAtTheShownOffsetAndTheDebtWithAnyCommitOfIt() {
    world.join("writer", Node.WRITER);
    FakeWriter heir = new FakeWriter(world, 0);
    heir.read(H, 9);
    assertThat(world.table().lacksLiveRows()).isTrue();

    heir.read(H, 1);
    assertThat(world.table().lacksLiveRows()).isFalse();
    assertThat(world.taskOf(0).inherits()).isTrue();
    heir.commit();
    assertThat(world.taskOf(0).inherits()).isFalse();
  }

  @Test
  void aPartitionThatIsStoppedBeforeThemOwesThemUntilItIsReset() {
    world.join("writer", Node.WRITER);
    FakeWriter heir = new FakeWriter(world, 0);
    world.done(new Command.StopPartition(heir.task.id(), 0, "Its log was cut back.", null));
    heir.send(heir.prepare(List.of(), 1));
    long job = assertOwed();

    world.done(new Command.ResetStream(world.request(), TABLE, STREAM, Map.of(0, 0L)));
    FakeWriter next = new FakeWriter(world, 0);
    next.send(next.prepare(List.of(), job));
    assertNothingIsOwed(job);
    assertThat(world.table().lacksLiveRows()).isFalse();
  }

  private void takeOverAsAvro() {
    world.done(new Command.ResetStream(world.request(), TABLE, STREAM, Map.of()));
    world.done(readAs("heir", "avro", "http://registry"));
    lookUp("heir", TOPIC_ID);
  }

  private Command readAs(String format, String url) {
    return readAs(STREAM, format, url);
  }

  private Command readAs(String stream, String format, String url) {
    var registry = new StreamSpec.Registry(url, null, null);
    var spec =
        new StreamSpec(
            "topic", Map.of(), format, 2, StreamSpec.StartAt.EARLIEST, null, registry, Map.of());
    return new Command.PutStream(world.request(), TABLE, stream, spec);
  }

  private void define(TableSchema schema) {
    world.done(new Command.PutTable(world.request(), TABLE, schema));
  }

  private void fail() {
    point(STREAM, "topic", "wrong", "namesake");
    assertThat(world.stream().error()).contains("another cluster");
  }

  private void point(String stream, String topic, String broker, String topicId) {
    var spec =
        new StreamSpec(topic, Map.of("broker", broker), "json", 2, StreamSpec.StartAt.EARLIEST);
    world.done(new Command.PutStream(world.request(), TABLE, stream, spec));
    lookUp(stream, topicId);
  }

  private void lookUp(String stream, String topicId) {
    Task task =
        world.table().tasks().stream()
            .filter(each -> each.stream().equals(stream))
            .findFirst()
            .orElseThrow();
    world.refuses(new Command.StartTask(task.id(), topicId, World.ranges(2)), Reason.FENCED);
  }

  /** Gives a job that waits. */
  private long assertOwed() {
    long job =
        world.done(new Command.SubmitJob(world.request(), new JobSpec(TABLE, THE_HOUR, "", null)));
    world.join("second-writer", Node.WRITER);
    world.pass(LONG);
    world.restart();

    assertThat(world.table().mayHaveLiveRows()).as("answers are marked").isTrue();
    world.refuses(claim(job), Reason.CONFLICT);
    return job;
  }

  private void assertPaid(long job) {
    world.pass(LONG);
    world.refuses(claim(job), Reason.CONFLICT);
    FakeWriter heir = new FakeWriter(world, 0);
    heir.read(H, 10);
    heir.send(heir.prepare(List.of(), job));
    world.done(new Command.CloseSession(heir.task.session()));

    assertThat(world.input(assertNothingIsOwed(job), THE_HOUR)).hasSize(10);
  }

  private long assertNothingIsOwed(long job) {
    world.pass(LONG);
    assertThat(world.table().mayHaveLiveRows()).isFalse();
    return world.done(claim(job));
  }

  private Command claim(long job) {
    return new Command.ClaimJob(world.request(), job, world.worker);
  }
}
