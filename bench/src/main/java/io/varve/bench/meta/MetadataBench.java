package io.varve.bench.meta;

import static io.varve.bench.meta.MetaUser.HOUR;
import static io.varve.bench.meta.MetaUser.TABLE;
import static io.varve.bench.meta.MetaUser.request;

import io.varve.base.Interval;
import io.varve.bench.rig.Processes;
import io.varve.cluster.node.Role;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** One run of the metadata workload on a cluster. It prints each figure as it gets it. */
final class MetadataBench {
  private static final int HOURS = 720;
  private static final Interval HISTORY = new Interval(0, HOURS * HOUR);
  private static final int WRITERS = 8;
  private static final int TASKS_A_WRITER = 60;

  /** Fewer than the writers, so that none are combined when one dies. */
  private static final int TASKS_A_STREAM = 6;

  private static final int QUIET_RATE = 200;
  private static final int SEGMENTS_A_COMMAND = 1024;
  private static final int OUTPUTS_AN_HOUR = 64;
  private static final Duration FAULT_LENGTH = Duration.ofSeconds(3);
  private static final Duration WINDOW = Duration.ofSeconds(2);

  /** What to run. */
  record Size(int segments, int abandoned, int rounds, int rate, Duration phase) {}

  private final MetaCluster cluster;
  private final Size size;
  private final MetaUser router;
  private final TableView table;
  private final Appends appends;
  private final SmallReplaces smallReplaces;

  /** The writer that dies next. Its tasks are the newest, so they pass to the one after it. */
  private MetaUser doomed;

  MetadataBench(MetaCluster cluster, Size size) {
    this.cluster = cluster;
    this.size = size;
    router = cluster.connect(Role.ROUTER);
    table = router.createTable();
    doomed = cluster.connect(Role.WRITER);
    doomed.awaitSession();
    List<MetaUser> writers =
        Stream.generate(() -> cluster.connect(Role.WRITER)).limit(WRITERS).toList();
    writers.forEach(MetaUser::awaitSession);
    for (int stream = 0; stream < (WRITERS + 1) * TASKS_A_WRITER / TASKS_A_STREAM; stream++) {
      startStream("stream" + stream, TASKS_A_STREAM);
    }
    List<Appends.Committer> tasks = new ArrayList<>();
    for (MetaUser writer : writers) {
      tasksOf(writer).forEach(task -> tasks.add(new Appends.Committer(writer, task, HOURS - 1)));
    }
    appends = new Appends(tasks);
    smallReplaces = new SmallReplaces(router, HOURS);
  }

  private void startStream(String name, int tasks) {
    var spec =
        new StreamSpec(
            name,
            Map.of("bootstrap.servers", "unused"),
            "json",
            tasks,
            StreamSpec.StartAt.EARLIEST);
    long commit = router.run(new Command.PutStream(request(), TABLE, name, spec));
    Task first = router.awaitCommit(commit).requireTable(TABLE).tasksOf(name).getFirst();
    var ranges = Collections.nCopies(tasks, new Command.OffsetRange(0, 0));
    router.meta().submit(new Command.StartTask(first.id(), name, ranges)).join();
  }

  private List<Task> tasksOf(MetaUser writer) {
    long session = writer.awaitSession();
    return latest().requireTable(TABLE).tasks().stream()
        .filter(t -> t.session() == session)
        .toList();
  }

  private Timeline latest() {
    return router.meta().latest().join();
  }

  void run() {
    appends.run(size.rate(), size.phase().dividedBy(2)); // Warms the JVMs.
    print(QUIET_RATE + " commits/s, no history", appends.run(QUIET_RATE, size.phase()));
    long heapBefore = liveHeapBytes();
    load();
    long each = (liveHeapBytes() - heapBefore) / Math.max(1, size.segments());
    System.out.printf(
        "Loaded %,d segments: %d bytes of a replica's heap each%n", size.segments(), each);
    print(QUIET_RATE + " commits/s, with history", appends.run(QUIET_RATE, size.phase()));
    smallReplaces.beside(
        () -> appends.run(size.rate(), size.phase().multipliedBy(2))); // Warms them.
    Rounds.Window steady = window(size.phase(), () -> {});
    print(size.rate() + " commits/s", steady.allocations());
    print("  one-hour replaces beside them", steady.replaces());
    compareAbandoned();
    awaitLeaseEnd();
    during("  while a backup is taken", cluster.admin()::backUp);
    restart();
    failOver();
    during("  while " + HOURS + " hours are replaced", this::replace);
  }

  private void load() {
    for (long first = 0; first < size.segments(); first += SEGMENTS_A_COMMAND) {
      List<StoredSegment> segments =
          LongStream.range(first, Math.min(size.segments(), first + SEGMENTS_A_COMMAND))
              .mapToObj(n -> router.segment(n * HOURS / size.segments()))
              .toList();
      var batch = new Command.Batch(null, 0, 0, segments);
      Command push = new Command.Push(request(), TABLE, table.id(), List.of(batch));
      router
          .meta()
          .submit(push, Outcome.Each.class)
          .join()
          .outcomes()
          .getFirst()
          .expect(Outcome.Pushed.class);
    }
  }

