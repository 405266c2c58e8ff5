package io.varve.bench;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.varve.bench.chaos.ChaosCommand;
import java.lang.management.ManagementFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The commands of {@code bin/varve} that drive a cluster from outside. */
@Command(
    name = "varve",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    showDefaultValues = true,
    subcommands = {BenchCommand.class, DemoCommand.class, ChaosCommand.class})
public final class Main {
  /** Without a goal the collector lets garbage fill a heap that only the final check needs. */
  private static final long HEAP_GOAL = 4L << 30;

  private Main() {}

  public static void main(String[] args) {
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
    // As a flag, this would stop the JVM from starting wherever the heap is smaller.
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", "" + Math.min(HEAP_GOAL, Runtime.getRuntime().maxMemory()));
    System.exit(commandLine().execute(args));
  }

  static CommandLine commandLine() {
    return new CommandLine(new Main())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((error, command, _) -> {
          if (!(error instanceof IllegalArgumentException
              || error instanceof IllegalStateException)) {
            throw error;
          }
          command.getErr().println("varve: " + error.getMessage());
          return 2;
        });
  }
}
