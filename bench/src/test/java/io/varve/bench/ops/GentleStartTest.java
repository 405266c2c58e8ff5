package io.varve.bench.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A node that is started again leaves most of the machine to the other zones until it is ready. */
@EnabledOnOs(OS.LINUX)
class GentleStartTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final LocalCluster.Shape SHAPE =
      new LocalCluster.Shape(1, 1, 1, 1, 1, Map.of("warmUpMillis", "0"));

  @Test
  void aNodeKeepsToFewCoresUntilItIsReady(@TempDir Path dir) {
    assumeTrue(Runtime.getRuntime().availableProcessors() > 4);
    int port = Processes.freePorts(SHAPE.ports());
    List<String> options = List.of("--zones=1", "--profile=tiny");
    try (var cluster = LocalCluster.up(dir, port, SHAPE, options, _ -> {})) {
      Set<String> all = coresOf(cluster);
      List<String> sizes = sizesOf(cluster);
      cluster.kill("meta-1");
      cluster.kill("writer-1");

      cluster.start("writer-1");
      Processes.await(
          "the writer to listen",
          PATIENCE,
          () -> read(cluster.logOf("writer-1")).split("is listening on", -1).length == 3);
      assertThat(coresOf(cluster)).hasSize(1).isNotEqualTo(all);
      assertThat(sizesOf(cluster)).isEqualTo(sizes);

      cluster.start("meta-1");
      Processes.await("the writer's cores", PATIENCE, () -> coresOf(cluster).equals(all));
    }
  }

  /** The lists of cores that the writer's threads have. */
  private static Set<String> coresOf(LocalCluster cluster) {
    Set<String> lists = new HashSet<>();
    File threads = processOf(cluster).resolve("task").toFile();
    for (File thread : Objects.requireNonNull(threads.listFiles())) {
      read(thread.toPath().resolve("status"))
          .lines()
          .filter(line -> line.startsWith("Cpus_allowed_list"))
          .forEach(lists::add);
    }
    return lists;
  }

  private static List<String> sizesOf(LocalCluster cluster) {
    return List.of(read(processOf(cluster).resolve("cmdline")).split("\0", -1)).stream()
        .filter(option -> option.startsWith("-XX:ActiveProcessorCount"))
        .toList();
  }

  private static Path processOf(LocalCluster cluster) {
    return Path.of("/proc", Long.toString(cluster.node("writer-1").pid()));
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException threadEnded) {
      return "";
    }
  }
}
