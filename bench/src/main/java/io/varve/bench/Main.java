package io.varve.bench;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The commands of {@code bin/varve} that drive a cluster from outside. */
@Command(
    name = "varve",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    showDefaultValues = true,
    subcommands = {BenchCommand.class, DemoCommand.class})
public final class Main {
  /** Without a goal the collector lets garbage fill a heap that only the final check needs. */
  private static final long HEAP_GOAL = 4L << 30;

  private Main() {}

  public static void main(String[] args) {
    setHeapGoal();
    run(new Main(), args);
  }

  /** For a process that runs the bench's load. */
  public static void setHeapGoal() {
    // As a flag, this would stop the JVM from starting wherever the heap is smaller.
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", "" + Math.min(HEAP_GOAL, Runtime.getRuntime().maxMemory()));
  }

  /** Runs a picocli command that makes load, and exits with its status. */
  public static void run(Object command, String[] args) {
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
    System.exit(commandLine(command).execute(args));
  }

  static CommandLine commandLine() {
    return commandLine(new Main());
  }

  private static CommandLine commandLine(Object root) {
    return new CommandLine(root)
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
