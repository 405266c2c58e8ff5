package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.STREAM;
import static io.varve.timeline.catalog.World.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.timeline.Node;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How many tasks a stream has, where they run, and how they make way for others. */
final class HandOverRulesTest {
  private final World world = new World();

  @Test
  void aStreamHasOneTaskOnEachWriterAndAtMost64() {
    join(0, 8);
    start(STREAM, 480, 480);
    assertThat(tasks()).hasSize(8).allMatch(task -> task.partitions().size() == 60);
    join(8, 70);
    assertThat(tasks()).hasSize(64);
    assertSettled();
  }

  @Test
  void aStreamThatGoesByItsRateStartsWithOneTask() {
    join(0, 4);
    start(STREAM, StreamSpec.BY_RATE, 12);
    assertThat(tasks()).hasSize(1);
    world.done(new Command.ScaleStream(TABLE, STREAM, 3));
    assertThat(tasks()).hasSize(3);
  }

  @Test
  void aDrainingWritersRowsStayVisibleAndOnlyOneOtherTaskIsDisturbed() {
    join(0, 4);
    start(STREAM, 4, 4);
    List<FakeWriter> writers = showRows(4);
    List<Long> shown = world.rows();
    world.observer = (_, _) -> assertThat(world.rows()).isEqualTo(shown);

    world.done(new Command.DrainSession(world.taskOf(3).session()));
    assertThat(tasks()).filteredOn(Task::leaving).hasSize(2);
    world.restart();
    writers.forEach(FakeWriter::commit);

    assertThat(tasks()).hasSize(3).noneMatch(Task::inherits);
    assertSettled();
  }

  @Test
  void aNewNumberOfTasksWaitsForTheirCommits() {
    join(0, 2);
    start(STREAM, 2, 2);
    List<FakeWriter> writers = showRows(2);

    put(STREAM, 1, Map.of());
    writers.getFirst().commit();
    assertThat(tasks()).hasSize(2).allMatch(Task::leaving);
    writers.getLast().commit();

    assertThat(tasks()).hasSize(1).noneMatch(Task::inherits);
    assertThat(world.stream().state()).isEqualTo(StreamView.State.RUNNING);
  }

  @Test
  void aTaskThatDoesNotHandOverIsRetiredAndItsRowsAreOwed() {
    join(0, 1);
    start(STREAM, 2, 2);
    showRows(1);
    join(1, 2);
    world.pass(Duration.ofSeconds(4));
    assertThat(tasks()).hasSize(1);
    world.pass(Duration.ofSeconds(1));
    assertThat(tasks()).hasSize(2).anyMatch(Task::inherits);
  }

  @Test
  void aDeadWritersTaskIsTakenOverAtOnceAndCombinedOnceItHasCaughtUp() {
    join(0, 2);
    start(STREAM, 2, 2);
    FakeWriter survivor = showRows(2).getFirst();

    world.done(new Command.CloseSession(world.taskOf(1).session()));
    assertThat(tasks()).hasSize(2).noneMatch(Task::leaving).noneMatch(Task::lacksWriter);
    FakeWriter heir = new FakeWriter(world, 1);
    heir.read(H, 10);
    heir.send(heir.prepare(List.of(), 1));
    reportLevel(tasks());
    world.pass(Duration.ofSeconds(1));
    survivor.commit();

    assertThat(tasks()).hasSize(1).noneMatch(Task::inherits);
  }

  @Test
  void aDeadWritersPartitionsAreDividedAmongAllOthersUntilNoneLags() {
    join(0, 4);
    start(STREAM, 4, 24);
    List<Task> survivors = loseLastWriter();

    assertThat(tasks()).containsAll(survivors).noneMatch(Task::leaving);
    List<Task> parts = tasks().stream().filter(task -> !survivors.contains(task)).toList();
    assertThat(parts).allMatch(task -> task.partitions().size() == 2);
    assertThat(parts)
        .map(Task::session)
        .containsExactlyInAnyOrderElementsOf(survivors.stream().map(Task::session).toList());

    reportLevel(parts.subList(1, 3));
    world.restart();
    world.pass(Duration.ofSeconds(30));
    assertThat(tasks()).hasSize(6).noneMatch(Task::leaving);

    reportLevel(parts);
    world.pass(Duration.ofSeconds(1));
    assertSettled();
  }

