package io.varve.meta;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.cluster.link.VirtualClient;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.MetaStatus;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.Role;
import io.varve.rpc.Codec;
import io.varve.rpc.Method;
import io.varve.schema.Column;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.timeline.Node;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.Task;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Nodes' real sessions and feed followers around a {@link FakeLeader}, with all traffic counted.
 */
final class Crowd {
  private static final String TABLE = "events";
  private static final long WINDOW_MILLIS = 12_000;

  /** Told to an evicted node as its lease, so that it stays away. */
  private static final long SILENT_MILLIS = 3_600_000;

  private static final int WRITERS_PERCENT = 80;

  /**
   * What happened in one window. Steps are the tasks that the leader's and all nodes' loops ran.
   */
  record Cost(long calls, long bytes, long steps, long entries, long tasksMoved) {}

  private final FakeLeader leader = new FakeLeader();
  private final Leases leases = new Leases(Duration.ofSeconds(2), Duration.ofSeconds(4));
  private final List<VirtualClient> clients = new ArrayList<>();
  private long silentSession;
  private long calls;
  private long bytes;

  /** Gives each writer one stream task. */
  Crowd(int nodes) {
    new Timekeeper(
            leader,
            leader.feed,
            leader.proposer,
            leases,
            new CutKeeper(leader.loop, new SilentRpc(), leader.proposer::submit),
            () -> 0,
            leader.loop)
        .start();
    int writers = nodes * WRITERS_PERCENT / 100;
    for (int i = 0; i < nodes; i++) {
      add(i < writers ? Role.WRITER : Role.STORE);
    }
    leader.loop.run(1000);
    TimeSpec time = new TimeSpec("ts", TimeSpec.Format.MILLIS);
    var schema =
        new TableSchema(time, List.of(Column.TIME), Granularity.HOUR, List.of(), List.of(), null);
    leader.run(new Command.PutTable(1, TABLE, schema));
    Map<String, String> kafka = Map.of("bootstrap.servers", "unused");
    var spec = new StreamSpec("topic", kafka, "json", writers, StreamSpec.StartAt.EARLIEST);
    leader.run(new Command.PutStream(2, TABLE, "stream", spec));
    var ranges = Collections.nCopies(writers, new Command.OffsetRange(0, 0));
    submit(new Command.StartTask(tasks().getFirst().id(), "topic-id", ranges));
    leader.loop.run(1000);
  }

  void add(Role role) {
    Map<String, String> meta = Map.of("meta", "meta:1");
    var node =
        new NodeConfig(
            "node-" + clients.size(), role, "host", 1, Path.of(""), "", meta, Map.of(), null);
    clients.add(VirtualClient.start(node, leader.proposer::submit, this::call, leader.loop));
  }

  void allocate() {
    submit(new Command.Allocate(tasks().getLast().id(), 1, List.of(0L)));
  }

  void silenceAWriter() {
    silentSession = tasks().getFirst().session();
  }

  Timeline timeline() {
    return leader.feed.image().timeline();
  }

  List<Timeline> feeds() {
    return clients.stream().map(client -> Objects.requireNonNull(client.feed().current())).toList();
  }

  Cost costOf(Consumer<Crowd> event) {
    calls = 0;
    bytes = 0;
    long steps = leader.loop.steps();
    long entries = leader.entries;
    long lastTask = tasks().getLast().id();
    event.accept(this);
    leader.loop.run(WINDOW_MILLIS);
    long moved = tasks().stream().filter(task -> task.id() > lastTask).count();
    return new Cost(calls, bytes, leader.loop.steps() - steps, leader.entries - entries, moved);
  }

  private List<Task> tasks() {
    return timeline().requireTable(TABLE).tasks();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The timeline shows what came of it.
  private void submit(Command command) {
    leader.proposer.submit(command);
  }

  @SuppressWarnings("unchecked") // Each method gets its own kind of reply.
  private <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    calls++;
    return answer(overTheWire(method.request(), request))
        .thenApply(reply -> overTheWire(method.reply(), (R) reply));
  }

  private CompletableFuture<?> answer(Object request) {
    return switch (request) {
      case MetaApi.Poll poll -> leader.feed.poll(poll);
      case MetaApi.Heartbeat(long session, String _) -> {
        if (session != silentSession) {
          leases.heard(session, leader.loop.nanos());
        }
        Node node = timeline().node(session);
        yield CompletableFuture.completedFuture(
            node == null ? SILENT_MILLIS : leases.leaseOf(node).toMillis());
      }
      default ->
          CompletableFuture.completedFuture(
              new MetaStatus.Replica(
                  "meta", true, 0, 1, 0, null, List.of(), Map.of(), null, null, 0, 0));
    };
  }

  private <T> T overTheWire(Codec<T> codec, T message) {
    ByteBuf wire = Unpooled.buffer();
    codec.write(message, wire);
    bytes += wire.readableBytes();
    return codec.read(wire);
  }
}
