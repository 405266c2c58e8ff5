package io.varve.bench.meta;

import io.varve.base.Mappers;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.cli.launch.ClusterFile;
import io.varve.cli.launch.ClusterFile.Member;
import io.varve.cli.launch.Launcher;
import io.varve.cluster.link.MetaAdmin;
import io.varve.cluster.metadata.MetaStatus;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.Role;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStores;
import io.varve.rpc.NettyRpc;
import io.varve.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Metadata replicas as processes, with clients that live in this one. */
final class MetaCluster implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(90);

  private static final String HOST = "127.0.0.1";
  private static final int PORTS_A_NODE = 4;

  private final Path dir;
  private final Launcher processes;
  private final NodeConfig shared;
  private final ObjectStore objects;
  private final Transport transport = new Transport(1);
  private final MetaAdmin admin;
  private final List<MetaUser> users = new ArrayList<>();

  /** Lays the cluster out in a folder, and starts nothing. */
  MetaCluster(Path folder, int replicas, Map<String, String> settings) throws IOException {
    dir = Files.createDirectories(folder.resolve("logs")).resolveSibling("").toRealPath();
    int port = Processes.freePorts(replicas * PORTS_A_NODE);
    List<Member> members =
        IntStream.range(0, replicas)
            .mapToObj(i -> member("meta-" + (i + 1), port + i * PORTS_A_NODE))
            .toList();
    String location = dir.resolve("objects").toString();
    var file =
        new ClusterFile(
            dir.toString(), location, HOST, port, null, null, settings, null, false, members);
    write(file);
    processes = Launcher.attached(dir);
    shared = file.configOf(members.getFirst()).toConfig();
    objects = ObjectStores.open(location);
    admin = new MetaAdmin(shared, objects, new NettyRpc(transport, null));
  }

  private Member member(String name, int port) {
    return member(name, Role.META, port);
  }

  private Member member(String name, Role role, int port) {
    String http = "http://" + HOST + ":" + port;
    return new Member(name, role, 0, http, dir.resolve(name).toString(), null);
  }

  private void write(List<Member> members) {
    ClusterFile old = processes.file();
    write(
        new ClusterFile(
            old.dir(),
            old.objects(),
            HOST,
            old.port(),
            null,
            old.profile(),
            old.settings(),
            null,
            false,
            members));
  }

  private void write(ClusterFile file) {
    try {
      Files.write(dir.resolve("cluster.json"), Mappers.JSON.writeValueAsBytes(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Path dir() {
    return dir;
  }

  String profile() {
    return processes.profile().label();
  }

  ObjectStore objects() {
    return objects;
  }

  MetaAdmin admin() {
    return admin;
  }

  List<String> names() {
    return List.copyOf(shared.meta().keySet());
  }

  Path diskOf(String name) {
    return dir.resolve(name);
  }

  long pidOf(String name) {
    return processes.process(name).orElseThrow().pid();
  }

  void start(List<String> names) {
    names.parallelStream().forEach(processes::start);
  }

  void start(String... names) {
    start(List.of(names));
  }

  void kill(List<String> names) {
    List<ProcessHandle> running =
        names.stream().flatMap(n -> processes.process(n).stream()).toList();
    running.forEach(ProcessHandle::destroyForcibly);
    running.forEach(process -> process.onExit().join());
  }

  void kill(String... names) {
    kill(List.of(names));
  }

  void pause(String name) {
    Processes.signal(pidOf(name), "STOP");
  }

  void resume(String name) {
    Processes.signal(pidOf(name), "CONT");
  }

  /** Gives a stopped replica a free port, which it alone knows of, and returns its address. */
  String relocate(String name) {
    int port = Processes.freePorts(PORTS_A_NODE);
    write(
        processes.file().nodes().stream()
            .map(n -> n.name().equals(name) ? member(name, port) : n)
            .toList());
    return HOST + ":" + port;
  }

  String awaitLeader() {
    AtomicReference<MetaStatus> status = new AtomicReference<>(admin.status());
    Processes.await("a leader", PATIENCE, () -> status.updateAndGet(_ -> admin.status()).quorum());
    return Objects.requireNonNull(Objects.requireNonNull(status.get()).leader());
  }

  List<String> othersThan(String name) {
    return names().stream().filter(other -> !other.equals(name)).toList();
  }

  /**
   * Starts a real router, gives its name once it serves a table from a current timeline, and kills
   * it.
   */
  void startRouterUntilItServes(String table, Consumer<String> serving) {
    Member router = member("restarted", Role.ROUTER, Processes.freePorts(PORTS_A_NODE));
    write(Stream.concat(processes.file().nodes().stream(), Stream.of(router)).toList());
    VarveClient client = new VarveClient(URI.create(router.http()));
    try {
      processes.start(router.name());
      Processes.await(
          "a router to serve",
          PATIENCE,
          () -> {
            VarveClient.Reply reply = client.send("GET", "/v1/tables/" + table, "");
            return reply.ok() && !reply.stale() && client.send("GET", "/health", "").ok();
          });
      serving.accept(router.name());
    } finally {
      kill(router.name());
      write(
          processes.file().nodes().stream()
              .filter(node -> !node.name().equals(router.name()))
              .toList());
    }
  }

  /** The last line of a class histogram is "Total OBJECTS BYTES", taken after a full collection. */
  long liveHeapBytes(String name) {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    try {
      Process process = new ProcessBuilder(jcmd, "" + pidOf(name), "GC.class_histogram").start();
      String text =
          new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
      return Long.parseLong(text.substring(text.lastIndexOf(' ') + 1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void awaitCommit(String name, long commit) {
    Processes.await(
        name + " to reach commit " + commit,
        PATIENCE,
        () ->
            admin.status().replicas().stream()
                .anyMatch(replica -> replica.name().equals(name) && replica.commit() >= commit));
  }

  /** Starts a node of a role that does nothing but use metadata. */
  MetaUser connect(Role role) {
    String name = role.label() + "-" + (users.size() + 1);
    int port = Processes.freePorts(PORTS_A_NODE);
    Map<String, String> settings = Map.of("io.threads", "1");
    users.add(
        new MetaUser(
            new NodeConfig(
                name,
                role,
                HOST,
                port,
                dir.resolve(name),
                shared.objects(),
                shared.meta(),
                settings,
                null)));
    return users.getLast();
  }

  @Override
  public void close() {
    users.forEach(MetaUser::vanish);
    kill(names());
    admin.close();
    transport.close();
  }
}