  @Test
  void aNewWriterGetsItsShareOfAStreamThatStillLags() {
    join(0, 3);
    start(STREAM, 3, 24);
    loseLastWriter();
    join(3, 4);
    assertSettled();
  }

  @Test
  void aSpareWriterTakesADeadWritersTaskWhole() {
    join(0, 4);
    start(STREAM, 3, 24);
    List<Task> survivors = loseLastWriter();
    assertThat(tasks()).containsAll(survivors);
    assertSettled();
  }

  private List<Task> loseLastWriter() {
    List<Task> all = tasks();
    world.done(new Command.CloseSession(all.getLast().session()));
    return all.subList(0, all.size() - 1);
  }

  private void reportLevel(List<Task> some) {
    some.forEach(task -> world.done(new Command.ReportTask(task.id(), null, null, false)));
  }

  @Test
  void aWriterThatKeepsGettingLostTakesNoTaskFromAHealthyOne() {
    join(0, 2);
    start(STREAM, 2, 2);
    world.done(new Command.CloseSession(world.taskOf(1).session()));
    reportLevel(tasks());
    world.pass(Duration.ofSeconds(1));
    List<Task> undisturbed = tasks();
    assertThat(undisturbed).hasSize(1);
    for (int life = 0; life < 10; life++) {
      long session = world.join("writer-1", Node.WRITER);
      world.restart();
      world.pass(Duration.ofSeconds(2));
      assertThat(tasks()).isEqualTo(undisturbed);
      if (life % 2 == 0) {
        world.done(new Command.CloseSession(session));
      }
    }
    world.pass(Duration.ofSeconds(8));
    assertThat(tasks()).hasSize(2);
  }

  @Test
  void anyHistorySettlesEvenlyAndThenStaysAsItIs() {
    SplittableRandom random = new SplittableRandom(1);
    join(0, 1);
    IntStream.range(0, 4).forEach(each -> start("s" + each, 5, 1 + 6 * each));
    for (int round = 0; round < 100; round++) {
      for (int step = random.nextInt(4); step >= 0; step--) {
        Task task = tasks().get(random.nextInt(tasks().size()));
        world.submit(new Command.Allocate(task.id(), world.request(), List.of(H)));
        switch (random.nextInt(6)) {
          case 0 -> world.submit(new Command.DrainSession(task.session()));
          case 1 -> world.submit(new Command.CloseSession(task.session()));
          case 2 -> put(task.stream(), random.nextInt(9), Map.of());
          case 3 -> lookUp(task.stream(), 20 + round / 10);
          default -> world.join("writer-" + random.nextInt(9), Node.WRITER);
        }
      }
      world.join("writer-" + random.nextInt(9), Node.WRITER);
      world.pass(Duration.ofMillis(HandOverRules.PROBATION_MILLIS));
      settleHeirs();
      assertSettled();
    }
  }

  @Test
  void aStreamStartsAtTheOffsetsThatItNamesButOnlyOnce() {
    join(0, 1);
    put(STREAM, 1, Map.of(0, 900L, 2, Command.ResetStream.LATEST));
    lookUp(STREAM, 3);
    assertThat(world.offsets()).isEqualTo(Map.of(0, 900L, 1, 0L, 2, 1_000L));

    world.done(new Command.DeleteStream(world.request(), TABLE, STREAM));
    put(STREAM, 1, Map.of(0, 5_000L, 3, 7L));
    lookUp(STREAM, 4);
    assertThat(world.offsets()).isEqualTo(Map.of(0, 900L, 1, 0L, 2, 1_000L, 3, 7L));
  }

