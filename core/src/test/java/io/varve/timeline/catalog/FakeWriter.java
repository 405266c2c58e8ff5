package io.varve.timeline.catalog;

import io.varve.timeline.StreamView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.Advance;
import io.varve.timeline.command.Command.Allocate;
import io.varve.timeline.command.Command.CommitAppend;
import io.varve.timeline.command.Command.Sealed;
import io.varve.timeline.command.Command.StartTask;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The owner of one partition's task. The id of a row tells its partition and offset. */
final class FakeWriter {
  private static final long IDS_A_PARTITION = 1_000_000;

  /**
   * The id of the row at offset 0 of partition 0, which follows the 100 rows that races start with.
   */
  private static final long FIRST_ID = 100;

  final Task task;

  private final World world;
  private final int partition;
  private final Map<Long, Long> openOrigins = new TreeMap<>();
  private long cut;
  private long read;
  private long chunks;

  FakeWriter(World world, int partition) {
    this.world = world;
    this.partition = partition;
    task = world.taskOf(partition);
    StreamView stream = Objects.requireNonNull(world.table().stream(task.stream()));
    StartTask start =
        new StartTask(
            task.id(), Objects.requireNonNull(stream.topicId()), World.ranges(stream.partitions()));
    read =
        Objects.requireNonNull(
                world.submit(start).expect(Outcome.TaskStarted.class).positions().get(partition))
            .offset();
    cut = read;
  }

  static long id(int partition, long offset) {
    return FIRST_ID + partition * IDS_A_PARTITION + offset;
  }

  long readOffset() {
    return read;
  }

  long origin(long bucket) {
    return openOrigins.computeIfAbsent(
        bucket,
        _ ->
            world
                .submit(new Allocate(task.id(), world.nextSeq(task), List.of(bucket)))
                .expect(Outcome.Allocated.class)
                .origin(0));
  }

  /** Reads the next records, which all fall in one bucket, and shows them. */
  void read(long bucket, int count) {
    List<Long> rows = world.live.computeIfAbsent(origin(bucket), _ -> new ArrayList<>());
    for (int i = 0; i < count; i++) {
      rows.add(id(partition, read++));
    }
    List<Long> offsets =
        task.partitions().stream().map(each -> each == partition ? read : 0).toList();
    var report = new Command.CutReport(task.id(), ++chunks, offsets);
    world.done(new Command.AdvanceCuts(List.of(report), List.of(), List.of()));
  }

  /** Moves past offsets that hold no row. */
  void skip(int count) {
    read += count;
  }

  /** Uploads what has been read as one pack, and gives the command that commits it. */
  CommitAppend prepare(List<Long> successors, long flushed) {
    String pack = world.newObject(task.session());
    List<Sealed> segments = new ArrayList<>();
    List<Long> unused = new ArrayList<>();
    openOrigins.forEach((bucket, origin) -> {
      List<Long> rows = world.live.get(origin);
      if (rows == null) {
        unused.add(origin);
      } else {
        segments.add(new Sealed(origin, world.segment(pack, bucket, rows)));
      }
    });
    openOrigins.clear();
    List<Advance> advances = List.of(new Advance(partition, cut, LogPosition.at(read)));
    cut = read;
    return new CommitAppend(
        task.id(),
        world.nextSeq(task),
        segments,
        unused,
        advances,
        0,
        null,
        successors,
        flushed,
        chunks,
        0);
  }

  CommitAppend prepare() {
    return prepare(List.of(), 0);
  }

  Outcome.Allocated send(CommitAppend command) {
    Outcome.Allocated outcome = world.submit(command).expect(Outcome.Allocated.class);
    for (int i = 0; i < command.successors().size(); i++) {
      openOrigins.put(command.successors().get(i), outcome.origin(i));
    }
    return outcome;
  }

  long commit() {
    return send(prepare()).commit();
  }
}
