package io.varve.bench.meta;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.cli.launch.ClusterFile;
import io.varve.cli.launch.ClusterFolder;
import io.varve.cluster.link.MetaAdmin;
import io.varve.cluster.link.MetaClient;
import io.varve.cluster.metadata.Session;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.NodeServer;
import io.varve.cluster.node.Role;
import io.varve.cluster.node.RoleNode;
import io.varve.cluster.node.Secrets;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A node that only talks to metadata. Its segments have summaries, but no files. */
public final class MetaUser {
  static final String TABLE = "events";
  static final long HOUR = Granularity.HOUR.millis();
  static final long ROWS_A_SEGMENT = 1000;

  /** As wide as the standard workload's table, since a summary grows with the columns. */
  static final TableSchema SCHEMA =
      new TableSchema(
          new TimeSpec("ts", TimeSpec.Format.MILLIS),
          Stream.concat(
                  Stream.of(Column.TIME),
                  IntStream.range(0, 10).mapToObj(i -> new Column("c" + i, ColumnType.LONG)))
              .toList(),
          Granularity.HOUR,
          List.of("c0"),
          List.of(),
          null);

  private final CompletableFuture<MetaClient> client = new CompletableFuture<>();
  private final CompletableFuture<NodeContext> context = new CompletableFuture<>();
  private final NodeServer server;
  private boolean gone;

  MetaUser(NodeConfig config) {
    server =
        NodeServer.start(
            config,
            Secrets.NONE,
            node -> {
              context.complete(node);
              client.complete(MetaClient.connect(node));
              return new RoleNode() {
                @Override
                public boolean ready() {
                  return true;
                }

                @Override
                public void close() {}
              };
            });
  }

  /** Joins a cluster as a router that nobody asks. It reads object storage as a folder. */
  public static MetaUser of(LocalCluster cluster) {
    ClusterFile file = new ClusterFolder(cluster.dir()).read();
    Map<String, String> replicas = file.configOf(file.nodes().getFirst()).toConfig().meta();
    return new MetaUser(
        new NodeConfig(
            "bench",
            Role.ROUTER,
            file.host(),
            Processes.freePorts(2),
            cluster.dir().resolve("bench"),
            cluster.objects().toString(),
            replicas,
            Map.of("io.threads", "1"),
            null));
  }

  /** Takes a backup, and reads its timeline. Unlike the feed's, that has the segments' totals. */
  public Timeline backUp() {
    NodeContext node = context.join();
    try (var admin = new MetaAdmin(node.config(), node.objects(), node.rpc())) {
      return StoredImages.backups(node.objects()).read(admin.backUp()).timeline();
    }
  }

  public static long request() {
    return ThreadLocalRandom.current().nextLong();
  }

  public MetaClient meta() {
    return client.join();
  }

  public long awaitSession() {
    Session session = meta().session();
    Processes.await("a session", MetaCluster.PATIENCE, () -> session.id() != Session.NONE);
    return session.id();
  }

  /** Returns only if the node is told not to run, and says why. */
  String awaitRefusal() {
    return server.awaitRefusal();
  }

  public Timeline awaitCommit(long commit) {
    return meta().feed().await(commit, MetaCluster.PATIENCE).join();
  }

  Timeline current() {
    return Objects.requireNonNull(meta().feed().current());
  }

  /** Submits a command, and returns the commit at which it took effect. */
  public long run(Command command) {
    return meta().submit(command, Outcome.Done.class).join().commit();
  }

  TableView createTable() {
    awaitSession();
    return awaitCommit(run(new Command.PutTable(request(), TABLE, SCHEMA))).requireTable(TABLE);
  }

  /** A segment in an object of its own. */
  StoredSegment segment(long hour) {
    int width = SCHEMA.columns().size();
    long start = hour * HOUR;
    return new StoredSegment(
        new FileRef(meta().session().nextObjectKey(), 0, 24 * ROWS_A_SEGMENT),
        new SegmentSummary(
            ROWS_A_SEGMENT,
            start,
            start + HOUR - 1,
            SCHEMA.keyColumn(),
            Slots.ALL,
            SegmentSummary.layoutOf(SCHEMA),
            LongStream.generate(() -> ROWS_A_SEGMENT).limit(width).toArray(),
            ThreadLocalRandom.current().longs(width, 0, 1L << 40).toArray()));
  }

  /** Stops without a word to metadata, as a killed process would. */
  public void vanish() {
    if (!gone) {
      gone = true;
      server.close();
      meta().close();
    }
  }
}
