package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.Delta;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.Advance;
import io.varve.timeline.command.Command.Allocate;
import io.varve.timeline.command.Command.CloseSession;
import io.varve.timeline.command.Command.CommitAppend;
import io.varve.timeline.command.Command.CommitReplace;
import io.varve.timeline.command.Command.ConfirmDeleted;
import io.varve.timeline.command.Command.LockReplace;
import io.varve.timeline.command.Command.Merge;
import io.varve.timeline.command.Command.OpenSession;
import io.varve.timeline.command.Command.PutStream;
import io.varve.timeline.command.Command.PutTable;
import io.varve.timeline.command.Command.Sealed;
import io.varve.timeline.command.Command.StagePart;
import io.varve.timeline.command.Command.StartTask;
import io.varve.timeline.command.Command.Swap;
import io.varve.timeline.command.Command.Tick;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.Outcome;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Prints what the catalog and a follower cost in one process, without Raft. It is not a test.
 * Arguments: the segments in the timeline, and the abandoned allocations.
 */
final class CatalogMeasurement {
  private static final int HOURS = 720;
  private static final int TASKS = 480;
  private static final int CRASHERS = 20;
  private static final int BUCKETS_A_COMMIT = 15;
  private static final int COMMITS_AN_ENTRY = 25;
  private static final int ENTRIES_A_SECOND = 200;
  private static final int COLUMNS = 11;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Catalog catalog = new Catalog();
  private final Map<String, List<Long>> samples = new LinkedHashMap<>();
  private final List<Appender> appenders = new ArrayList<>();
  private final List<Long> crashers = new ArrayList<>();
  private Timeline follower = Timeline.EMPTY;
  private long wall = World.H;
  private long counter;
  private long worker;
  private int turn;

  public static void main(String[] args) throws IOException {
    new CatalogMeasurement().run(Integer.parseInt(args[0]), Integer.parseInt(args[1]));
  }

  private void run(int segments, int abandoned) throws IOException {
    done(new PutTable(++counter, World.TABLE, World.SCHEMA.undoableFor(Duration.ofSeconds(30))));
    worker = join("worker", Node.WORKER);
    long empty = heap();
    replaceAll(segments, "load");
    long both = heap();
    follower = catalog.timeline();
    long alone = heap();
    System.out.printf(
        "heap bytes a segment: catalog %d, follower %d%n",
        (alone - empty) / segments, (both - alone) / segments);
    startTasks(abandoned);
    append(10, "warm-up");
    samples.clear();
    append(10, "steady");
    replaceAll(segments, "replace");
    undoAJob("one hour", World.hours(0, 1));
    undoAJob("every hour", World.hours(0, HOURS));
    crashers.forEach(
        session -> apply("close a crashed writer", List.of(new CloseSession(session))));
    for (long waited = 0; waited < FileRules.GRACE_MILLIS; waited += 1_000) {
      wall += 1_000;
      apply("tick", List.of(new Tick()));
    }
    while (apply("tick", List.of(new Tick())).getFirst().expect(Outcome.Ticked.class).more()) {
      catalog.image().condemned(10_000).stream()
          .reduce((_, last) -> last)
          .ifPresent(last -> done(new ConfirmDeleted(last.number())));
    }
    samples.forEach(CatalogMeasurement::print);
    snapshot();
    long start = cpuMicros();
    System.out.printf(
        "digest %x in %d ms%n", catalog.image().digest(), (cpuMicros() - start) / 1_000);
  }

  private static long heap() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static void print(String name, List<Long> values) {
    List<Long> sorted = values.stream().sorted().toList();
    System.out.printf(
        "%-52s n=%-6d p50=%-8d p99=%-8d max=%d%n",
        name,
        sorted.size(),
        sorted.get(sorted.size() / 2),
        sorted.get(sorted.size() * 99 / 100),
        sorted.getLast());
  }

  private void note(String name, long value) {
    samples.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
  }