  @Test
  void aStartThatTheTopicLacksFailsTheStreamUntilItIsCorrected() {
    join(0, 1);
    put(STREAM, 1, Map.of(2, 900L));
    lookUp(STREAM, 2);
    assertThat(world.stream().error()).contains("partition 2");
    put(STREAM, 1, Map.of(1, 9_000L));
    lookUp(STREAM, 2);
    assertThat(world.stream().error()).contains("offset 9000", "0 to 1000");
    var reset = new Command.ResetStream(world.request(), TABLE, STREAM, Map.of());
    assertThat(world.refuses(reset, Outcome.Reason.CONFLICT)).contains("PUT");
    put(STREAM, 1, Map.of(1, 900L));
    lookUp(STREAM, 2);
    assertThat(world.offsets()).isEqualTo(Map.of(0, 0L, 1, 900L));
  }

  /** No task commits, so each that is asked to leave makes new heirs. */
  private void settleHeirs() {
    for (int round = 0; round < 8; round++) {
      reportLevel(tasks());
      for (Task task : tasks()) {
        if (task.inherits()) {
          world.submit(
              new Command.CommitAppend(
                  task.id(),
                  world.request(),
                  List.of(),
                  List.of(),
                  List.of(),
                  0,
                  null,
                  List.of(),
                  1,
                  0,
                  0));
        }
      }
      world.pass(Duration.ofSeconds(tasks().stream().anyMatch(Task::leaving) ? 5 : 1));
    }
  }

  private void assertSettled() {
    List<Task> all = tasks();
    List<Long> writers =
        world.follower.nodes().stream()
            .filter(node -> node.role().equals(Node.WRITER) && !node.draining())
            .map(Node::session)
            .toList();
    for (StreamView stream : world.table().streams()) {
      List<Task> own = world.table().tasksOf(stream.name());
      assertThat(own)
          .hasSize(Math.min(writers.size(), HandOverRules.mostTasks(stream)))
          .noneMatch(Task::leaving);
      assertThat(own).extracting(Task::session).doesNotHaveDuplicates().isSubsetOf(writers);
      assertThat(own.stream().flatMap(task -> task.partitions().stream()).sorted())
          .isEqualTo(IntStream.range(0, stream.partitions()).boxed().toList());
      assertEven(own.stream().mapToInt(task -> task.partitions().size()));
    }
    assertEven(
        writers.stream()
            .mapToInt(
                writer -> (int) all.stream().filter(task -> task.session() == writer).count()));
    world.pass(Duration.ofSeconds(1));
    assertThat(tasks()).isEqualTo(all);
  }

  private static void assertEven(IntStream counts) {
    IntSummaryStatistics range = counts.summaryStatistics();
    assertThat(range.getMax() - range.getMin()).isLessThanOrEqualTo(1);
  }

  private List<FakeWriter> showRows(int partitions) {
    List<FakeWriter> writers =
        IntStream.range(0, partitions).mapToObj(each -> new FakeWriter(world, each)).toList();
    writers.forEach(writer -> writer.read(H, 10));
    return writers;
  }

  private List<Task> tasks() {
    return world.table().tasks();
  }

  private void join(int from, int to) {
    IntStream.range(from, to).forEach(number -> world.join("writer-" + number, Node.WRITER));
  }

  private void start(String stream, int tasks, int partitions) {
    put(stream, tasks, Map.of());
    lookUp(stream, partitions);
  }

  private void put(String stream, int tasks, Map<Integer, Long> offsets) {
    var spec =
        new StreamSpec(
            stream, Map.of(), "json", tasks, StreamSpec.StartAt.EARLIEST, null, null, offsets);
    world.done(new Command.PutStream(world.request(), TABLE, stream, spec));
  }

  private void lookUp(String stream, int partitions) {
    long task = world.table().tasksOf(stream).getFirst().id();
    world.submit(new Command.StartTask(task, "id-" + stream, World.ranges(partitions)));
  }
}
