package io.varve.writer.stream;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.varve.base.Suspects;
import io.varve.base.Version;
import io.varve.base.VirtualLoop;
import io.varve.cluster.api.LiveApi;
import io.varve.cluster.api.LiveApi.LivePoll;
import io.varve.cluster.api.LiveApi.LiveReply;
import io.varve.cluster.api.LiveApi.Need;
import io.varve.cluster.api.LiveChunk;
import io.varve.cluster.api.LivePace;
import io.varve.input.EventTimes;
import io.varve.objects.MemoryObjectStore;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.Segment;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.Node;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.StreamProgress;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.TaskCut;
import io.varve.timeline.command.Command;
import io.varve.writer.env.WriterEnv;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Real tasks and the real catalog on virtual time, with one table whose rows have unique ids. */
public final class WriterRig {
  public static final String TABLE = "events";
  public static final String STREAM = "log";
  public static final long HOUR = Granularity.HOUR.millis();
  static final int ID = 1;

  public final VirtualLoop loop = new VirtualLoop();
  public final FakeMetadata meta = new FakeMetadata(loop);
  public final MemoryObjectStore objects = new MemoryObjectStore(loop);
  final FakeTopic topic;
  final Suspects suspects = new Suspects(loop, 1);

  /** Every task ever started. None is told of its end, so each lives on as a zombie. */
  final TreeMap<Long, StreamTask> tasks = new TreeMap<>();

  /** While set, the writer hears of no change to the timeline. */
  boolean feedLags;

  long memoryBytes = 64 << 20;
  long backlogRecords = Long.MAX_VALUE;
  int protocol = Version.PROTOCOL;
  Duration commitEvery = Duration.ofSeconds(1);
  Duration backgroundDelay = Duration.ofMillis(5);
  public @Nullable Duration retention;

  private final Map<FileRef, RowBatch> decoded = new HashMap<>();
  private long requests;
  private long uploads;
  private int backlogWork;
  private long nextId;
  private long session;

  public WriterRig(int partitions) {
    topic = new FakeTopic(loop, partitions);
    putTable();
    restartWriter();
    meta.afterEach = () -> loop.execute(this::followTimeline);
  }

  public long request() {
    return ++requests;
  }

  public void putTable(Column... more) {
    List<Column> columns =
        Stream.concat(
                Stream.of(Column.TIME, new Column("id", ColumnType.LONG)), Arrays.stream(more))
            .toList();
    TimeSpec time = new TimeSpec("ts", TimeSpec.Format.MILLIS);
    meta.done(
        new Command.PutTable(
            request(),
            TABLE,
            new TableSchema(time, columns, Granularity.HOUR, List.of("id"), List.of(), retention)));
  }

  /** Adds as many columns as a table may have. */
  void putWideTable() {
    putTable(wideNames().map(name -> new Column(name, ColumnType.LONG)).toArray(Column[]::new));
  }

  /** Its sums take the most room. */
  static String wideRow(long hour) {
    return wideNames()
        .map(name -> "\"" + name + "\":" + Long.MAX_VALUE)
        .collect(Collectors.joining(",", "{\"ts\":" + timeOf(hour) + ",", "}"));
  }

  private static Stream<String> wideNames() {
    return LongStream.range(0, 998).mapToObj(number -> "c" + number);
  }

  public WriterRig withStream() {
    StreamSpec spec =
        new StreamSpec(
            "topic", Map.of("bootstrap.servers", "none:1"), "json", 1, StreamSpec.StartAt.EARLIEST);
    meta.done(new Command.PutStream(request(), TABLE, STREAM, spec));
    loop.run(50);
    return this;
  }

  /** Fences the running tasks, and hands their partitions to new ones. */
  public void restartWriter() {
    session = meta.done(new Command.OpenSession(request(), "writer-1", Node.WRITER, "h:1", "h:2"));
  }

  public WriterEnv env() {
    long own = session;
    return new WriterEnv(
        work -> loop.schedule(backgroundDelay, work),
        work -> {
          backlogWork++;
          work.run();
        },
        objects,
        meta,
        () -> ObjectKeys.of(own, ++uploads),
        new SimpleMeterRegistry(),
        suspects,
        () -> protocol);
  }

