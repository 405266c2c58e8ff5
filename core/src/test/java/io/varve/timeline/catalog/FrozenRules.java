package io.varve.timeline.catalog;

import io.varve.base.Mappers;
import io.varve.timeline.command.Command;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * What one version of the rules made of the logs of this package's tests, as its release ran them.
 * {@code bin/freeze} records the current version.
 *
 * @param constants the package's numbers, durations and patterns, many too large for a log to reach
 */
record FrozenRules(Map<String, String> constants, List<List<Step>> logs) {
  private static final int SNAPSHOTS_A_LOG = 4;

  /** Leaves out the tests that wait for days, or fill a table. */
  private static final int MAX_LOG_ENTRIES = 20_000;

  private static final Set<Class<?>> CONSTANT_TYPES =
      Set.of(int.class, long.class, Duration.class, Pattern.class);
  private static final @Nullable String TARGET = System.getProperty("varve.freeze");
  private static final Queue<List<Sent>> RECORDED = new ConcurrentLinkedQueue<>();

  static {
    if (TARGET != null) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> freeze(Path.of(TARGET))));
    }
  }

  /** A log entry of one command. */
  record Sent(long wallMillis, Command command) {}

  /** An entry, its outcome, and now and then the state after it, all as the release stored them. */
  record Step(long millisLater, byte[] command, byte[] outcome, byte @Nullable [] snapshot) {}

  /** A list for a test to put its commands in. */
  static List<Sent> newLog() {
    List<Sent> log = new ArrayList<>();
    if (TARGET != null) {
      RECORDED.add(log);
    }
    return log;
  }

  static FrozenRules read(Path file) throws IOException {
    try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
      return Mappers.BINARY.readValue(in, FrozenRules.class);
    }
  }

  private static void freeze(Path file) {
    List<List<Step>> logs =
        RECORDED.stream()
            .filter(log -> log.size() <= MAX_LOG_ENTRIES)
            .sorted(Comparator.comparingInt(List::size))
            .map(FrozenRules::run)
            .toList();
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      Mappers.BINARY.writeValue(out, new FrozenRules(currentConstants(), logs));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static List<Step> run(List<Sent> log) {
    Catalog catalog = new Catalog();
    List<Step> steps = new ArrayList<>();
    int stride = Math.ceilDiv(log.size(), SNAPSHOTS_A_LOG);
    long wall = 0;
    for (Sent sent : log) {
      byte[] command = Mappers.BINARY.writeValueAsBytes(sent.command());
      Catalog.Applied applied =
          catalog.apply(
              sent.wallMillis(), List.of(Mappers.BINARY.readValue(command, Command.class)));
      boolean due = (log.size() - 1 - steps.size()) % stride == 0;
      steps.add(
          new Step(
              sent.wallMillis() - wall,
              command,
              Mappers.BINARY.writeValueAsBytes(applied.outcomes().getFirst()),
              due ? World.bytes(catalog.image()) : null));
      wall = sent.wallMillis();
    }
    return steps;
  }

  static Map<String, String> currentConstants() {
    Map<String, String> constants = new TreeMap<>();
    try (Stream<Path> sources = Files.list(Path.of("src/main/java/io/varve/timeline/catalog"))) {
      for (Path source : sources.toList()) {
        String name = source.getFileName().toString().replace(".java", "");
        if (name.matches(
                ".*Rules|Catalog|State|BucketEditor|Definitions|JobRecords|Memory|Sizes|TableHistory")
            && !name.equals("Rules")) {
          for (Field field :
              Class.forName(Catalog.class.getPackageName() + "." + name).getDeclaredFields()) {
            if (Modifier.isStatic(field.getModifiers())
                && CONSTANT_TYPES.contains(field.getType())) {
              field.setAccessible(true);
              constants.put(name + "." + field.getName(), String.valueOf(field.get(null)));
            }
          }
        }
      }
    } catch (IOException | ReflectiveOperationException failure) {
      throw new IllegalStateException(failure);
    }
    return constants;
  }
}
