package io.varve.cli.launch;

import io.varve.base.Pools;
import io.varve.cli.node.NodeMain;
import io.varve.cli.rehearsal.Rehearsal;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/**
 * The JDK's ahead-of-time cache of loaded and linked classes. One is made for each build, JDK and
 * layout of the heap, and kept beside the jars. Nodes run without it too.
 */
enum ClassCache {
  WIDE_REFERENCES("-XX:+UseZGC"),
  NARROW_REFERENCES("-XX:+UseSerialGC");

  private static final Duration TRAINING = Duration.ofSeconds(30);
  private static final int TRAINING_QUERIES = 500;
  private static final Duration MAKING_LIMIT = Duration.ofMinutes(2);

  /** With the training run's profiles, hot methods stay at the level that they reached there. */
  private static final List<String> WITHOUT_PROFILES =
      List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTReplayTraining");

  private final String collector;

  ClassCache(String collector) {
    this.collector = collector;
  }

  /** The training run, in the given scratch folder. */
  public static void main(String[] args) {
    var rehearsal = new Rehearsal(Path.of(args[0]), TRAINING);
    boolean whole =
        rehearsal.ofStream() && rehearsal.ofCluster(TRAINING_QUERIES, null, NodeMain::startRole);
    System.exit(whole ? 0 : 1);
  }

  /** None if the cache has not been made, or if the user's flags name a cache of their own. */
  static List<String> optionsFor(List<String> flags) {
    if (flags.stream()
        .anyMatch(flag -> flag.matches("-Xshare.*|-XX:.?(AOT[CM]|.*Archive(File|Classes)).*"))) {
      return List.of();
    }
    ClassCache cache =
        flags.contains(WIDE_REFERENCES.collector) ? WIDE_REFERENCES : NARROW_REFERENCES;
    return cache
        .file()
        .filter(Files::exists)
        .map(file ->
            Stream.concat(Stream.of("-XX:AOTCache=" + file), WITHOUT_PROFILES.stream()).toList())
        .orElse(List.of());
  }

  /** Makes those that are missing, if the jars' folder can be written. */
  static void makeAll() {
    if (Stream.of(values()).flatMap(cache -> cache.file().stream()).anyMatch(ClassCache::isDue)) {
      System.err.println("Caching this build's classes, once");
    }
    try (var makers = Pools.fixed("class-cache", values().length)) {
      for (ClassCache cache : values()) {
        makers.execute(
            () -> cache.file().ifPresent(file -> cache.make(file, NodeProcess.classPath())));
      }
    }
  }

  private static boolean isDue(Path file) {
    return !Files.exists(file) && Files.isWritable(file.getParent());
  }

  /** Only {@code bin/varve} names a folder of jars. */
  private Optional<Path> file() {
    return Optional.ofNullable(System.getProperty(NodeProcess.CLASS_PATH))
        .map(jars -> fileIn(Path.of(jars).resolveSibling("")));
  }

  /**
   * Its name follows the jars. The JVM would run a cache's classes even after another build had
   * been unpacked over the one that it was made from.
   */
  Path fileIn(Path folder) {
    File[] jars = folder.toFile().listFiles((_, name) -> name.endsWith(".jar"));
    int build =
        Stream.ofNullable(jars)
            .flatMap(Stream::of)
            .mapToInt(jar -> Objects.hash(jar.getName(), jar.length(), jar.lastModified()))
            .sum();
    return folder.resolve(
        "%s-%s-%08x.aot".formatted(name().toLowerCase(Locale.ROOT), Runtime.version(), build));
  }

  /** Whoever finds it missing tries, whatever became of earlier tries. */
  void make(Path file, String classPath) {
    if (!isDue(file)) {
      return;
    }
    try (var lock =
        FileChannel.open(
            Path.of(file + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      var _ = lock.lock();
      if (isDue(file)) {
        Path drafts = Files.createDirectories(Path.of(file + ".drafts"));
        try (Closeable _ = () -> FileUtils.deleteFully(drafts)) {
          // The training of a launcher that was killed may still be writing its own draft.
          train(file, classPath, Files.createTempDirectory(drafts, null));
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (IOException failure) {
      System.err.println("Nodes will start more slowly, without " + file + ": " + failure);
    }
  }

  private void train(Path file, String classPath, Path scratch)
      throws IOException, InterruptedException {
    Path log = Path.of(file + ".log");
    Path draft = scratch.resolve("draft");
    List<String> command = new ArrayList<>(List.of(NodeProcess.jdkTool("java"), collector));
    command.addAll(JvmFlags.COMMON);
    command.addAll(
        List.of(
            "-Xmx1g",
            "-XX:TieredStopAtLevel=1",
            "-XX:AOTCacheOutput=" + draft,
            "-cp",
            classPath,
            ClassCache.class.getName(),
            scratch.resolve("cluster").toString()));
    Process training =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(log.toFile())
            .redirectErrorStream(true)
            .start();
    if (!training.waitFor(MAKING_LIMIT) || training.exitValue() != 0) {
      training.destroyForcibly();
      throw new IOException("see " + log);
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
