package io.varve.timeline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.Bucket;
import io.varve.timeline.Condemned;
import io.varve.timeline.Delta;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.Node;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.Batch;
import io.varve.timeline.command.Command.CommitReplace;
import io.varve.timeline.command.Command.ConfirmDeleted;
import io.varve.timeline.command.Command.LockReplace;
import io.varve.timeline.command.Command.Merge;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.timeline.command.Command.OpenSession;
import io.varve.timeline.command.Command.Push;
import io.varve.timeline.command.Command.PutStream;
import io.varve.timeline.command.Command.PutTable;
import io.varve.timeline.command.Command.StagePart;
import io.varve.timeline.command.Command.StartTask;
import io.varve.timeline.command.Command.Swap;
import io.varve.timeline.command.Command.Tick;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A catalog with one table, a follower of its feed, and the ids of the rows behind each origin.
 * Commands, outcomes and deltas all pass through their wire form, and after each command the
 * follower must equal the catalog and show no row twice.
 */
final class World {
  static final String TABLE = "clicks";
  static final String STREAM = "kafka";
  static final String TOPIC_ID = "topic-id-1";
  static final long HOUR = Granularity.HOUR.millis();
  static final long H = 500_000 * HOUR;
  static final Interval THE_HOUR = hours(0, 1);
  static final Duration LEASE = Duration.ofMinutes(5);
  static final TableSchema SCHEMA = schema(null, new Column("id", ColumnType.LONG));

  Catalog catalog = new Catalog();
  Timeline follower = Timeline.EMPTY;
  long wall = H;

  /** The session that uploads everything but streams' segments. */
  long worker;

  /** The rows of each pending origin that a writer has opened. */
  final Map<Long, List<Long>> live = new HashMap<>();

  final Set<String> objects = new TreeSet<>();
  BiConsumer<Command, Catalog.Applied> observer = (_, _) -> {};

  private final Map<FileRef, List<Long>> contents = new HashMap<>();
  private final Rules rules;
  private final List<FrozenRules.Sent> log;
  private final Map<Long, Long> seqs = new HashMap<>();
  private long counter;

  World() {
    this(Rules.CURRENT);
  }

  World(Rules rules) {
    this.rules = rules;
    log = rules == Rules.CURRENT ? FrozenRules.newLog() : new ArrayList<>();
    done(new PutTable(request(), TABLE, SCHEMA));
    worker = join("worker", Node.WORKER);
  }

  static TableSchema schema(@Nullable Duration retention, Column... columns) {
    List<Column> all = new ArrayList<>(List.of(Column.TIME));
    all.addAll(List.of(columns));
    return new TableSchema(
        new TimeSpec("ts", TimeSpec.Format.MILLIS),
        all,
        Granularity.HOUR,
        List.of(),
        List.of(),
        retention,
        Duration.ZERO);
  }

  static Interval hours(int from, int to) {
    return new Interval(H + from * HOUR, H + to * HOUR);
  }

  static List<Long> ids(long from, long to) {
    return LongStream.range(from, to).boxed().toList();
  }

  static <T> T overTheWire(T value, Class<T> type) {
    return Mappers.BINARY.readValue(Mappers.BINARY.writeValueAsBytes(value), type);
  }

