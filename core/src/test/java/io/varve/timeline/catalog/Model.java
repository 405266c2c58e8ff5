package io.varve.timeline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.timeline.Bucket;
import io.varve.timeline.Completeness;
import io.varve.timeline.Delta;
import io.varve.timeline.Entry;
import io.varve.timeline.NamedSnapshot;
import io.varve.timeline.Node;
import io.varve.timeline.Reopening;
import io.varve.timeline.SameRows;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.AbortReplace;
import io.varve.timeline.command.Command.Allocate;
import io.varve.timeline.command.Command.CommitAppend;
import io.varve.timeline.command.Command.CommitReplace;
import io.varve.timeline.command.Command.CondemnOrphans;
import io.varve.timeline.command.Command.DropBackup;
import io.varve.timeline.command.Command.KeepBackup;
import io.varve.timeline.command.Command.LockReplace;
import io.varve.timeline.command.Command.Merge;
import io.varve.timeline.command.Command.Sealed;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import io.varve.timeline.index.Index;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;

/**
 * Random commands against a catalog, beside a model that knows only rows, and the bucket of each.
 */
final class Model {
  private static final int HOURS = 3;
  private static final int PARTITIONS = 3;
  private static final int WRITERS = 2;

  private record Replace(
      long lock, Interval interval, List<Long> input, Map<Long, Long> output, boolean reopens) {}

  private record Named(long commit, List<Long> rows) {}

  private record Past(long wall, Timeline timeline, List<Long> rows) {}

  private record Sent(Command command, Outcome outcome) {}

  private final SplittableRandom random;
  private final World world = new World();
  private final Map<Long, Long> committed = new TreeMap<>();
  private final Map<Integer, FakeWriter> writers = new TreeMap<>();
  private final Map<Integer, Long> offsets = new TreeMap<>();
  private final List<FakeWriter> zombies = new ArrayList<>();
  private final List<Replace> replaces = new ArrayList<>();
  private final List<Merge> slowMerges = new ArrayList<>();
  private final List<Past> recent = new ArrayList<>();
  private final List<Past> backups = new ArrayList<>();
  private final List<Sent> sent = new ArrayList<>();
  private final Map<Long, List<Long>> exports = new TreeMap<>();

  /** A replica that restarts from its snapshots, and must answer as the one that never does. */
  private Catalog twin;

  private Timeline laggard = Timeline.EMPTY;
  private long nextRow = -1;
  private long nextSeq;
  private long closedBefore = Long.MIN_VALUE;
  private final List<Long> reopenings = new ArrayList<>();
  private final Map<Integer, Long> latestEvents = new TreeMap<>();
  private final Map<String, Named> named = new TreeMap<>();

  Model(long seed) {
    random = new SplittableRandom(seed);
    world.join("writer-0", Node.WRITER);
    world.startStream(PARTITIONS);
    IntStream.range(0, PARTITIONS).forEach(partition -> offsets.put(partition, 0L));
    twin = new Catalog(world.catalog.image());
    FileAudit files = new FileAudit(Assertions::fail);
    world.observer =
        (command, applied) -> {
          observe(command, applied);
          files.applied(world.wall, List.of(command), world.catalog.image());
        };
    followTasks();
  }

  /** The same, beside closings and named snapshots. The hours lie in the past for those. */
  void runClosing(int steps) {
    world.wall += 2 * HOURS * World.HOUR;
    run(steps, List.of(this::close, this::takeSnapshot, this::dropSnapshot));
  }

  void run(int steps) {
    run(steps, List.of());
  }

