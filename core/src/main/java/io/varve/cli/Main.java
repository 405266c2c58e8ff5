package io.varve.cli;

import io.varve.base.VarveException;
import io.varve.base.Version;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** What {@code bin/varve} runs. */
@Command(
    name = "varve",
    description = "A time-partitioned analytics cluster.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    version = "Varve " + Version.CURRENT,
    footer = "%nAlso: varve demo, varve bench and varve chaos. Every command takes --help.",
    subcommands = {
      UpCommand.class,
      StartCommand.class,
      DownCommand.class,
      NodeCommand.class,
 SqlCommand.class,
 LoadCommand.class,
 ExportCommand.class,
 BackfillCommand.class,
 UnlockCommand.class,
      SecretsCommand.class,
      VerifyCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      MoveReplicaCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  static CommandLine commandLine() {
    return new CommandLine(new Main())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((failure, command, _) -> {
          if (!(failure instanceof VarveException)) {
            throw failure;
          }
          command.getErr().println("varve: " + failure.getMessage());
          return 1;
        });
  }
}
