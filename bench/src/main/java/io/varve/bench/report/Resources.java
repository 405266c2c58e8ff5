package io.varve.bench.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** CPU time and memory of a run's processes by role, from Linux's {@code /proc}. */
public final class Resources {
  /**
   * What the processes of one role use.
   *
   * @param memoryMiB resident heap and native memory
   * @param mappedMiB resident pages of mapped files, which the kernel can take back; pages that
   *     several processes share count in each
   */
  public record Usage(int processes, double cpuSeconds, long memoryMiB, long mappedMiB) {
    static final Usage NONE = new Usage(0, 0, 0, 0);

    Usage plus(Usage other) {
      return new Usage(
          processes + other.processes,
          cpuSeconds + other.cpuSeconds,
          memoryMiB + other.memoryMiB,
          mappedMiB + other.mappedMiB);
    }

    /** This memory, with the CPU time used since {@code earlier}. */
    Usage since(Usage earlier) {
      return new Usage(processes, cpuSeconds - earlier.cpuSeconds, memoryMiB, mappedMiB);
    }
  }

  /** A process to watch. */
  public record Watched(String role, long pid) {}

  private static final Set<String> NOT_THE_CLUSTER = Set.of("kafka", "bench");

  private final Supplier<List<Watched>> processes;

  /** Dead processes stay here, so that a restart does not take CPU time off its role. */
  private final Map<Watched, Double> cpuSeconds = new HashMap<>();

  public Resources(Supplier<List<Watched>> processes) {
    this.processes = processes;
  }

  /** Present memory, and CPU time since each process started. */
  public synchronized Map<String, Usage> sample() {
    Map<String, Usage> byRole = new TreeMap<>();
    for (Watched process : processes.get()) {
      cpuSecondsOf(process.pid()).ifPresent(seconds -> cpuSeconds.put(process, seconds));
      byRole.merge(process.role(), memory(process.pid()), Usage::plus);
    }
    cpuSeconds.forEach((process, seconds) ->
        byRole.merge(process.role(), new Usage(0, seconds, 0, 0), Usage::plus));
    return byRole;
  }

  public double cpuSeconds(String role) {
    return sample().getOrDefault(role, Usage.NONE).cpuSeconds();
  }

  /** The memory of {@code after}, with the CPU time between the two samples. */
  public static Map<String, Usage> between(Map<String, Usage> before, Map<String, Usage> after) {
    Map<String, Usage> used = new TreeMap<>(after);
    used.replaceAll((role, usage) -> usage.since(before.getOrDefault(role, Usage.NONE)));
    return used;
  }

  /** The sum over Varve's own roles. */
  public static Usage ofCluster(Map<String, Usage> byRole) {
    return byRole.entrySet().stream()
        .filter(role -> !NOT_THE_CLUSTER.contains(role.getKey()))
        .map(Map.Entry::getValue)
        .reduce(Usage.NONE, Usage::plus);
  }

  static Optional<Double> cpuSecondsOf(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(handle -> handle.info().totalCpuDuration())
        .map(used -> used.toMillis() / 1e3);
  }

  private static Usage memory(long pid) {
    try {
      List<String> status = Files.readAllLines(Path.of("/proc/" + pid + "/status"));
      // ZGC keeps its heap in shared memory.
      long own = mebibytes(status, "RssAnon:") + mebibytes(status, "RssShmem:");
      return new Usage(1, 0, own, mebibytes(status, "RssFile:"));
    } catch (IOException e) {
      return Usage.NONE;
    }
  }

  private static long mebibytes(List<String> status, String field) {
    return status.stream()
        .filter(line -> line.startsWith(field))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024)
        .sum();
  }
}
