package io.varve.router.freshness;

import io.varve.base.Loop;
import io.varve.cluster.api.Timeouts;
import io.varve.cluster.api.WriterApi;
import io.varve.cluster.api.WriterApi.TaskSighting;
import io.varve.cluster.api.WriterApi.TopicEnds;
import io.varve.cluster.metadata.MetaApi.StreamName;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.rpc.Empty;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gathers sightings from writers. Any thread may read them, and all else is for the loop. */
final class Lookout {
  private static final Duration ASK_EVERY = Timeouts.PAUSE;
  private static final int SIGHTINGS_SINCE = 6;

  /** What a router knows of one table's streams. */
  static final class Watch {
    /** What partitions' leaders have told the table's tasks. */
    final TableSightings heard = new TableSightings();

    /** What all in-sync replicas have told, which holds even if a leader is deposed. */
    final TableSightings certain = new TableSightings();

    /** When the router first met one of the streams in its present state. */
    volatile long metAtNanos = Watermark.NEVER;

    volatile long askedReplicasAtNanos = Watermark.NEVER;

    private final Set<String> askingReplicas = new HashSet<>();
  }

  private final Loop loop;
  private final Rpc rpc;
  private final Supplier<@Nullable Served> served;
  private final Map<Long, Watch> watches = new ConcurrentHashMap<>();
  private final Set<Long> asking = new HashSet<>();
  private Timeline latest = Timeline.EMPTY;

  Lookout(Loop loop, Rpc rpc, TimelineFeed feed, Supplier<@Nullable Served> served) {
    this.loop = loop;
    this.rpc = rpc;
    this.served = served;
    feed.subscribe(timeline -> loop.execute(() -> follow(timeline)));
    loop.schedule(ASK_EVERY, this::tick);
  }

  Watch of(TableView table) {
    Watch watch = watches.get(table.id());
    return watch == null ? new Watch() : watch;
  }

  @SuppressWarnings("ReferenceEquality") // What a commit did not change is the same object.
  private void follow(Timeline next) {
    latest
        .tableIndex()
        .compareWith(
            next.tableIndex(),
            (before, after) -> {
              if (after != null && (before == null || before.streams() != after.streams())) {
                meetNewStreams(before, after);
              }
            });
    boolean first = latest.nodes().isEmpty();
    latest = next;
    if (first) {
      askWriters();
    }
  }

  private void meetNewStreams(@Nullable TableView before, TableView table) {
    for (StreamView stream : table.streams()) {
      StreamView known =
          before == null || before.id() != table.id() ? null : before.stream(stream.name());
      if (known == null || known.state() != stream.state()) {
        watches.computeIfAbsent(table.id(), _ -> new Watch()).metAtNanos = loop.nanos();
      }
    }
  }

  private void tick() {
    loop.schedule(ASK_EVERY, this::tick);
    askWriters();
    Served now = served.get();
    Map<Long, Set<String>> wanted = new HashMap<>();
    for (Timeline timeline : List.of(latest, now == null ? latest : now.timeline())) {
      for (TableView table : timeline.tables()) {
        for (StreamView stream : table.streams()) {
          wanted
              .computeIfAbsent(table.id(), _ -> new HashSet<>())
              .add(Objects.requireNonNullElse(stream.topicId(), ""));
        }
      }
    }
    watches.keySet().retainAll(wanted.keySet());
    wanted.forEach((table, topics) -> {
      Watch watch = watches.computeIfAbsent(table, _ -> new Watch());
      watch.heard.thin(topics, loop.nanos());
      watch.certain.thin(topics, loop.nanos());
    });
  }

  private void askWriters() {
    askWritersOf(latest.tables());
  }

  /** Each has one question at a time. */
  void askWritersOf(List<TableView> tables) {
    Set<Long> sessions = new TreeSet<>();
    tables.forEach(table -> table.tasks().forEach(task -> sessions.add(task.session())));
    for (long session : sessions) {
      Node writer = latest.node(session);
      if (writer != null && writer.protocol() >= SIGHTINGS_SINCE && asking.add(session)) {
        long askedAt = loop.nanos();
        loop.await(
            rpc.call(writer.rpc(), WriterApi.SIGHTINGS, Empty.INSTANCE, Timeouts.STALE_AFTER),
            reply -> {
              asking.remove(session);
              reply.tasks().forEach(each -> note(each, askedAt));
            },
            _ -> asking.remove(session));
      }
    }
  }

  /** The reply may have waited for any time, so the age counts from the question. */
  private void note(TaskSighting seen, long askedAtNanos) {
    Watch watch = watches.get(seen.tableId());
    if (watch != null) {
      long at = askedAtNanos - Drift.mostNanosIn(seen.ageNanos());
      watch.heard.add(
          seen.topicId(), new Sighting(at, seen.task(), seen.partitions(), seen.ends()));
    }
  }

  /** Has a writer of each stream ask its topic's in-sync replicas, unless one is doing so. */
  void askReplicasOf(TableView table) {
    Watch watch = of(table);
    long askedAt = loop.nanos();
    watch.askedReplicasAtNanos = askedAt;
    for (Task task : table.tasks()) {
      Node writer = latest.node(task.session());
      if (writer != null && watch.askingReplicas.add(task.stream())) {
        var stream = new StreamName(table.name(), task.stream());
        loop.await(
            rpc.call(writer.rpc(), WriterApi.ENDS, stream, Timeouts.PATIENCE),
            ends -> {
              watch.askingReplicas.remove(task.stream());
              watch.certain.add(ends.topicId(), sightingOf(ends, askedAt));
            },
            _ -> watch.askingReplicas.remove(task.stream()));
      }
    }
  }

  /** The partitions that it leaves out are empty. */
  private static Sighting sightingOf(TopicEnds ends, long atNanos) {
    int partitions = ends.offsets().keySet().stream().mapToInt(each -> each + 1).max().orElse(0);
    Map<Integer, Long> all = new HashMap<>(ends.offsets());
    IntStream.range(0, Math.max(1, partitions)).forEach(each -> all.putIfAbsent(each, 0L));
    return new Sighting(atNanos, 0, all.size(), all);
  }
}
