package io.varve.sim;

import io.varve.base.ErrorCode;
import io.varve.base.Suspects;
import io.varve.base.VarveException;
import io.varve.cluster.api.LiveApi;
import io.varve.cluster.api.LivePace;
import io.varve.cluster.api.WriterApi;
import io.varve.cluster.metadata.Session;
import io.varve.rpc.Empty;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.Timeline;
import io.varve.writer.env.WriterEnv;
import io.varve.writer.push.Appender;
import io.varve.writer.push.ScatteredPushForwarder;
import io.varve.writer.source.RecordSource;
import io.varve.writer.source.Sighting;
import io.varve.writer.stream.StreamTask;
import io.varve.writer.stream.TaskLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A writer: the real appender, and a real task for each that the timeline gives its session. */
final class WriterMember extends Member {
  private static final long ROOMY_BYTES = 64 << 20;

  /** A simulated row stands for hundreds. */
  private static final long MIN_WINDOW_BYTES = 8 << 10;

  private final Cluster cluster;
  private final WriterEnv env;
  private final Map<Long, StreamTask> tasks = new TreeMap<>();
  private final Map<Long, Reader> readers = new TreeMap<>();

  private record Reader(long tableId, Task task, RecordSource source) {}

  WriterMember(Cluster cluster, String name) {
    super(cluster, name, Node.WRITER);
    this.cluster = cluster;
    env =
        new WriterEnv(
            host.blockingPool(),
            Runnable::run,
            cluster.objects,
            metadata,
            session::nextObjectKey,
            metrics,
            Suspects.none(),
            () -> host.world.rules.number());
    Appender appender =
        new Appender(
            host,
            host,
            new ScatteredPushForwarder(host, feed, session::id),
            env,
            metadata::latest,
            () -> CompletableFuture.completedFuture(host.wallMillis()),
            host.quickPool(),
            host.world.random.split(),
            // The table has only four hours, so in most clusters two count as many.
            new Appender.Bounds(
                ROOMY_BYTES,
                ROOMY_BYTES / 4,
                MIN_WINDOW_BYTES,
                cluster.shape.partitions() > 1 ? 2 : Table.HOURS + 1));
    host.serve(WriterApi.APPEND, appender::append);
    host.serve(ScatteredPushForwarder.GATHER, appender::gather);
    host.serve(WriterApi.PING, _ -> CompletableFuture.completedFuture(Empty.INSTANCE));
    host.serve(WriterApi.ENDS, _ -> cluster.broker.ends(host));
    host.serve(LiveApi.READ_PACK, appender::read);
    host.serve(WriterApi.SIGHTINGS, _ -> CompletableFuture.completedFuture(sightings()));
    host.serveInParts(LiveApi.POLL, this::poll);
    session.subscribe(_ -> reconcile());
    feed.subscribe(_ -> reconcile());
  }

  private CompletableFuture<LiveApi.LiveReply> poll(
      LiveApi.LivePoll poll, Consumer<LiveApi.LiveReply> parts) {
    StreamTask task = tasks.get(poll.task());
    return task != null
        ? task.poll(poll, parts)
        : CompletableFuture.failedFuture(new VarveException(ErrorCode.NOT_FOUND, "No such task"));
  }

  private WriterApi.Sightings sightings() {
    List<WriterApi.TaskSighting> all = new ArrayList<>();
    for (Reader each : readers.values()) {
      Sighting latest = each.source().sighting();
      if (latest != null) {
        all.add(latest.told(each.tableId(), each.task(), host.nanos()));
      }
    }
    return new WriterApi.Sightings(all);
  }

  private void reconcile() {
    TableView table = Objects.requireNonNullElse(feed.current(), Timeline.EMPTY).table(Table.NAME);
    if (table == null) {
      return;
    }
    Set<Long> ours = new HashSet<>();
    for (Task task : table.tasks()) {
      if (session.id() != Session.NONE && task.session() == session.id()) {
        ours.add(task.id());
        tasks.computeIfAbsent(task.id(), _ -> start(table, task)).update(table);
      }
    }
    tasks.forEach((id, task) -> {
      if (!ours.contains(id)) {
        task.stop();
      }
    });
    tasks.keySet().retainAll(ours);
    readers.keySet().retainAll(ours);
  }

  private StreamTask start(TableView table, Task task) {
    World world = host.world;
    boolean cramped = cluster.shape.cramped();
    long memory = cramped ? world.between(1_000, 8_000) : ROOMY_BYTES;
    boolean backlogs = Backlogs.areIn(world);
    RecordSource source =
        cluster.broker.consumer(
            host, backlogs ? world.between(4, 12) : cramped ? world.between(8, 20) : 1_000);
    readers.put(task.id(), new Reader(table.id(), task, source));
    StreamTask started =
        new StreamTask(
            host,
            env,
            new TaskLimits(
                LivePace.USUAL.hold(),
                cluster.commitPeriod,
                Duration.ofMillis(125),
                () -> memory,
                1,
                backlogs ? world.between(0, 16) : Long.MAX_VALUE),
            source,
            table,
            task);
    host.await(started.ended(), _ -> {}, failure -> world.brokeDown("task " + task.id(), failure));
    if (task.inherits()) {
      world.count("tasks that inherit live rows");
    }
    started.start();
    return started;
  }
}