  /** How many pieces of work have run on the threads for backlogs. */
  int backlogWork() {
    return backlogWork;
  }

  private void followTimeline() {
    TableView table = meta.timeline().table(TABLE);
    for (Task task : table == null || feedLags ? List.<Task>of() : table.tasks()) {
      tasks.computeIfAbsent(task.id(), _ -> start(table, task)).update(table);
    }
  }

  private StreamTask start(TableView table, Task task) {
    TaskLimits limits =
        new TaskLimits(
            LivePace.USUAL.hold(),
            commitEvery,
            Duration.ZERO,
            () -> memoryBytes,
            1,
            backlogRecords);
    StreamTask started = new StreamTask(loop, env(), limits, topic, table, task);
    started.start();
    return started;
  }

  StreamTask task() {
    return tasks.lastEntry().getValue();
  }

  TableView table() {
    return meta.timeline().requireTable(TABLE);
  }

  StreamProgress progress() {
    return meta.progress(TABLE, STREAM).join();
  }

  public static String row(long hour, long id) {
    return "{\"ts\":%s,\"id\":%d}".formatted(timeOf(hour), id);
  }

  /** As numbers, some hours of January 1970 would be taken for seconds. */
  private static String timeOf(long hour) {
    return EventTimes.needsIso(TimeSpec.Format.MILLIS, hour * HOUR)
        ? "\"" + Instant.ofEpochMilli(hour * HOUR) + "\""
        : Long.toString(hour * HOUR);
  }

  /** Adds rows to the topic, with the next ids. */
  public void produce(int partition, long hour, int count) {
    for (int i = 0; i < count; i++) {
      topic.add(partition, row(hour, nextId++));
    }
  }

  List<Long> produced() {
    return LongStream.range(0, nextId).boxed().toList();
  }

  static LiveReply held(StreamTask task) {
    return task.poll(new LivePoll(0, LiveApi.FROM_START, ID, Slots.ALL, Need.MORE), _ -> {}).join();
  }

  RowBatch rowsOf(Entry entry) {
    return decoded.computeIfAbsent(
        entry.stored().file(),
        file -> {
          byte[] bytes = objects.get(file.key(), file.offset(), (int) file.length());
          return Segment.open(MemorySegment.ofArray(bytes)).toBatch();
        });
  }

  public List<Long> committed() {
    return ids(table(), false);
  }

  List<Long> visible() {
    return ids(table(), true);
  }

  /** What queries would count if metadata had heard of every chunk. */
  List<Long> published() {
    List<TaskCut> all =
        table().cuts().stream().map(cut -> cut.raisedTo(Long.MAX_VALUE, cut.offsets())).toList();
    return ids(table().withCuts(all), true);
  }

  /** What a query on this snapshot would count now, sorted. */
  List<Long> ids(TableView snapshot, boolean live) {
    List<Long> ids = new ArrayList<>();
    for (Bucket bucket : snapshot.buckets()) {
      bucket.committed().stream()
          .map(this::rowsOf)
          .forEach(rows -> addIds(rows, 0, rows.rows(), ids));
      if (live) {
        bucket
            .pending()
            .forEach(entry -> addLiveIds(entry, requireNonNull(snapshot.cut(entry.owner())), ids));
      }
    }
    ids.sort(null);
    return ids;
  }

  private void addLiveIds(Entry pending, TaskCut cut, List<Long> ids) {
    StreamTask owner = tasks.get(pending.owner());
    for (LiveChunk chunk : owner.ended().isDone() ? List.<LiveChunk>of() : held(owner).chunks()) {
      for (int run = 0; run < chunk.origins().length; run++) {
        if (chunk.origins()[run] == pending.origin() && chunk.seq() <= cut.chunk()) {
          addIds(chunk.rows(), chunk.start(run), chunk.ends()[run], ids);
        }
      }
    }
  }

  private static void addIds(RowBatch rows, int from, int to, List<Long> ids) {
    for (int row = from; row < to; row++) {
      ids.add(rows.get(ID, row));
    }
  }

  void assertAllCommittedOnce() {
    assertThat(committed()).isEqualTo(produced());
    assertThat(visible()).isEqualTo(produced());
    assertThat(tasks.values())
        .map(StreamTask::ended)
        .noneMatch(CompletableFuture::isCompletedExceptionally);
  }
}
