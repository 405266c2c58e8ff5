package io.varve.bench.rig;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.varve.base.Mappers;
import io.varve.bench.ports.PortRange;
import io.varve.cli.launch.Profile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A cluster of real processes on this machine, driven through {@code bin/varve} as a user would.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration COMMAND_LIMIT = Duration.ofMinutes(10);
  private static final Duration EXIT_LIMIT = Duration.ofSeconds(60);
  static final int PORTS_PER_NODE = 4;

  /** How many nodes of each role. */
  public record Shape(
      int meta, int writers, int stores, int routers, int workers, Map<String, String> settings) {
    public static final Shape DEFAULT = new Shape(3, 2, 2, 1, 1);

    /** For light work, which gains nothing from a warm-up. */
    public Shape(int meta, int writers, int stores, int routers, int workers) {
      this(meta, writers, stores, routers, workers, Map.of("warmUpMillis", "0"));
    }

    /** How many consecutive ports the cluster may take. */
    public int ports() {
      return PORTS_PER_NODE * (meta + writers + stores + routers + workers);
    }
  }

  /** One entry of {@code cluster.json}. */
  public record Node(String name, String role, long pid, URI http, Path dataDir) {}

  private final Path dir;
  private final Set<Long> paused = ConcurrentHashMap.newKeySet();

  private final @Nullable Switchboard switchboard;
  private final @Nullable S3Server s3;
  private final Consumer<Map<String, String>> environment;

  private volatile Path ownRelease = launcher();

  private LocalCluster(Path dir, @Nullable Switchboard switchboard, @Nullable S3Server s3) {
    this(dir, switchboard, s3, s3 == null ? _ -> {} : s3::admit);
  }

  private LocalCluster(
      Path dir,
      @Nullable Switchboard switchboard,
      @Nullable S3Server s3,
      Consumer<Map<String, String>> environment) {
    this.environment = environment;
    this.s3 = s3;
    this.dir = dir.toAbsolutePath();
    this.switchboard = switchboard;
  }

  /** Starts a cluster on free ports. */
  public static LocalCluster up(Path dir, Shape shape) {
    return up(dir, Processes.freePorts(shape.ports()), shape);
  }

  /** Starts a cluster whose first router listens on {@code port}. */
  public static LocalCluster up(Path dir, int port, Shape shape) {
    return up(dir, port, shape, null);
  }

  /** The same on an S3 server, if one is given, and not on a directory. */
  public static LocalCluster up(Path dir, int port, Shape shape, @Nullable S3Server s3) {
    return up(new LocalCluster(dir, null, s3), port, shape, List.of());
  }

  /**
   * Starts a cluster with more options for {@code up}, and changes to every command's environment.
   */
  public static LocalCluster up(
      Path dir,
      int port,
      Shape shape,
      List<String> options,
      Consumer<Map<String, String>> environment) {
    return up(new LocalCluster(dir, null, null, environment), port, shape, options);
  }

  /** Starts a cluster with the profile that suits the machine, even if tests have set another. */
  public static LocalCluster upAsUsersWould(Path dir, int port, Shape shape) {
    return up(dir, port, shape, List.of(), environment -> environment.remove(Profile.VARIABLE));
  }

  /** Starts a cluster whose nodes reach each other only through the switchboard. */
  public static LocalCluster up(Path dir, Switchboard switchboard) {
    return up(dir, switchboard, null);
  }

  /** The same on an S3 server, if one is given. */
  public static LocalCluster up(Path dir, Switchboard switchboard, @Nullable S3Server s3) {
    return up(
        new LocalCluster(dir, switchboard, s3), switchboard.port(), switchboard.shape(), List.of());
  }

  private static LocalCluster up(
      LocalCluster cluster, int port, Shape shape, List<String> options) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "up",
                "--detach",
                "--host=" + (cluster.switchboard == null ? "127.0.0.1" : Switchboard.HOST),
                "--port=" + port,
                "--meta=" + shape.meta(),
                "--writers=" + shape.writers(),
                "--stores=" + shape.stores(),
                "--routers=" + shape.routers(),
                "--workers=" + shape.workers()));
    command.addAll(options);
    shape.settings().forEach((key, value) -> command.add("--set=" + key + "=" + value));
    if (cluster.s3 != null) {
      command.add("--objects=" + cluster.s3.location());
    }
    try {
      cluster.varve(command.toArray(String[]::new));
      return cluster;
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** A handle on the cluster in {@code dir}, which may or may not be running. */
  public static LocalCluster at(Path dir) {
    return at(dir, _ -> {});
  }

  /** The same, with changes to every command's environment. */
  public static LocalCluster at(Path dir, Consumer<Map<String, String>> environment) {
    return new LocalCluster(dir, null, null, environment);
  }

  public Path dir() {
    return dir;
  }

  /** The launcher's profile that the nodes run with. */
  public String profile() {
    return manifest().path("profile").asString("none");
  }

  /** The folder that stands for object storage. */
  public Path objects() {
    return s3 == null ? Path.of(manifest().path("objects").asString()) : s3.folder();
  }

  /** The nodes as they are listed now, with their latest process ids. */
  public List<Node> nodes() {
    return manifest().path("nodes").valueStream().map(this::toNode).toList();
  }

  public List<Node> nodes(String role) {
    return nodes().stream().filter(node -> node.role().equals(role)).toList();
  }

  public Node node(String name) {
    return nodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no node is named " + name));
  }

  /** The names of the nodes in a node's zone, with its own. */
  public List<String> zoneOf(String name) {
    return manifest()
        .path("nodes")
        .valueStream()
        .collect(
            groupingBy(
                node -> node.path("zone").asString(""),
                mapping(node -> node.path("name").asString(), toList())))
        .values()
        .stream()
        .filter(zone -> zone.contains(name))
        .findFirst()
        .orElseThrow();
  }

  /** A client of the first router. */
  public VarveClient client() {
    return new VarveClient(nodes("router").getFirst().http());
  }

  /** Ends a node with {@code kill -9}, and returns once its ports are free again. */
  public void kill(String name) {
    Node node = node(name);
    expectExit(name);
    ProcessHandle.of(node.pid()).ifPresent(ProcessHandle::destroyForcibly);
    paused.remove(node.pid());
    Processes.await(
        name + " to end",
        EXIT_LIMIT,
        () -> PortRange.isFree(node.http().getHost(), node.http().getPort()));
  }

  /** Ends a node with SIGTERM, and returns once it has handed over its work and gone. */
  public void stop(String name) {
    Node node = node(name);
    expectExit(name);
    ProcessHandle.of(node.pid()).ifPresent(ProcessHandle::destroy);
    Processes.await(
        name + " to drain",
        EXIT_LIMIT,
        () -> ProcessHandle.of(node.pid()).filter(this::isOurs).isEmpty());
  }

  /** Lets a node's present process end without failing a test's waits. */
  public void expectExit(String name) {
    Deaths.expect(node(name).pid());
  }

  /** Has a test's waits fail if a node that runs now dies. Starting nodes from here does this. */
  public void watch() {
    for (Node node : nodes()) {
      Deaths.watch(
          node.pid(),
          node.name(),
          logOf(node.name()),
          () -> ProcessHandle.of(node.pid()).filter(this::isOurs).isPresent());
    }
  }

  /** Has later commands use another release's {@code bin/varve}. */
  public void switchTo(Path release) {
    ownRelease = release;
  }

  public boolean isRunning(String name) {
    return ProcessHandle.of(node(name).pid()).filter(this::isOurs).isPresent();
  }

  public Path logOf(String name) {
    return dir.resolve("logs/" + name + ".log");
  }

  /** Freezes a node, leaving its connections open. */
  public void pause(String name) {
    long pid = node(name).pid();
    paused.add(pid);
    Processes.signal(pid, "STOP");
  }

  public void resume(String name) {
    long pid = node(name).pid();
    Processes.signal(pid, "CONT");
    paused.remove(pid);
  }

  /** Starts a stopped node again, on whatever its data folder holds. */
  public void start(String name) {
    varve("start", name);
  }

  /** Starts every stopped node again, as {@code up} does on an existing folder. */
  public void resumeAll() {
    varve("up", "--detach");
  }

  /** Stops every node. The folder stays. */
  @Override
  public void close() {
    paused.forEach(pid -> Processes.signal(pid, "CONT"));
    paused.clear();
    if (!Files.exists(dir.resolve("cluster.json"))) {
      return;
    }
    // Should the command fail, as it does in a checkout that no longer builds, nothing is left.
    List<ProcessHandle> running =
        nodes().stream()
            .flatMap(node -> ProcessHandle.of(node.pid()).filter(this::isOurs).stream())
            .toList();
    try {
      varve("down");
    } finally {
      running.forEach(ProcessHandle::destroyForcibly);
    }
  }

  /** Runs {@code bin/varve} with these arguments and this cluster's {@code --dir}. */
  public void varve(String... arguments) {
    if (arguments[0].equals("down")) {
      nodes().forEach(node -> Deaths.expect(node.pid()));
    }
    varveOf(ownRelease, arguments);
    if (arguments[0].equals("up") || arguments[0].equals("start")) {
      watch();
    }
  }

  /** The same with any release's {@code bin/varve}. A node that this starts is not watched. */
  public void varveOf(Path release, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(release.toString());
    command.addAll(List.of(arguments));
    command.add("--dir=" + dir);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    environment.accept(builder.environment());
    if (switchboard != null) {
      builder
          .environment()
          .merge("VARVE_JAVA_OPTS", switchboard.javaOption(), (a, b) -> a + " " + b);
    }
    Processes.run(builder, dir.resolveSibling(dir.getFileName() + ".log"), COMMAND_LIMIT);
  }

  /** A node that died long ago may have left its id to another process. */
  private boolean isOurs(ProcessHandle process) {
    return process.info().commandLine().orElse("").contains(dir.toString());
  }

  private JsonNode manifest() {
    return Mappers.JSON.readTree(dir.resolve("cluster.json"));
  }

  private Node toNode(JsonNode json) {
    String name = json.path("name").asString();
    return new Node(
        name,
        json.path("role").asString(),
        json.path("pid").asLong(0),
        switchboard == null ? URI.create(json.path("http").asString()) : switchboard.http(name),
        Path.of(json.path("dataDir").asString()));
  }

  /** The {@code bin/varve} in {@code varve.home}, or else the one above these classes. */
  public static Path launcher() {
    String home = System.getProperty("varve.home");
    if (home != null) {
      return Path.of(home, "bin/varve").toAbsolutePath();
    }
    URI code =
        URI.create(LocalCluster.class.getProtectionDomain().getCodeSource().getLocation() + "");
    for (Path at = Path.of(code); at != null; at = at.getParent()) {
      if (Files.isExecutable(at.resolve("bin/varve"))) {
        return at.resolve("bin/varve");
      }
    }
    throw new IllegalStateException("found no bin/varve above " + code);
  }
}