  static byte[] bytes(CatalogImage image) {
    try {
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      image.writeTo(out);
      return out.toByteArray();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  static CatalogImage image(byte[] bytes) {
    try {
      return CatalogImage.readFrom(new ByteArrayInputStream(bytes));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  long request() {
    return ++counter;
  }

  /** The writers of a task's partitions number their commands together. */
  long nextSeq(Task task) {
    return seqs.merge(task.id(), 1L, Long::sum);
  }

  Outcome submit(Command command) {
    log.add(new FrozenRules.Sent(wall, command));
    Catalog.Applied applied =
        catalog.apply(rules, wall, List.of(overTheWire(command, Command.class)));
    follower = follower.apply(overTheWire(applied.delta(), Delta.class));
    assertThat(follower).as("the follower after %s", command).isEqualTo(applied.timeline());
    List<Long> rows = rows();
    assertThat(new HashSet<>(rows).size())
        .as("distinct rows after %s", command)
        .isEqualTo(rows.size());
    Outcome outcome = overTheWire(applied.outcomes().getFirst(), Outcome.class);
    assertThat(outcome.toString()).doesNotContain(Reason.BUG.name());
    observer.accept(command, applied);
    return outcome;
  }

  long done(Command command) {
    return submit(command).expect(Outcome.Done.class).commit();
  }

  /** The outcome of the command, or of its only batch or swap. */
  Outcome single(Command command) {
    Outcome outcome = submit(command);
    return outcome instanceof Outcome.Each each ? each.outcomes().getFirst() : outcome;
  }

  /** Requires a refusal, and gives its message. */
  String refuses(Command command, Reason reason) {
    Outcome outcome = single(command);
    assertThat(outcome).isInstanceOf(Outcome.Refused.class);
    assertThat(((Outcome.Refused) outcome).reason()).as("%s", outcome).isEqualTo(reason);
    return ((Outcome.Refused) outcome).message();
  }

  /** Restarts the catalog from a snapshot. */
  void restart() {
    catalog = new Catalog(image(bytes(catalog.image())));
  }

  /** Lets time go by, with ticks. */
  void pass(Duration time) {
    List<Tick> tick = List.of(new Tick());
    for (long left = time.toMillis(); left > 0; left -= Catalog.MAX_CLOCK_STEP_MILLIS) {
      wall += Math.min(left, Catalog.MAX_CLOCK_STEP_MILLIS);
      log.add(new FrozenRules.Sent(wall, tick.getFirst()));
      Catalog.Applied applied = catalog.apply(rules, wall, tick);
      follower = follower.apply(applied.delta());
      observer.accept(tick.getFirst(), applied);
    }
  }

  /** Deletes what is condemned. */
  void collect() {
    for (Condemned condemned : catalog.image().condemned(Integer.MAX_VALUE)) {
      objects.remove(condemned.key());
      done(new ConfirmDeleted(condemned.number()));
    }
  }

  void collectAfterGrace() {
    pass(Duration.ofMillis(FileRules.GRACE_MILLIS));
    collect();
  }

  TableView table() {
    return follower.requireTable(TABLE);
  }

  Bucket bucket(long start) {
    return Objects.requireNonNull(table().bucket(start));
  }

  /** What a query would count now, sorted. */
  List<Long> rows() {
    return rows(follower, Interval.ALL, true);
  }

  /** What a query on some snapshot would count. Every object that it needs must exist. */
  List<Long> rows(Timeline timeline, Interval interval, boolean withLive) {
    List<Long> rows = new ArrayList<>();
    TableView table = timeline.table(TABLE);
    for (Bucket bucket : table == null ? List.<Bucket>of() : table.buckets(interval)) {
      rows.addAll(rowsOf(bucket.committed()));
      if (withLive) {
        bucket
            .pending()
            .forEach(entry -> rows.addAll(live.getOrDefault(entry.origin(), List.of())));
      }
    }
    Collections.sort(rows);
    return rows;
  }

  List<Long> rowsOf(List<Entry> entries) {
    List<Long> rows = new ArrayList<>();
    for (Entry entry : entries) {
      FileRef file = entry.stored().file();
      if (!objects.contains(file.key())) {
        throw new AssertionError("The object " + file.key() + " is needed, but was deleted");
      }
      rows.addAll(Objects.requireNonNull(contents.get(file)));
    }
    return rows;
  }

  long join(String name, String role) {
    return done(new OpenSession(request(), name, role, "http://" + name, name + ":1"));
  }

  String newObject(long session) {
    String key = ObjectKeys.of(session, ++counter);
    objects.add(key);
    return key;
  }

  StoredSegment segment(String object, long bucket, List<Long> rows) {
    FileRef file = new FileRef(object, ++counter, rows.size());
    contents.put(file, List.copyOf(rows));
    long count = rows.size();
    long[] sums = {bucket * count, rows.stream().mapToLong(Long::longValue).sum()};
    return new StoredSegment(
        file,
        new SegmentSummary(
            count, bucket, bucket, -1, Slots.ALL, 0, new long[] {count, count}, sums));
  }

  StoredSegment upload(long bucket, List<Long> rows) {
    return segment(newObject(worker), bucket, rows);
  }

  Push pushOf(@Nullable String producer, long seq, long bucket, List<Long> rows) {
    Batch batch = new Batch(producer, seq, rows.hashCode(), List.of(upload(bucket, rows)));
    return new Push(request(), TABLE, table().id(), List.of(batch));
  }

  long push(long bucket, List<Long> rows) {
    return single(pushOf(null, 0, bucket, rows)).expect(Outcome.Pushed.class).commit();
  }

  Merge mergeOf(long bucket, List<Entry> inputs) {
    List<Entry.Key> keys = inputs.stream().map(Entry::key).toList();
    return new Merge(
        request(), TABLE, List.of(new Swap(bucket, keys, List.of(upload(bucket, rowsOf(inputs))))));
  }

  LockReplace lockOf(Interval interval, @Nullable Long exportedAt) {
    return new LockReplace(request(), TABLE, interval, exportedAt, LEASE);
  }

  long lock(Interval interval) {
    return done(lockOf(interval, null));
  }

  List<Long> input(long lock, Interval interval) {
    return rows(catalog.image().input(lock), interval, true);
  }

  /** Stages one part for each bucket of a lock's input. */
  void rewrite(long lock, UnaryOperator<List<Long>> change) {
    Interval interval = Objects.requireNonNull(follower.lock(lock)).interval();
    for (Bucket bucket : catalog.image().input(lock).requireTable(TABLE).buckets(interval)) {
      stage(lock, bucket.start(), bucket.start(), change.apply(rowsOf(bucket.committed())));
    }
  }

  void stage(long lock, long part, long bucket, List<Long> rows) {
    submit(new StagePart(lock, part, rows.isEmpty() ? List.of() : List.of(upload(bucket, rows))))
        .expect(Outcome.Staged.class);
  }

  long commit(long lock) {
    return done(new CommitReplace(lock, null));
  }

  /** Rewrites an interval with the same rows, and gives the new version. */
  long compact(Interval interval) {
    long lock = lock(interval);
    rewrite(lock, rows -> rows);
    commit(lock);
    return lock;
  }

  /** Starts a stream with one task for each partition, as far as writers have joined. */
  void startStream(int partitions) {
    done(
        new PutStream(
            request(),
            TABLE,
            STREAM,
            new StreamSpec("topic", Map.of(), "json", partitions, StreamSpec.StartAt.EARLIEST)));
    refuses(
        new StartTask(table().tasks().getFirst().id(), TOPIC_ID, ranges(partitions)),
        Reason.FENCED);
  }

  static List<OffsetRange> ranges(int partitions) {
    return Collections.nCopies(partitions, new OffsetRange(0, 1_000));
  }

  Task taskOf(int partition) {
    return table().tasks().stream()
        .filter(task -> task.partitions().contains(partition))
        .findFirst()
        .orElseThrow();
  }

  StreamView stream() {
    return Objects.requireNonNull(table().stream(STREAM));
  }

  Map<Integer, Long> offsets() {
    return catalog.image().progress(TABLE, STREAM).committed();
  }
}
