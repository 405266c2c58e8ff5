package io.varve.bench.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.bench.rig.Processes;
import io.varve.cli.Main;
import io.varve.cluster.node.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A test with metadata replicas as processes, a table and a producer. */
@SuppressWarnings("NullAway.Init") // Each test begins with start().
abstract class OnReplicas {
  /** Small enough that a hundred commits cross snapshots and truncate the log. */
  static final Map<String, String> FREQUENT_SNAPSHOTS = Map.of("meta.snapshotBytes", "8192");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  MetaCluster cluster;
  MetaUser router;
  Producer producer;

  /** A command's exit code and output. */
  record Ran(int exit, String output) {}

  void start(int replicas, Map<String, String> settings) throws IOException {
    cluster = new MetaCluster(dir, replicas, settings);
    cluster.start(cluster.names());
    router = cluster.connect(Role.ROUTER);
    producer = new Producer(router);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  /** Copies a replica's disk as a backup tool would, whether or not files change meanwhile. */
  Path copyOf(String name) throws IOException, InterruptedException {
    Path copy = Files.createTempDirectory(dir, name).resolve("copy");
    new ProcessBuilder("cp", "-r", cluster.diskOf(name).toString(), copy.toString())
        .start()
        .waitFor();
    return copy;
  }

  void rollBack(String name, Path copy) throws IOException {
    wipe(name);
    Files.move(copy, cluster.diskOf(name));
  }

  void wipe(String name) {
    Processes.deleteTree(cluster.diskOf(name));
  }

  void awaitAllCaughtUp() {
    cluster.names().forEach(name -> cluster.awaitCommit(name, producer.commit()));
  }

  /** Gives the whole of the problem. */
  String awaitProblem(String text) {
    var problem = new AtomicReference<String>();
    Processes.await(
        "a status that says: " + text,
        MetaCluster.PATIENCE,
        () ->
            problem
                .updateAndGet(_ -> String.valueOf(cluster.admin().status().problem()))
                .contains(text));
    return problem.get();
  }

  /** The client tries for 8 s, which is time for many elections. */
  void assertWritesRefused() {
    Throwable failure = catchThrowable(() -> producer.offer().join());
    assertThat(failure).isNotNull();
    assertThat(VarveException.of(failure).code()).isEqualTo(ErrorCode.NO_QUORUM);
  }

  /** Runs a command of {@code bin/varve} on the cluster. */
  Ran varve(String... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(List.of(arguments));
    command.add("--dir=" + cluster.dir());
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new Ran(process.waitFor(), output);
  }
}
