package io.varve.bench.frozen;

import io.varve.base.Mappers;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Copies the lasting part of a cluster's folder into the repository, and out of it again. */
final class FrozenFolder {
  private static final String MANIFEST = "cluster.json";
  private static final String NEUTRAL_DIR = "/varve-data";
  private static final Pattern LASTING =
      Pattern.compile("objects/[^.].*|meta-1/cluster-id|meta-1/.*/(current|sm)/.*");
  private static final Pattern PORT = Pattern.compile("(?<=\"port\" : |127\\.0\\.0\\.1:)\\d+");
  private static final int PORTS = new LocalCluster.Shape(1, 1, 1, 1, 1).ports();

  private FrozenFolder() {}

  /** Leaves out caches, logs and locks, and all that names this machine. */
  static void save(Path cluster, Path frozen) throws IOException {
    copy(cluster, frozen, LASTING);
    String text = Files.readString(cluster.resolve(MANIFEST));
    JsonNode manifest = Mappers.JSON.readTree(text.replace(cluster.toString(), NEUTRAL_DIR));
    manifest.path("nodes").forEach(node -> ((ObjectNode) node).put("pid", 0));
    ((ObjectNode) manifest).putObject("settings");
    ((ObjectNode) manifest).remove("profile");
    Files.writeString(frozen.resolve(MANIFEST), manifest.toPrettyString() + "\n");
  }

  /** A stopped cluster on a copy of the folder, moved to free ports. */
  static LocalCluster thaw(Path frozen, Path cluster) throws IOException {
    unpack(frozen, cluster, Map.of());
    return LocalCluster.at(cluster);
  }

  /** The same, with a lake. */
  static LocalCluster thaw(Path frozen, Path cluster, FrozenLake lake) throws IOException {
    unpack(frozen, cluster, lake.settings());
    return LocalCluster.at(cluster, lake::admit);
  }

  private static void unpack(Path frozen, Path cluster, Map<String, String> settings)
      throws IOException {
    copy(frozen, cluster, LASTING);
    String text = Files.readString(frozen.resolve(MANIFEST));
    int shift = Processes.freePorts(PORTS) - Mappers.JSON.readTree(text).path("port").asInt();
    String moved =
        PORT.matcher(text).replaceAll(port -> "" + (Integer.parseInt(port.group()) + shift));
    ObjectNode manifest = (ObjectNode) Mappers.JSON.readTree(moved);
    settings.forEach(manifest.putObject("settings")::put);
    Files.writeString(cluster.resolve(MANIFEST), manifest.toPrettyString());
  }

  static List<Path> snapshots(Path cluster) {
    return files(cluster.resolve("meta-1"), Pattern.compile(".*/sm/snapshot\\.[0-9_]+"));
  }

  private static void copy(Path from, Path to, Pattern names) throws IOException {
    for (Path file : files(from, names)) {
      Path copy = to.resolve(from.relativize(file));
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy);
    }
  }

  private static List<Path> files(Path root, Pattern names) {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
          .filter(Files::isRegularFile)
          .filter(file -> names.matcher(root.relativize(file).toString()).matches())
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
