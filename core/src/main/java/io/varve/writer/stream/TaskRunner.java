package io.varve.writer.stream;

import io.varve.base.Loop;
import io.varve.base.Pools;
import io.varve.base.VarveException;
import io.varve.cluster.api.LiveApi.LivePoll;
import io.varve.cluster.api.LiveApi.LiveReply;
import io.varve.cluster.api.LivePace;
import io.varve.cluster.api.WriterApi.Sightings;
import io.varve.cluster.api.WriterApi.TaskProgress;
import io.varve.cluster.api.WriterApi.TaskSighting;
import io.varve.cluster.metadata.MetaApi.StreamName;
import io.varve.cluster.node.StreamKeys;
import io.varve.timeline.Entry;
import io.varve.timeline.Node;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.writer.env.WriterEnv;
import io.varve.writer.kafka.KafkaSource;
import io.varve.writer.kafka.ReadMemory;
import io.varve.writer.live.LiveLog;
import io.varve.writer.source.RecordSource;
import io.varve.writer.source.Sighting;
import io.varve.writer.source.SourceWithSchemas;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the tasks that the timeline gives to this process's session, each on its own threads. */
public final class TaskRunner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);
  private static final Duration MAX_WAIT_FOR_ENDS = Duration.ofMillis(500);

  /**
   * Keeps a task that breaks each time from taking the process's other tasks round with it fast.
   */
  private static final Duration PAUSE_AFTER_BREAKDOWN = Duration.ofSeconds(1);

  private record Running(
      long tableId, String table, Task task, StreamTask core, KafkaSource source, Loop loop) {}

  private final WriterEnv env;
  private final StreamKeys keys;
  private final LivePace pace;
  private final Duration commitPeriod;
  private final long memoryBytes;
  private final ReadMemory reading;

  /** An ended task stays here while the timeline lists it, so that it is never started twice. */
  private final Map<Long, Running> running = new ConcurrentHashMap<>();

  private Timeline timeline = Timeline.EMPTY;
  private volatile int totalBreadth;
  private long session;
  private boolean closed;

  public TaskRunner(
      WriterEnv env,
      StreamKeys keys,
      LivePace pace,
      Duration commitPeriod,
      long memoryBytes,
      ReadMemory reading) {
    this.env = env;
    this.keys = keys;
    this.reading = reading;
    this.pace = pace;
    this.commitPeriod = commitPeriod;
    this.memoryBytes = memoryBytes;
  }

  public synchronized void onSession(long id) {
    session = id;
    reconcile();
  }

  public synchronized void onTimeline(Timeline latest) {
    boolean same = latest.tables().equals(timeline.tables());
    timeline = latest;
    if (!same) {
      reconcile();
    }
  }

  private void reconcile() {
    Set<Long> ours = new HashSet<>();
    for (TableView table : timeline.tables()) {
      for (Task task : table.tasks()) {
        if (!closed && session != 0 && task.session() == session) {
          ours.add(task.id());
          running.computeIfAbsent(task.id(), _ -> start(table, task)).core().update(table);
        }
      }
    }
    running.values().stream()
        .filter(each -> !ours.contains(each.task().id()))
        .forEach(each -> each.core().stop());
    running.keySet().retainAll(ours);
    totalBreadth = running.values().stream().mapToInt(each -> breadthOf(each.task())).sum();
  }

  private Running start(TableView table, Task task) {
    LOG.info(
        "Task {} reads partitions {} of stream {} into table {}",
        task.id(),
        task.partitions(),
        task.stream(),
        table.name());
    StreamSpec spec = Objects.requireNonNull(table.stream(task.stream())).spec();
    RecordSource locked = null;
    try {
      spec = keys.open(spec);
    } catch (VarveException why) {
      locked = new RecordSource.Unreadable(why);
    }
    TaskLoop loop = new TaskLoop("task-" + task.id());
    KafkaSource source = new KafkaSource(loop.newFetcher(), spec, pace.chunkPeriod(), reading);
    StreamTask core =
        new StreamTask(
            loop,
            env,
            limitsOf(task),
            locked != null ? locked : SourceWithSchemas.of(source, spec, env.background()),
            table,
            task);
    Runnable release =
        () -> {
          source.close();
          loop.execute(loop::close);
        };
    loop.await(
        core.ended(),
        _ -> release.run(),
        failure -> {
          LOG.error("Task {} broke down, so this writer hands its tasks on", task.id(), failure);
          loop.schedule(PAUSE_AFTER_BREAKDOWN, () -> handOn(task, loop, release));
        });
    core.start();
    return new Running(table.id(), table.name(), task, core, source, loop);
  }

  private TaskLimits limitsOf(Task task) {
    int breadth = breadthOf(task);
    return new TaskLimits(
        pace.hold(),
        commitPeriod,
        commitPeriod.dividedBy(8),
        () ->
            breadth
                * Math.min(
                    memoryBytes / Math.max(breadth, totalBreadth), TaskLimits.MAX_MEMORY_BYTES),
        Math.min(breadth, Pools.CORES),
        // Fewer would make a file that stores take into their tails all the same.
        (long) breadth * Entry.MAX_FRESH_ROWS);
  }

  private static int breadthOf(Task task) {
    return RecordSource.breadth(task.partitions().size());
  }

  /** Only metadata can retire a task's live rows and send its partitions back. */
  private void handOn(Task task, Loop loop, Runnable then) {
    loop.await(
        env.metadata().submit(new Command.CloseSession(task.session())),
        _ -> then.run(),
        _ -> handOn(task, loop, then));
  }

  public CompletableFuture<LiveReply> poll(LivePoll poll, Consumer<LiveReply> parts) {
    return find(poll.task()).core().poll(poll, parts);
  }

  /** Ends come from Kafka if it answers, since the task's own are as old as its last fetch. */
  public CompletableFuture<TaskProgress> progress(long task) {
    Running found = find(task);
    var ends = found.source().ends(found.task().partitions());
    found.loop().schedule(MAX_WAIT_FOR_ENDS, () -> ends.complete(Map.of()));
    return ends.thenApply(known -> {
      TaskProgress progress = found.core().progress();
      if (found.core().isStalled()) {
        // Its own ends would show no lag, however much is waiting.
        progress.ends().clear();
      }
      known.forEach((partition, end) -> progress.ends().merge(partition, end, Math::max));
      return progress;
    });
  }

  public Sightings sightings() {
    List<TaskSighting> all = new ArrayList<>();
    for (Running each : running.values()) {
      Sighting latest = each.source().sighting();
      if (latest != null) {
        all.add(latest.told(each.tableId(), each.task(), each.loop().nanos()));
      }
    }
    return new Sightings(all);
  }

  /** A stream whose brokers do not answer one of the tasks here. */
  public Optional<StreamName> strugglingStream() {
    return running.values().stream()
        .filter(each -> each.source().struggles())
        .findAny()
        .map(each -> {
          TableView now = timeline.tableOnceNamed(each.table(), each.tableId());
          return new StreamName(now == null ? each.table() : now.name(), each.task().stream());
        });
  }

  /** Whether the timeline shows that a draining writer has handed all its tasks over. */
  public synchronized boolean hasHandedOver() {
    Node own = timeline.node(session);
    return running.isEmpty() && (own == null || own.draining());
  }

  private Running find(long task) {
    Running found = running.get(task);
    if (found == null) {
      throw LiveLog.notHere(task);
    }
    return found;
  }

  @Override
  public synchronized void close() {
    closed = true;
    reconcile();
  }
}
