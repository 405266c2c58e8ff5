package io.varve.timeline.catalog;

import io.varve.segment.SegmentSummary;
import io.varve.timeline.FileRef;
import io.varve.timeline.Node;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.Advance;
import io.varve.timeline.command.Command.Allocate;
import io.varve.timeline.command.Command.CloseSession;
import io.varve.timeline.command.Command.CommitAppend;
import io.varve.timeline.command.Command.CommitReplace;
import io.varve.timeline.command.Command.LockReplace;
import io.varve.timeline.command.Command.OpenSession;
import io.varve.timeline.command.Command.PutStream;
import io.varve.timeline.command.Command.PutTable;
import io.varve.timeline.command.Command.Sealed;
import io.varve.timeline.command.Command.StagePart;
import io.varve.timeline.command.Command.StartTask;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.Outcome;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Prints the CPU time that a replica spends on each kind of command, its delta included, with and
 * without abandoned allocations. The two catalogs take turns. It is not a test. Arguments: the
 * abandoned allocations, and the hours over which they are spread.
 */
final class AbandonedMeasurement {
  private static final int HOURS = 720;
  private static final int LIVE_TASKS = 480;
  private static final int DOOMED_TASKS = 60;
  private static final int WRITERS = 1 + LIVE_TASKS / DOOMED_TASKS;
  private static final int WARM_ROUNDS = 40;
  private static final int ROUNDS = 101;

  private final Map<String, List<Double>> micros = new LinkedHashMap<>();
  private final CatalogImage start;
  private final List<Task> live;
  private Catalog catalog = new Catalog();
  private long doomed;
  private long counter;

  private AbandonedMeasurement(int abandoned, int hours) {
    done(new PutTable(++counter, World.TABLE, World.SCHEMA));
    for (int i = 0; i < WRITERS; i++) {
      doomed = done(new OpenSession(++counter, "writer-" + i, Node.WRITER, "", ""));
    }
    int tasks = LIVE_TASKS + DOOMED_TASKS;
    var spec = new StreamSpec("t", Map.of(), "json", tasks, StreamSpec.StartAt.EARLIEST);
    done(new PutStream(++counter, World.TABLE, World.STREAM, spec));
    apply(new StartTask(tasks().getFirst().id(), World.TOPIC_ID, World.ranges(tasks)));
    live = tasks().stream().filter(task -> task.session() != doomed).toList();
    replace(HOURS);
    for (Task task : tasks()) {
      List<Long> buckets =
          task.session() == doomed
              ? IntStream.range(0, abandoned / DOOMED_TASKS).mapToObj(n -> hour(n % hours)).toList()
              : List.of(hour(0));
      apply(new Allocate(task.id(), 1, buckets)).expect(Outcome.Allocated.class);
    }
    start = catalog.image();
  }

  public static void main(String[] args) {
    int hours = Integer.parseInt(args[1]);
    var without = new AbandonedMeasurement(0, hours);
    var with = new AbandonedMeasurement(Integer.parseInt(args[0]), hours);
    for (int round = 0; round < WARM_ROUNDS + ROUNDS; round++) {
      (round % 2 == 0 ? without : with).round();
      (round % 2 == 0 ? with : without).round();
    }
    without
        .micros
        .keySet()
        .forEach(name ->
            System.out.printf(
                "%-20s without %s, with %s%n", name, without.summary(name), with.summary(name)));
  }

  private String summary(String name) {
    List<Double> sorted = micros.get(name).stream().skip(WARM_ROUNDS).sorted().toList();
    return "%.1f us (quartiles %.1f to %.1f)"
        .formatted(sorted.get(ROUNDS / 2), sorted.get(ROUNDS / 4), sorted.get(ROUNDS * 3 / 4));
  }

  private void round() {
    catalog = new Catalog(start);
    long[] origins = new long[LIVE_TASKS];
    time(
        "allocate",
        LIVE_TASKS,
        i ->
            origins[i] =
                apply(new Allocate(live.get(i).id(), 2, List.of(hour(0))))
                    .expect(Outcome.Allocated.class)
                    .origin(0));
    time("commit", LIVE_TASKS, i -> commit(live.get(i), origins[i]));
    time("replace 1 hour", 200, _ -> replace(1));
    time("replace 720 hours", 1, _ -> replace(HOURS));
    time("end the writer", 1, _ -> done(new CloseSession(doomed)));
  }

  private void time(String name, int times, IntConsumer step) {
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    IntStream.range(0, times).forEach(step);
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    micros.computeIfAbsent(name, _ -> new ArrayList<>()).add(nanos / 1e3 / times);
  }

  private void commit(Task task, long origin) {
    List<Sealed> sealed = List.of(new Sealed(origin, segment(0)));
    List<Advance> moved = List.of(new Advance(task.partitions().getFirst(), 0, LogPosition.at(1)));
    apply(new CommitAppend(task.id(), 1, sealed, List.of(), moved, 0, null, List.of(hour(0)), 0))
        .expect(Outcome.Allocated.class);
  }

  private void replace(int hours) {
    long lock =
        done(new LockReplace(++counter, World.TABLE, World.hours(0, hours), null, World.LEASE));
    List<StoredSegment> output = IntStream.range(0, hours).mapToObj(this::segment).toList();
    apply(new StagePart(lock, 0, output)).expect(Outcome.Staged.class);
    done(new CommitReplace(lock, 1));
  }

  private StoredSegment segment(int hour) {
    return new StoredSegment(
        new FileRef(ObjectKeys.of(live.getFirst().session(), ++counter), 0, 1),
        new SegmentSummary(1, hour(hour), hour(hour), -1, -1, 0, new byte[0]));
  }

  private static long hour(int nth) {
    return World.H + nth * World.HOUR;
  }

  private List<Task> tasks() {
    return catalog.timeline().requireTable(World.TABLE).tasks();
  }

  private long done(Command command) {
    return apply(command).expect(Outcome.Done.class).commit();
  }

  private Outcome apply(Command command) {
    Catalog.Applied applied = catalog.apply(World.H, List.of(command));
    var _ = applied.delta().encode();
    return applied.outcomes().getFirst();
  }
}
