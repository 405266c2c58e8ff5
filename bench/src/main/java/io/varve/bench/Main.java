package io.varve.bench;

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
  private Main() {}

  public static void main(String[] args) {
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "error");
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
