package io.varve.cli.launch;

import static java.util.stream.Collectors.joining;

import io.varve.base.Pools;
import io.varve.cli.node.NodeMain;
import io.varve.cli.rehearsal.Rehearsal;
import io.varve.cluster.node.Role;
import io.varve.cluster.node.Secrets;
import io.varve.transport.ClusterKey;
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
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/**
 * The JDK's ahead-of-time cache of loaded and linked classes. One is made for each build, JDK and
 * layout of the heap, and kept beside the jars. Nodes run without it too.
 */
public enum ClassCache {
  WIDE_REFERENCES("-XX:+UseZGC"),
  NARROW_REFERENCES("-XX:+UseSerialGC");

  private static final Duration TRAINING = Duration.ofSeconds(30);
  private static final int TRAINING_QUERIES = 500;
  private static final Duration MAKING_LIMIT = Duration.ofMinutes(2);

  /** With the training run's profiles, hot methods stay at the level that they reached there. */
  private static final List<String> WITHOUT_PROFILES =
      List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTReplayTraining");

  /** The training run must use nothing of the user's account, and ask nobody for one. */
  private static final Map<String, String> MADE_UP_ACCOUNT =
      Map.of(
          "AWS_ACCESS_KEY_ID", "made-up",
          "AWS_SECRET_ACCESS_KEY", "made-up",
          "AWS_CONFIG_FILE", "/dev/null",
          "AWS_SHARED_CREDENTIALS_FILE", "/dev/null",
          "AWS_EC2_METADATA_DISABLED", "true");

  private final String collector;

  ClassCache(String collector) {
    this.collector = collector;
  }

  /** The training run, in the given scratch folder. It uses TLS and S3, as a deployment does. */
  public static void main(String[] args) throws IOException, InterruptedException {
    Path scratch = Path.of(args[0]);
    Path keyStore = scratch.resolve(Secrets.CLUSTER_KEY);
    ClusterKey.create(keyStore);
    NodeMain.prepareProcess(Role.WRITER);
    var rehearsal = new Rehearsal(scratch.resolve("cluster"), TRAINING);
    boolean whole =
        rehearsal.ofStream()
            && rehearsal.ofStreamOnS3()
            && rehearsal.ofCluster(
                TRAINING_QUERIES, 0, ClusterKey.load(keyStore), NodeMain::startRole);
    System.exit(whole ? 0 : 1);
  }

  /**
   * The options that name the cache and the class path. There is no cache if it has not been made,
   * or if the user's flags name one of their own.
   */
  static List<String> optionsFor(List<String> flags) {
    boolean own =
        flags.stream()
            .anyMatch(flag -> flag.matches("-Xshare.*|-XX:.?(AOT[CM]|.*Archive(File|Classes)).*"));
    ClassCache cache =
        flags.contains(WIDE_REFERENCES.collector) ? WIDE_REFERENCES : NARROW_REFERENCES;
    Optional<Path> file = cache.file().filter(made -> !own && Files.exists(made));
    List<String> options = new ArrayList<>();
    if (file.isPresent()) {
      options.add("-XX:AOTCache=" + file.get());
      options.addAll(WITHOUT_PROFILES);
    }
    options.addAll(flags);
    options.add("-cp");
    options.add(file.map(made -> "@" + classPathOf(made)).orElseGet(NodeProcess::classPath));
    return options;
  }

  /** Whether {@code bin/varve} runs jars that lack a cache. */
  public static boolean isMissing() {
    return Stream.of(values()).flatMap(cache -> cache.file().stream()).anyMatch(Files::notExists);
  }

  /**
   * A file that lists the jars. A cache holds only for their order in its training, and a folder in
   * a container's image lists them in another order on each machine.
   */
  private static Path classPathOf(Path cache) {
    return Path.of(cache + ".jars");
  }

  private static List<File> jarsIn(Path folder) {
    File[] jars = folder.toFile().listFiles((_, name) -> name.endsWith(".jar"));
    return Stream.ofNullable(jars).flatMap(Stream::of).map(File::getAbsoluteFile).sorted().toList();
  }

  /** Makes those that are missing, if the jars' folder can be written. */
  public static void makeAll() {
    if (Stream.of(values()).flatMap(cache -> cache.file().stream()).anyMatch(ClassCache::isDue)) {
      System.err.println("Caching this build's classes, once");
    }
    try (var makers = Pools.fixed("class-cache", values().length)) {
      for (ClassCache cache : values()) {
        makers.execute(() -> cache.file().ifPresent(cache::make));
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
    // An image keeps times only to the second.
    int build =
        jarsIn(folder).stream()
            .mapToInt(jar -> Objects.hash(jar.getPath(), jar.length(), jar.lastModified() / 1_000))
            .sum();
    return folder.resolve(
        "%s-%s-%08x.aot".formatted(name().toLowerCase(Locale.ROOT), Runtime.version(), build));
  }

  /** Whoever finds it missing tries, whatever became of earlier tries. */
  void make(Path file) {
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
          train(file, Files.createTempDirectory(drafts, null));
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (IOException failure) {
      System.err.println("Nodes will start more slowly, without " + file + ": " + failure);
    }
  }

  private void train(Path file, Path scratch) throws IOException, InterruptedException {
    Path log = Path.of(file + ".log");
    Path draft = scratch.resolve("draft");
    String jars =
        jarsIn(file.resolveSibling("")).stream()
            .map(File::getPath)
            .collect(joining(File.pathSeparator));
    Files.writeString(
        classPathOf(file), '"' + jars.replace("\\", "\\\\").replace("\"", "\\\"") + '"');
    List<String> command = new ArrayList<>(List.of(NodeProcess.jdkTool("java"), collector));
    command.addAll(JvmFlags.COMMON);
    command.addAll(
        List.of(
            "-Xmx1g",
            "-XX:TieredStopAtLevel=1",
            "-XX:AOTCacheOutput=" + draft,
            "-cp",
            "@" + classPathOf(file),
            ClassCache.class.getName(),
            scratch.toString()));
    var builder = new ProcessBuilder(command);
    builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    builder.environment().putAll(MADE_UP_ACCOUNT);
    Process training =
        builder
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
