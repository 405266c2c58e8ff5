package io.varve.bench.standby;

import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;

/** One run of {@code restore --follow}. */
final class FollowerProcess implements AutoCloseable {
  private final Process process;
  private final Path log;
  private final VarveClient metrics;

  FollowerProcess(Site original, Site standby, int port, int everySeconds) {
    log = standby.log("follower");
    process =
        Processes.start(
            standby.varve(
                "restore",
                "--follow",
                "--from=" + original.location(),
                "--to=" + standby.location(),
                "--every=" + everySeconds,
                "--metrics=127.0.0.1:" + port),
            log);
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    metrics = new VarveClient(URI.create("http://127.0.0.1:" + port), Duration.ofSeconds(30));
  }

  /** Infinite until it says otherwise. */
  double lagSeconds() {
    if (!process.isAlive()) {
      throw new IllegalStateException("the follower has ended:\n" + Processes.tail(log));
    }
    try {
      return metrics
          .send("GET", "/metrics", "")
          .body()
          .lines()
          .filter(line -> line.startsWith("varve_standby_lag_seconds ") && !line.endsWith("Inf"))
          .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' ') + 1)))
          .findAny()
          .orElse(Double.POSITIVE_INFINITY);
    } catch (UncheckedIOException _) {
      return Double.POSITIVE_INFINITY;
    }
  }

  void pauseDuring(Runnable meanwhile) {
    Processes.signal(process.pid(), "STOP");
    meanwhile.run();
    Processes.signal(process.pid(), "CONT");
  }

  double cpuSeconds() {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  /** Kills it. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
