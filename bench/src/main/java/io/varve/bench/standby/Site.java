package io.varve.bench.standby;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.SeaweedServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A region: an S3 server with a key of its own, and perhaps a cluster on it. */
final class Site implements AutoCloseable {
  private final Path dir;
  private final Path credentials;
  private final String location;
  private final SeaweedServer storage;
  private @Nullable LocalCluster cluster;

  Site(Path parent, String name, int port) {
    dir = parent.resolve(name);
    credentials = parent.resolve("credentials");
    location = "s3://varve/c?endpoint=http://127.0.0.1:%d&profile=%s".formatted(port, name);
    String secret = UUID.randomUUID().toString();
    try {
      Files.writeString(
          credentials,
          "[%1$s]\naws_access_key_id=%1$s\naws_secret_access_key=%2$s\n".formatted(name, secret),
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    storage = new SeaweedServer(dir.resolve("objects"), port, name, secret);
  }

  String location() {
    return location;
  }

  Path clusterDir() {
    return dir.resolve("cluster");
  }

  Path log(String name) {
    return dir.resolve(name + ".log");
  }

  /** {@code bin/varve}, with the keys of all sites. */
  ProcessBuilder varve(String... arguments) {
    List<String> command = new ArrayList<>(List.of(LocalCluster.launcher().toString()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    admit(builder.environment());
    return builder;
  }

  LocalCluster start(int port, LocalCluster.Shape shape) {
    cluster =
        LocalCluster.up(clusterDir(), port, shape, List.of("--objects=" + location), this::admit);
    return cluster;
  }

  /** Kills the storage and every node at once. */
  void kill() {
    LocalCluster running = cluster;
    cluster = null;
    Thread storageDies = Thread.ofPlatform().start(storage::close);
    if (running != null) {
      running.nodes().stream()
          .map(node -> Thread.ofPlatform().start(() -> running.kill(node.name())))
          .toList()
          .forEach(Site::await);
    }
    await(storageDies);
  }

  private static void await(Thread killer) {
    Processes.await("a process to die", Duration.ofMinutes(2), () -> !killer.isAlive());
  }

  /** Keeps only the logs. */
  @Override
  public void close() {
    kill();
    Processes.deleteTree(dir.resolve("objects"));
    if (Files.exists(clusterDir().resolve("cluster.json"))) {
      LocalCluster.at(clusterDir()).nodes().forEach(node -> Processes.deleteTree(node.dataDir()));
    }
  }

  private void admit(Map<String, String> environment) {
    environment.keySet().removeIf(name -> name.startsWith("AWS_"));
    environment.put("AWS_SHARED_CREDENTIALS_FILE", credentials.toString());
    environment.put("AWS_EC2_METADATA_DISABLED", "true");
  }
}