  private void run(int steps, List<Runnable> more) {
    List<Runnable> actions =
        new ArrayList<>(
            List.of(
                this::read,
                this::read,
                this::read,
                this::append,
                this::append,
                this::push,
                this::planMerge,
                this::merge,
                this::lock,
                this::stage,
                this::stage,
                this::finishReplace,
                this::export,
                this::restartWriter,
                this::wakeZombie,
                this::retry,
                this::retry,
                this::passTime,
                this::backUp,
                this::restartTwin,
                this::sweepOrphans));
    actions.addAll(more);
    for (int step = 0; step < steps; step++) {
      pick(actions).run();
      followTasks();
      replaces.removeIf(replace -> world.follower.lock(replace.lock()) == null);
      checkRows();
      checkPast();
    }
    checkThatGarbageGoes();
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private long anyBucket() {
    return World.H + random.nextInt(HOURS) * World.HOUR;
  }

  private void observe(Command command, Catalog.Applied applied) {
    assertThat(twin.apply(world.wall, List.of(command)))
        .as("replicas agree on %s", command)
        .isEqualTo(applied);
    Outcome outcome = applied.outcomes().getFirst();
    boolean numbered = command instanceof CommitAppend || command instanceof Allocate;
    if (command.bare() instanceof Command.Identified
        || numbered
        || command instanceof CommitReplace) {
      sent.add(new Sent(command, outcome));
    }
  }

  private void followTasks() {
    for (int partition = 0; partition < PARTITIONS; partition++) {
      FakeWriter writer = writers.get(partition);
      if (writer == null || writer.task.id() != world.taskOf(partition).id()) {
        writers.put(partition, new FakeWriter(world, partition));
        Optional.ofNullable(writer).ifPresent(zombies::add);
      }
    }
  }

  private FakeWriter writer(int partition) {
    return Objects.requireNonNull(writers.get(partition));
  }

  private void read() {
    FakeWriter writer = writer(random.nextInt(PARTITIONS));
    if (writer.task.session() != 0) {
      writer.read(anyBucket(), 1 + random.nextInt(2));
    }
  }

  private void append() {
    int partition = random.nextInt(PARTITIONS);
    FakeWriter writer = writer(partition);
    if (writer.task.session() == 0) {
      return;
    }
    CommitAppend command =
        writer.prepare(
            random.nextBoolean() ? List.of(anyBucket()) : List.of(), world.follower.commit());
    Map<Integer, Long> times = new TreeMap<>();
    command
        .segments()
        .forEach(sealed -> times.merge(partition, sealed.data().summary().maxTime(), Math::max));
    writer.send(command.withLatest(times));
    times.forEach(
        (number, time) -> latestEvents.merge(number, Math.min(time, world.wall), Math::max));
    for (Sealed sealed : command.segments()) {
      long bucket = sealed.data().summary().minTime();
      Objects.requireNonNull(world.live.get(sealed.origin()))
          .forEach(id -> committed.put(id, bucket));
    }
    offsets.put(partition, writer.readOffset());
  }

  private void push() {
    long id = nextRow--;
    long bucket = anyBucket();
    String producer = random.nextBoolean() ? "producer" : null;
    long seq = producer == null ? 0 : nextSeq++;
    world.single(world.pushOf(producer, seq, bucket, List.of(id))).expect(Outcome.Pushed.class);
    committed.put(id, bucket);
    if (producer != null && random.nextBoolean()) {
      assertThat(
              world
                  .single(world.pushOf(producer, seq, bucket, List.of(id)))
                  .expect(Outcome.Pushed.class)
                  .duplicate())
          .isTrue();
    }
  }

  private void planMerge() {
    Bucket bucket = world.table().bucket(anyBucket());
    List<Entry> inputs =
        bucket == null
            ? List.of()
            : bucket.committed().stream().filter(_ -> random.nextBoolean()).toList();
    if (bucket != null && !inputs.isEmpty()) {
      slowMerges.add(world.mergeOf(bucket.start(), inputs));
    }
  }

  /** Whether it wins or not, no row may change. */
  private void merge() {
    if (!slowMerges.isEmpty()) {
      world.submit(slowMerges.removeLast());
    }
  }

  private List<Long> committedIn(Interval interval) {
    return committed.entrySet().stream()
        .filter(row -> interval.contains(row.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void export() {
    exports.put(world.follower.commit(), committedIn(Interval.ALL));
  }

  private void lock() {
    int from = random.nextInt(HOURS);
    Interval interval = World.hours(from, from + 1 + random.nextInt(2));
    Long exportedAt =
        exports.isEmpty() || random.nextBoolean() ? null : Collections.max(exports.keySet());
    boolean taken = replaces.stream().anyMatch(replace -> replace.interval().overlaps(interval));
    Duration lease = Duration.ofSeconds(1 + random.nextInt(200));
    boolean reopens = closedBefore != Long.MIN_VALUE && random.nextBoolean();
    boolean closed = interval.start() < closedBefore && !reopens;
    if (world.submit(
            new LockReplace(world.request(), World.TABLE, interval, exportedAt, lease)
                .reopeningIf(reopens, "model"))
        instanceof Outcome.Done granted) {
      assertThat(taken).as("replace locks exclude each other").isFalse();
      assertThat(closed).as("a closed hour is locked only to reopen it").isFalse();
      List<Long> input = new ArrayList<>(committedIn(interval));
      if (exportedAt != null) {
        input.retainAll(exports.get(exportedAt));
      }
      replaces.add(new Replace(granted.commit(), interval, input, new TreeMap<>(), reopens));
    } else {
      assertThat(taken || closed || exportedAt != null).as("a free interval is granted").isTrue();
    }
  }

  /** Every output row has a new id, so that any mix of versions shows. */
  private void stage() {
    if (!replaces.isEmpty()) {
      Replace replace = pick(replaces);
      long bucket =
          random.nextBoolean() ? replace.interval().start() : replace.interval().end() - World.HOUR;
      long id = nextRow--;
      world.stage(replace.lock(), id, bucket, List.of(id));
      if (random.nextBoolean()) {
        world.stage(replace.lock(), id, bucket, List.of(id));
      }
      replace.output().put(id, bucket);
    }
  }

  private void finishReplace() {
    if (replaces.isEmpty()) {
      return;
    }
    Replace replace = pick(replaces);
    if (random.nextInt(5) == 0) {
      world.done(new AbortReplace(replace.lock(), "given up", false));
      world.refuses(new CommitReplace(replace.lock(), null), Reason.FENCED);
    } else if (changesClosedHours(replace) && !replace.reopens()) {
      world.refuses(new CommitReplace(replace.lock(), null), Reason.CONFLICT);
      // The refusal is no final answer, since the hours may open again.
      sent.removeLast();
    } else {
      boolean reopened = changesClosedHours(replace);
      long commit = world.commit(replace.lock());
      if (reopened) {
        reopenings.addFirst(commit);
      }
      replace.input().forEach(committed::remove);
      committed.putAll(replace.output());
    }
  }

  private boolean changesClosedHours(Replace replace) {
    return replace.output().values().stream().anyMatch(bucket -> bucket < closedBefore)
        || world.table().buckets(replace.interval()).stream()
            .anyMatch(bucket -> bucket.start() < closedBefore);
  }

  private void close() {
    long before = anyBucket() + random.nextInt(3) * World.HOUR / 2;
    boolean reopens = random.nextBoolean();
    Command close =
        new Command.ClosePeriod(world.request(), World.TABLE, before).reopeningIf(reopens, "model");
    if (before < closedBefore && !reopens) {
      world.refuses(close, Reason.CONFLICT);
      return;
    }
    long commit = world.done(close);
    if (before < closedBefore) {
      reopenings.addFirst(commit);
    }
    closedBefore = before;
  }

  private void takeSnapshot() {
    long start = anyBucket();
    Interval interval = new Interval(start, start + World.HOUR);
    long through = anyBucket();
    int excused = random.nextInt(PARTITIONS);
    String name = "s" + world.request();
    var complete = new Completeness(through, List.of("clicks/streams/kafka/" + excused));
    var put = new Command.PutSnapshot(world.request(), name, null, interval, complete);
    List<String> behind =
        IntStream.range(0, PARTITIONS)
            .filter(each -> each != excused && latestEvents.getOrDefault(each, 0L) < through)
            .mapToObj(each -> "clicks/streams/kafka/" + each)
            .toList();
    if (behind.isEmpty()) {
      named.put(name, new Named(world.done(put), committedIn(interval)));
      assertThat(world.catalog.image().snapshots().require(name).originsByTable())
          .isEqualTo(
              Map.of(World.TABLE, new NamedSnapshot.Origins(Map.of(World.STREAM, offsets), null)));
    } else {
      assertThat(world.refuses(put, Reason.CONFLICT))
          .contains(behind)
          .doesNotContain("kafka/" + excused);
    }
  }

  private void dropSnapshot() {
    if (named.size() > 2) {
      String name = pick(List.copyOf(named.keySet()));
      named.remove(name);
      world.done(new Command.DropSnapshot(world.request(), name));
    }
  }

  private void restartWriter() {
    if (random.nextBoolean()) {
      world.join("writer-" + random.nextInt(WRITERS), Node.WRITER);
    }
  }

  private void wakeZombie() {
    if (!zombies.isEmpty()) {
      world.refuses(zombies.removeLast().prepare(), Reason.FENCED);
    }
  }

  /** A task remembers only its latest answers, so an older copy of its command is just refused. */
  private void retry() {
    Sent earlier = sent.isEmpty() ? null : pick(sent);
    if (earlier != null) {
      TableView before = world.table();
      Outcome again = world.submit(earlier.command());
      boolean ofTask =
          earlier.command() instanceof CommitAppend || earlier.command() instanceof Allocate;
      if (!(ofTask && again instanceof Outcome.Refused)) {
        assertThat(again).as("a retry learns the first outcome").isEqualTo(earlier.outcome());
      }
      assertThat(world.table()).as("a retry has no effect").isSameAs(before);
    }
  }

  private void passTime() {
    world.pass(Duration.ofSeconds(random.nextInt(30)));
    world.collect();
  }

  private Past now() {
    return new Past(world.wall, world.follower, committedIn(Interval.ALL));
  }

  private void backUp() {
    if (random.nextBoolean()) {
      backups.add(now());
      world.done(
          new KeepBackup(world.request(), world.follower.commit(), world.follower.nextOrigin()));
    } else if (!backups.isEmpty()) {
      world.done(new DropBackup(backups.removeFirst().timeline().commit()));
    }
  }

  private void restartTwin() {
    byte[] snapshot = World.bytes(twin.image());
    assertThat(bytesWithoutNamed(twin.image()))
        .as("replicas write the same snapshot")
        .isEqualTo(bytesWithoutNamed(world.catalog.image()));
    assertThat(World.image(snapshot).thaw().named)
        .isEqualTo(World.image(World.bytes(world.catalog.image())).thaw().named)
        .isEqualTo(world.catalog.image().thaw().named);
    twin = new Catalog(World.image(snapshot));
    assertThat(twin.image().digest()).isEqualTo(world.catalog.image().digest());
    laggard = laggard.apply(World.overTheWire(Delta.between(laggard, world.follower), Delta.class));
    assertThat(laggard).as("one delta spans many commits").isEqualTo(twin.timeline());
  }

  /** How a named timeline is written depends on which objects it shares with the next. */
  private static byte[] bytesWithoutNamed(CatalogImage image) {
    State state = image.thaw();
    state.named = Index.empty(state.named.order());
    return World.bytes(new CatalogImage(state));
  }

  private void sweepOrphans() {
    world.done(new CondemnOrphans(List.copyOf(world.objects)));
    world.collect();
  }

  private void checkRows() {
    for (int hour = 0; hour <= HOURS; hour++) {
      Interval interval = World.hours(hour, hour + 1);
      assertThat(world.rows(world.follower, interval, false))
          .as("each committed row shows once")
          .isEqualTo(committedIn(interval));
    }
    Set<Long> expected = new TreeSet<>(committed.keySet());
    offsets.forEach((partition, offset) ->
        expected.addAll(
            World.ids(
                FakeWriter.id(partition, offset),
                FakeWriter.id(partition, writer(partition).readOffset()))));
    assertThat(world.rows())
        .as("live rows are the owner's, and no other's")
        .isEqualTo(List.copyOf(expected));
    assertThat(world.offsets()).as("positions move with their rows").isEqualTo(offsets);
  }

  private void checkPast() {
    for (Replace replace : replaces) {
      assertThat(world.input(replace.lock(), replace.interval()))
          .as("a lock freezes its input")
          .isEqualTo(replace.input());
      assertThat(world.input(replace.lock(), Interval.ALL))
          .as("other hours stay readable")
          .containsAll(replace.input());
      assertThat(twin.image().input(replace.lock()))
          .isEqualTo(world.catalog.image().input(replace.lock()));
    }
    named
        .values()
        .forEach(snapshot -> {
          assertThat(world.input(snapshot.commit(), Interval.ALL))
              .as("a named snapshot has its interval, for good")
              .isEqualTo(snapshot.rows());
          assertThat(twin.image().input(snapshot.commit()))
              .isEqualTo(world.catalog.image().input(snapshot.commit()));
        });
    assertThat(
            Objects.requireNonNullElse(
                twin.image().history(World.TABLE).reopenings(), List.<Reopening>of()))
        .as("each change of a closed hour is on record")
        .map(Reopening::commit)
        .isEqualTo(reopenings);
    recent.removeIf(past -> world.wall - past.wall() >= FileRules.GRACE_MILLIS);
    assertThat(recent)
        .as("a table that is said to have the same rows has them")
        .filteredOn(past -> SameRows.in(past.timeline().requireTable(World.TABLE), world.table()))
        .allMatch(past -> past.rows().equals(committedIn(Interval.ALL)));
    if (random.nextInt(8) == 0) {
      recent.add(now());
    }
    for (List<Past> kept : List.of(recent, backups)) {
      kept.forEach(past ->
          assertThat(world.rows(past.timeline(), Interval.ALL, false))
              .as("a snapshot never changes")
              .isEqualTo(past.rows()));
    }
  }

  private void checkThatGarbageGoes() {
    replaces.forEach(
        replace -> world.done(new AbortReplace(replace.lock(), "the run is over", false)));
    backups.forEach(backup -> world.done(new DropBackup(backup.timeline().commit())));
    named.keySet().forEach(name -> world.done(new Command.DropSnapshot(world.request(), name)));
    world.collectAfterGrace();
    sweepOrphans();
    Set<String> visible = new TreeSet<>();
    world
        .table()
        .buckets()
        .forEach(bucket ->
            bucket.committed().forEach(entry -> visible.add(entry.stored().file().key())));
    assertThat(world.objects).as("only visible objects remain").isEqualTo(visible);
    world.pass(Duration.ofMillis(FileRules.UPLOAD_MILLIS));
    assertThat(world.catalog.image().thaw().files.references)
        .as("and the rest are forgotten")
        .hasSameSizeAs(visible);
  }
}