  private static long cpuMicros() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000;
  }

  private List<Outcome> apply(String name, List<Command> commands) {
    long start = cpuMicros();
    Catalog.Applied applied = catalog.apply(wall, commands);
    note(name + ": catalog, us", cpuMicros() - start);
    byte[] delta = applied.delta().encode();
    start = cpuMicros();
    follower = follower.apply(Delta.decode(delta));
    note(name + ": follower, us", cpuMicros() - start);
    note(name + ": delta, bytes", delta.length);
    return applied.outcomes();
  }

  private long done(Command command) {
    return apply("other", List.of(command)).getFirst().expect(Outcome.Done.class).commit();
  }

  private long join(String name, String role) {
    return done(new OpenSession(++counter, name, role, name, name));
  }

  private StoredSegment segment(long object, long bucket, long rows) {
    long[] counts = new long[COLUMNS];
    long[] sums = new long[COLUMNS];
    Arrays.fill(counts, rows);
    Arrays.setAll(sums, column -> column % 3 == 2 ? 0 : rows * (column == 0 ? bucket : 300_000));
    return new StoredSegment(
        new FileRef(ObjectKeys.of(worker, object), random.nextInt(100_000), 24 * rows),
        new SegmentSummary(
            rows, bucket, bucket + 9, 2, random.nextLong(), 123_456_789, counts, sums));
  }

  /** Replaces every hour with an equal share of the segments, each in an object of its own. */
  private void replaceAll(int segments, String name) {
    long lock =
        apply(
                name + ", lock",
                List.of(
                    new LockReplace(
                        ++counter, World.TABLE, World.hours(0, HOURS), null, World.LEASE)))
            .getFirst()
            .expect(Outcome.Done.class)
            .commit();
    for (int hour = 0; hour < HOURS; hour++) {
      long bucket = World.H + hour * World.HOUR;
      List<StoredSegment> output =
          IntStream.range(0, Math.ceilDiv(segments, HOURS))
              .mapToObj(_ -> segment(++counter, bucket, 5_000_000))
              .toList();
      apply(name + ", stage an hour", List.of(new StagePart(lock, hour, output)))
          .getFirst()
          .expect(Outcome.Staged.class);
    }
    append(appenders.isEmpty() ? 0 : 1, name);
    apply(name + ", switch", List.of(new CommitReplace(lock, null)))
        .getFirst()
        .expect(Outcome.Done.class);
  }

  /** Empties some hours, and takes that back. */
  private void undoAJob(String name, Interval hours) {
    long job = done(new Command.SubmitJob(++counter, new JobSpec(World.TABLE, hours, "sql", null)));
    while (!catalog.timeline().claimable(catalog.timeline().job(job))) {
      wall += 1_000;
      apply("tick", List.of(new Tick()));
    }
    long lock = done(new Command.ClaimJob(++counter, job, worker));
    List<Command> count = List.of(new Command.CountRows(lock));
    while (apply(name + ", count", count).getFirst().expect(Outcome.Ticked.class).more()) {}
    Outcome done = apply(name + ", switch", List.of(new CommitReplace(lock, 0))).getFirst();
    long commit = done.expect(Outcome.Done.class).commit();
    apply(name + ", undo", List.of(new Command.Undo(++counter, World.TABLE, commit, "", false)))
        .getFirst()
        .expect(Outcome.Done.class);
  }

  private void startTasks(int abandoned) {
    for (int i = 0; i < TASKS + CRASHERS; i++) {
      join("writer-" + i, Node.WRITER);
    }
    done(
        new PutStream(
            ++counter,
            World.TABLE,
            World.STREAM,
            new StreamSpec("t", Map.of(), "json", TASKS + CRASHERS, StreamSpec.StartAt.EARLIEST)));
    apply(
        "other",
        List.of(
            new StartTask(
                table().tasks().getFirst().id(), World.TOPIC_ID, World.ranges(TASKS + CRASHERS))));
    for (Task task : table().tasks()) {
      if (appenders.size() < TASKS) {
        appenders.add(new Appender(task));
      } else {
        crashers.add(task.session());
        apply(
                "other",
                List.of(
                    new Allocate(task.id(), 1, Collections.nCopies(abandoned / CRASHERS, hot(0)))))
            .getFirst()
            .expect(Outcome.Allocated.class);
      }
    }
  }

  private TableView table() {
    return catalog.timeline().requireTable(World.TABLE);
  }

  private static long hot(int age) {
    return World.H + (HOURS - 1 - age) * World.HOUR;
  }

  /** Commits 5,000 times for each second, and merges one hot bucket's appends now and then. */
  private void append(int seconds, String name) {
    for (int entry = 0; entry < seconds * ENTRIES_A_SECOND; entry++) {
      wall += 1_000 / ENTRIES_A_SECOND;
      List<Appender> batch =
          IntStream.range(0, COMMITS_AN_ENTRY)
              .mapToObj(_ -> appenders.get(turn++ % TASKS))
              .toList();
      List<Outcome> outcomes =
          apply(name + ", 25 commits", batch.stream().map(Appender::commit).toList());
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).open = outcomes.get(i).expect(Outcome.Allocated.class);
      }
      if (entry % 4 == 0) {
        merge(name, hot(entry / 4 % BUCKETS_A_COMMIT));
      }
    }
  }

  private void merge(String name, long bucket) {
    long frozen = catalog.timeline().locks().stream().mapToLong(ReplaceLock::cut).max().orElse(0);
    List<Entry.Key> inputs =
        Objects.requireNonNull(table().bucket(bucket)).committedAfter(frozen).stream()
            .filter(entry -> entry.source() == Entry.Source.STREAM)
            .map(Entry::key)
            .toList();
    Swap swap = new Swap(bucket, inputs, List.of(segment(++counter, bucket, 10L * inputs.size())));
    apply(name + ", merge 1,500", List.of(new Merge(++counter, World.TABLE, List.of(swap))))
        .getFirst()
        .expect(Outcome.Each.class)
        .outcomes()
        .getFirst()
        .expect(Outcome.Done.class);
  }

  private void snapshot() throws IOException {
    Path file = Files.createTempFile("catalog", ".snapshot");
    try {
      long start = cpuMicros();
      try (OutputStream out = Files.newOutputStream(file)) {
        catalog.image().writeTo(out);
      }
      long written = cpuMicros();
      try (InputStream in = Files.newInputStream(file)) {
        CatalogImage.readFrom(in);
      }
      System.out.printf(
          "snapshot: %d MB, written in %d ms, read in %d ms%n",
          Files.size(file) / 1_000_000, (written - start) / 1_000, (cpuMicros() - written) / 1_000);
    } finally {
      Files.delete(file);
    }
  }

  /** A task that fills a pending segment in each hot bucket between commits. */
  private final class Appender {
    private final Task task;
    private final List<Long> buckets =
        IntStream.range(0, BUCKETS_A_COMMIT).mapToObj(CatalogMeasurement::hot).toList();
    private Outcome.Allocated open;
    private long seq;

    Appender(Task task) {
      this.task = task;
      open =
          apply("other", List.of(new Allocate(task.id(), 1, buckets)))
              .getFirst()
              .expect(Outcome.Allocated.class);
    }

    Command commit() {
      long pack = ++counter;
      List<Sealed> segments =
          IntStream.range(0, BUCKETS_A_COMMIT)
              .mapToObj(i -> new Sealed(open.origin(i), segment(pack, buckets.get(i), 10)))
              .toList();
      List<Advance> advances =
          List.of(new Advance(task.partitions().getFirst(), seq, LogPosition.at(seq + 1)));
      return new CommitAppend(task.id(), ++seq, segments, List.of(), advances, 0, null, buckets, 0);
    }
  }
}
