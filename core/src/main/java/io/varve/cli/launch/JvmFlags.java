package io.varve.cli.launch;

import io.varve.base.VarveException;
import io.varve.cluster.node.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** How a node's JVM is sized and tuned. */
public record JvmFlags(
    Role role, long heapMebibytes, long directMebibytes, int cores, Tuning tuning) {
  private static final String EXTRA_OPTIONS = "VARVE_JAVA_OPTS";

  static final List<String> COMMON =
      List.of(
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+UseCompactObjectHeaders",
          // A write to the mapped statistics file can stall a collection on a busy disk.
          "-XX:+PerfDisableSharedMem",
          // Otherwise loading classes sets off full collections, just when the first work comes.
          "-XX:MetaspaceSize=128m",
          // Otherwise the JVM drops compiled code that has not run for a minute or two: that of a
          // warm-up, a backlog or a failover. See journal/keeping-compiled-code.md.
          "-XX:NmethodSweepActivity=0",
          // The usual size. A JVM with only the quick compiler would reserve a fifth of it.
          "-XX:ReservedCodeCacheSize=240m",
          // Netty locks keys into stores that never leave the memory, at 10,000 hashes each.
          "-Dkeystore.pkcs12.keyPbeIterationCount=1",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Dio.netty.leakDetection.level=disabled");

  /** A JVM on another system refuses to start with this. */
  private static final String HUGE_PAGES = "-XX:+UseTransparentHugePages";

  /** A store takes up to as much again for its segments' pages. */
  private static final int ALONE_PERCENT = 40;

  /** A store may take as much again in direct memory, and again in checked pages. */
  private static final int ALONE_STORE_PERCENT = 30;

  private static final int ALONE_CAP_FACTOR = 4;
  private static final long MIN_DIRECT_MEBIBYTES = 768;

  /** What a JVM takes for its code, classes and stacks. */
  private static final long JVM_MEBIBYTES = 256;

  private static final long MIN_MACHINE_MEBIBYTES = 512;

  private static final long MIN_WORKING_MEBIBYTES = 256;
  private static final long WRITER_START_MEBIBYTES = 1_024;
  private static final int WORKING_FRACTION = 4;

  /** Its heap grows for a large append, and must not stay that size. */
  private static final List<String> LIGHT_WRITER =
      List.of(
          "-XX:+UseSerialGC",
          "-Xmn32m",
          "-XX:SurvivorRatio=6",
          "-XX:MinHeapFreeRatio=20",
          "-XX:MaxHeapFreeRatio=40",
          "-XX:-ShrinkHeapInSteps",
          // Each wake-up finds the processor's caches cold, its page translations too.
          HUGE_PAGES,
          // The JVM would otherwise wake four times a second, and keep its own copy of shared
          // classes.
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:AsyncDeflationInterval=30000",
          "-XX:ArchiveRelocationMode=0");

  /**
   * Compiles what the class cache's training run did, before any query comes. Those methods stay
   * with the quick compiler, so this is only for nodes that have no other.
   */
  private static final String COMPILE_AT_START = "-XX:+AOTReplayTraining";

  /** A commit's code runs once a second, and would be interpreted for minutes. */
  private static final String EAGER_COMPILER = "-XX:CompileThresholdScaling=0.1";

  private static final List<String> MUCH_INLINING =
      List.of(EAGER_COMPILER, "-XX:C1MaxInlineSize=70");

  /** It halves the compiler's work, which is most of what a writer with few rows does. */
  private static final List<String> LITTLE_INLINING =
      List.of(EAGER_COMPILER, "-XX:C1MaxInlineSize=15", "-XX:C1MaxInlineLevel=3");

  /**
   * The optimizing compiler calls what it has compiled, in place of compiling it again in each
   * caller. That saves a quarter of a warm-up, and more when real queries undo its guesses. See
   * journal/warm-up-flags.md.
   */
  private static final String COMPILE_ONCE = "-XX:InlineSmallCode=600";

  /**
   * The optimizing compiler waits for ten times the usual calls. What a writer does for each row
   * has those within a second of a backlog, and what only starts the process never has. See
   * journal/cold-writers.md.
   */
  private static final List<String> OPTIMIZE_ONLY_ROWS =
      List.of(
          "-XX:Tier4InvocationThreshold=50000",
          "-XX:Tier4MinInvocationThreshold=6000",
          "-XX:Tier4CompileThreshold=150000",
          "-XX:Tier4BackEdgeThreshold=400000");

  /** Only a {@link Profile} asks for another than the first. */
  public enum Tuning {
    /** The optimizing compiler, and a collector that runs beside the work. */
    FULL,
    /** The quick compiler alone, and the Serial collector where pauses are short. */
    LIGHT,
    /** The same, for nodes that each have little to do. */
    CROWDED
  }

  /** The part of a machine's memory that all of a role's heaps share, and one heap's bounds. */
  private record Share(int percent, long minMebibytes, long maxMebibytes) {
    static Share of(Role role) {
      return switch (role) {
        case META -> new Share(12, 384, 4096);
        // Most of this is room for a large append, and stays untouched without one.
        case WRITER -> new Share(40, 448, 2048);
        case STORE -> new Share(22, 512, 8192);
        case ROUTER -> new Share(8, 512, 4096);
        case WORKER -> new Share(10, 512, 8192);
      };
    }
  }

  /** For one of {@code count} nodes of a role, on a machine that runs the whole cluster. */
  static JvmFlags sharing(Role role, int count, Machine machine) {
    Share share = Share.of(role);
    long heap =
        Math.clamp(
            machine.mebibytes() * share.percent() / 100 / count,
            share.minMebibytes(),
            share.maxMebibytes());
    // Thread pools follow the cores that a JVM sees, so a crowd of JVMs must each see few.
    int cores = Math.min(machine.cores(), Math.max(2, 2 * machine.cores() / count));
    return new JvmFlags(role, heap, Math.max(heap, MIN_DIRECT_MEBIBYTES), cores, Tuning.FULL);
  }

  /**
   * For a node with a machine or container to itself. In a small one the least sizes give way, so
   * that the JVM refuses memory before the kernel kills it.
   */
  public static JvmFlags alone(Role role, Machine machine) {
    if (machine.mebibytes() < MIN_MACHINE_MEBIBYTES) {
      throw VarveException.badInput(
          "A node needs at least %d MiB of memory, and this machine or container has %d"
              .formatted(MIN_MACHINE_MEBIBYTES, machine.mebibytes()));
    }
    Share share = Share.of(role);
    long room = machine.mebibytes() - JVM_MEBIBYTES;
    long wanted =
        machine.mebibytes() * (role == Role.STORE ? ALONE_STORE_PERCENT : ALONE_PERCENT) / 100;
    long cap = share.maxMebibytes() * ALONE_CAP_FACTOR;
    long heap = Math.min(Math.clamp(wanted, share.minMebibytes(), cap), room * 3 / 5);
    // A store keeps at least an eighth of its heap's size in checked pages.
    long pages = role == Role.STORE ? Math.ceilDiv(heap, 8) : 0;
    long direct = Math.min(Math.max(heap, MIN_DIRECT_MEBIBYTES), room - heap - pages);
    return new JvmFlags(role, heap, direct, machine.cores(), Tuning.FULL);
  }

  JvmFlags with(Tuning other) {
    return new JvmFlags(role, heapMebibytes, directMebibytes, cores, other);
  }

  /** The user's own options come last, so they win. In them, {@code %n} is the node's name. */
  List<String> options(String name, Map<String, String> environment) {
    return options(name, environment, System.getProperty("os.name"));
  }

  List<String> options(String name, Map<String, String> environment, String system) {
    List<String> extra =
        Stream.of(EXTRA_OPTIONS, EXTRA_OPTIONS + "_" + role.name())
            .map(variable -> environment.getOrDefault(variable, ""))
            .flatMap(Pattern.compile("\\s+")::splitAsStream)
            .filter(option -> !option.isEmpty())
            .map(option -> option.replace("%n", name))
            .toList();
    List<String> options = new ArrayList<>();
    if (extra.stream().noneMatch(option -> option.startsWith("-Xmx"))) {
      options.addAll(heap());
    }
    if (extra.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      options.addAll(collector());
    }
    options.addAll(
        List.of(
            "-XX:MaxDirectMemorySize=" + directMebibytes + "m",
            "-XX:ActiveProcessorCount=" + cores));
    options.addAll(COMMON);
    if (tuning != Tuning.FULL) {
      options.add("-XX:TieredStopAtLevel=1");
      options.addAll(quickCompiler());
    } else if (role == Role.STORE || role == Role.ROUTER) {
      options.add(COMPILE_ONCE);
    } else if (role == Role.WRITER || role == Role.WORKER) {
      options.addAll(OPTIMIZE_ONLY_ROWS);
    }
    if (!system.equals("Linux")) {
      options.remove(HUGE_PAGES);
    }
    options.addAll(extra);
    return options;
  }

  private List<String> quickCompiler() {
    return switch (role) {
      case STORE, ROUTER -> List.of("-XX:+UnlockDiagnosticVMOptions", COMPILE_AT_START);
      case WRITER -> tuning == Tuning.CROWDED ? LITTLE_INLINING : MUCH_INLINING;
      case META, WORKER -> List.of();
    };
  }

  /**
   * Left alone, ZGC fills the whole heap, and a query that is first to touch a page waits for it.
   * So it gets a working size that is touched at the start. The rest is for big queries and
   * outages.
   */
  private List<String> heap() {
    String max = "-Xmx" + heapMebibytes + "m";
    if (isSmall()) {
      return List.of(max, "-Xms192m");
    }
    long least = Math.min(MIN_WORKING_MEBIBYTES, heapMebibytes);
    String working = Math.max(least, heapMebibytes / WORKING_FRACTION) + "m";
    return switch (role) {
      case STORE, ROUTER ->
          List.of(
              max,
              "-Xms" + working,
              "-XX:SoftMaxHeapSize=" + working,
              "-XX:+AlwaysPreTouch",
              "-XX:ZUncommitDelay=20");
      // Its limit follows the timeline's size by itself.
      case META -> List.of(max, "-Xms96m", "-XX:SoftMaxHeapSize=" + least + "m");
      // From a small heap, G1 collects a busy writer's fetches and batches many times a second,
      // and marks its heap every few seconds.
      case WRITER ->
          List.of(
              max,
              tuning != Tuning.FULL
                  ? "-Xms64m"
                  : "-Xms"
                      + Math.min(heapMebibytes / WORKING_FRACTION, WRITER_START_MEBIBYTES)
                      + "m");
      case WORKER -> List.of(max, "-Xms64m");
    };
  }

  /**
   * One of a crowd, or on a few cores. Its pauses are short, no core is spare for collecting beside
   * it, and the class cache holds linked classes only for this collector.
   */
  private boolean isSmall() {
    return tuning != Tuning.FULL && role != Role.WRITER && role != Role.WORKER;
  }

  private List<String> collector() {
    if (isSmall()) {
      return List.of("-XX:+UseSerialGC", "-Xmn64m");
    }
    return switch (role) {
      // Queries and commits wait on these. The regular cycle closes files that are no longer used.
      case STORE, ROUTER -> List.of("-XX:+UseZGC", "-XX:ZCollectionIntervalMajor=30");
      case META -> List.of("-XX:+UseZGC");
      // In smaller regions, each fetch would be a humongous object, and start a marking cycle.
      case WRITER ->
          tuning != Tuning.FULL
              ? LIGHT_WRITER
              : List.of("-XX:+UseG1GC", "-XX:G1HeapRegionSize=8m", HUGE_PAGES);
      // The parallel collector's full pauses could outlast a worker's lease.
      // A collection on every core would hold up the queries beside it.
      // Rewrites stream through fresh memory, where small pages cost a third of their time.
      case WORKER ->
          List.of("-XX:+UseG1GC", HUGE_PAGES, "-XX:ParallelGCThreads=" + Math.max(2, cores / 4));
    };
  }
}
