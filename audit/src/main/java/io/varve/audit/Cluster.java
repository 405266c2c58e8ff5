package io.varve.audit;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A local cluster, driven through bin/varve, cluster.json and signals. */
final class Cluster {
  final List<Node> nodes = new CopyOnWriteArrayList<>();
  final @Nullable Storage storage;
  final String token;
  private final Path dir;

  /** Handles know their process's start time, so a signal can't reach a reused pid. */
  private final Map<String, ProcessHandle> processes = new ConcurrentHashMap<>();

  /** Without a storage server, objects are kept in a directory. The token may be empty. */
  Cluster(Path dir, @Nullable Storage storage, String token) {
    this.token = token;
    this.storage = storage;
    this.dir = dir;
  }

  Tasks.Exit varve(String arguments) {
    List<String> command =
        new ArrayList<>(List.of(System.getProperty("varve.home") + "/bin/varve"));
    command.addAll(List.of(arguments.split(" ", -1)));
    command.addAll(List.of("--dir", dir.toString()));
    ProcessBuilder process = new ProcessBuilder(command);
    if (storage != null) {
      Storage.admit(process.environment());
    }
    return Tasks.attempt(process);
  }

  /** Starts the cluster, or adds nodes to it. */
  void up(String options) {
    Predicate<String> isNew = name -> nodes.stream().noneMatch(node -> node.name.equals(name));
    launch("up --detach " + options, isNew);
    listed()
        .valueStream()
        .map(node -> new Node(node, token))
        .filter(node -> isNew.test(node.name))
        .forEach(nodes::add);
  }

  void start(Node node) {
    launch("start " + node.name, node.name::equals);
  }

  private void launch(String arguments, Predicate<String> started) {
    Tasks.Exit exit = varve(arguments);
    for (JsonNode node : listed()) {
      String name = node.path("name").asString();
      if (started.test(name)) {
        ProcessHandle.of(node.path("pid").asLong(-1))
            .ifPresent(process -> processes.put(name, process));
      }
    }
    if (exit.code() != 0) {
      throw new IllegalStateException("varve " + arguments + " failed: " + exit.output());
    }
  }

  private JsonNode listed() {
    return Node.JSON.readTree(dir.resolve("cluster.json")).path("nodes");
  }

  ProcessHandle process(Node node) {
    return Objects.requireNonNull(processes.get(node.name));
  }

  void kill(Node node) {
    process(node).destroyForcibly();
    Tasks.await(() -> !runs(node));
    node.deaths.incrementAndGet();
  }

  /** A process that nobody has reaped yet counts as alive, but no longer has a command. */
  boolean runs(Node node) {
    return process(node).isAlive() && process(node).info().command().isPresent();
  }

  void signal(Node node, String signal) {
    if (process(node).isAlive()) {
      Tasks.run("kill", "-" + signal, String.valueOf(process(node).pid()));
    }
  }

  void killAll() {
    processes.values().forEach(ProcessHandle::destroyForcibly);
  }

  List<Node> withRole(String role) {
    return nodes.stream().filter(node -> node.role.equals(role)).toList();
  }

  /** Any node of a role. One that is out is picked too, but 20 times less often. */
  Node any(String role) {
    List<Node> all = withRole(role);
    while (true) {
      Node node = all.get(ThreadLocalRandom.current().nextInt(all.size()));
      if (!node.out || ThreadLocalRandom.current().nextInt(20) == 0) {
        return node;
      }
    }
  }

  Node router() {
    return any("router");
  }
}