  private void compareAbandoned() {
    Rounds rounds = new Rounds();
    for (int round = 0; round < size.rounds(); round++) {
      Rounds.Window before = window(WINDOW, () -> {});
      abandon();
      Rounds.Window present = window(WINDOW, () -> {});
      // The command that ends a lease, sent early so that it falls inside the window.
      Command end = new Command.CloseSession(doomed.awaitSession());
      doomed.vanish();
      Rounds.Window cleanUp = window(WINDOW, () -> router.run(end));
      doomed = cluster.connect(Role.WRITER);
      requirePending(WRITERS * TASKS_A_WRITER);
      doomed.awaitSession();
      rounds.add(before, present, cleanUp, window(WINDOW, () -> {}));
    }
    System.out.printf(
        "With %,d abandoned allocations, the median change in %d rounds (95%% interval):%n",
        size.abandoned(), size.rounds());
    rounds.print();
  }

  private void requirePending(long expected) {
    long found = latest().pendingSegments();
    if (found != expected) {
      throw new IllegalStateException(found + " segments are pending, not " + expected);
    }
  }

  private void abandon() {
    List<Task> tasks = tasksOf(doomed);
    for (int i = 0; i < tasks.size(); i++) {
      List<Long> buckets =
          LongStream.iterate(i, n -> n < size.abandoned(), n -> n + tasks.size())
              .mapToObj(n -> (HOURS - n / tasks.size() % HOURS) * HOUR)
              .toList();
      doomed
          .meta()
          .submit(new Command.Allocate(tasks.get(i).id(), 1, buckets), Outcome.Allocated.class)
          .join();
    }
    requirePending(WRITERS * TASKS_A_WRITER + size.abandoned());
  }

  private void awaitLeaseEnd() {
    abandon();
    long session = doomed.awaitSession();
    doomed.vanish();
    double seconds =
        secondsOf(() -> await("the session's end", () -> router.current().node(session) == null));
    System.out.printf(
        "A dead writer's tasks moved after %.2f s, leaving %,d pending segments%n",
        seconds, latest().pendingSegments());
  }

  private void restart() {
    String follower = cluster.othersThan(cluster.awaitLeader()).getFirst();
    long commit = latest().commit();
    cluster.kill(follower);
    double replica =
        secondsOf(() -> {
          cluster.start(follower);
          cluster.awaitCommit(follower, commit);
        });
    double router = secondsOf(() -> cluster.startRouterUntilItServes(TABLE, _ -> {}));
    System.out.printf("A replica restarts in %.1f s, and a router in %.1f s%n", replica, router);
  }

  private void failOver() {
    String paused = cluster.awaitLeader();
    print(
        "Leader paused, " + QUIET_RATE + " commits/s",
        appends.runDuring(QUIET_RATE, FAULT_LENGTH, () -> cluster.pause(paused)));
    cluster.resume(paused);
    cluster.awaitCommit(paused, latest().commit());
    String killed = cluster.awaitLeader();
    print(
        "Leader killed, " + QUIET_RATE + " commits/s",
        appends.runDuring(QUIET_RATE, FAULT_LENGTH, () -> cluster.kill(killed)));
    cluster.start(killed);
    cluster.awaitCommit(killed, latest().commit());
    check(size.segments() + appends.commits());
    appends.run(size.rate(), size.phase().dividedBy(2)); // Warms the new leader.
  }

  private void replace() {

    long lock =
        router.run(new Command.LockReplace(request(), TABLE, HISTORY, null, Duration.ofMinutes(5)));
    for (int hour = 0; hour < HOURS; hour++) {
      int part = hour;
      List<StoredSegment> output =
          IntStream.range(0, OUTPUTS_AN_HOUR).mapToObj(_ -> router.segment(part)).toList();
      router.meta().submit(new Command.StagePart(lock, part, output), Outcome.Staged.class).join();
    }
    double seconds = secondsOf(() -> router.run(new Command.CommitReplace(lock, HOURS)));
    System.out.printf("The replace's commit took %.0f ms%n", seconds * 1000);
    LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
  }

  /** Fails the run unless the timeline holds exactly one segment for each that was acknowledged. */
  private void check(long expected) {
    long found =
        latest().requireTable(TABLE).buckets(HISTORY).stream()
            .mapToLong(b -> b.committed().size())
            .sum();
    if (found != expected) {
      throw new IllegalStateException("The timeline has " + found + " segments, not " + expected);
    }
  }

  private Rounds.Window window(Duration length, Runnable action) {
    var timed = smallReplaces.beside(() -> appends.runDuring(size.rate(), length, action));
    return new Rounds.Window(timed.result(), timed.replaces());
  }

  private void during(String what, Runnable action) {
    print(what, appends.runDuring(size.rate(), Duration.ZERO, action));
  }

  private static void await(String what, BooleanSupplier condition) {
    Processes.await(what, MetaCluster.PATIENCE, condition);
  }

  private long liveHeapBytes() {
    String follower = cluster.othersThan(cluster.awaitLeader()).getFirst();
    cluster.awaitCommit(follower, latest().commit());
    return cluster.liveHeapBytes(follower);
  }

  static double secondsOf(Runnable action) {
    long start = System.nanoTime();
    action.run();
    return (System.nanoTime() - start) / 1e9;
  }

  static void print(String what, Histogram micros) {
    System.out.printf(
        "%-36s %,8d times  p50 %6.1f  p99 %6.1f  max %7.1f ms%n",
        what,
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getMaxValue() / 1e3);
  }
}
