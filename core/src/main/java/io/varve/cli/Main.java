package io.varve.cli;

import io.varve.base.VarveException;
import io.varve.base.Version;
import io.varve.cli.admin.BackupCommand;
import io.varve.cli.admin.DownCommand;
import io.varve.cli.admin.FinalizeUpgradeCommand;
import io.varve.cli.admin.MoveReplicaCommand;
import io.varve.cli.admin.NodeCommand;
import io.varve.cli.admin.PrepareCommand;
import io.varve.cli.admin.PromoteCommand;
import io.varve.cli.admin.RestoreCommand;
import io.varve.cli.admin.SecretsCommand;
import io.varve.cli.admin.StartCommand;
import io.varve.cli.admin.UpCommand;
import io.varve.cli.admin.VerifyCommand;
import io.varve.cli.data.BackfillCommand;
import io.varve.cli.data.ExportCommand;
import io.varve.cli.data.LoadCommand;
import io.varve.cli.data.SqlCommand;
import io.varve.cli.data.UnlockCommand;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** What {@code bin/varve} runs. */
@Command(
    name = "varve",
    description = "A time-partitioned analytics cluster.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    version = "Varve " + Version.CURRENT,
    footer = "%nAlso: varve demo, varve bench and varve chaos. Every command takes --help.")
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          UpCommand.class,
          StartCommand.class,
          DownCommand.class,
          NodeCommand.class,
          PrepareCommand.class,
          SqlCommand.class,
          LoadCommand.class,
          ExportCommand.class,
          BackfillCommand.class,
          UnlockCommand.class,
          SecretsCommand.class,
          VerifyCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          PromoteCommand.class,
          MoveReplicaCommand.class,
          FinalizeUpgradeCommand.class);

  private Main() {}

  public static void main(String[] args) {
    System.exit(commandLine(args).execute(args));
  }

  /** Reflecting on a command is slow, so the others are left out when the first word names one. */
  static CommandLine commandLine(String... args) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(
                type -> args.length > 0 && type.getAnnotation(Command.class).name().equals(args[0]))
            .toList();
    CommandLine line = new CommandLine(new Main());
    (named.isEmpty() ? COMMANDS : named).forEach(line::addSubcommand);
    return line.setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionStrategy(Main::execute)
        .setExecutionExceptionHandler((failure, command, _) -> {
          if (!(failure instanceof VarveException)) {
            throw failure;
          }
          command.getErr().println("varve: " + failure.getMessage());
          return 1;
        });
  }

  /** Java has put U+FFFD for any bytes that it could not decode, so the text is not the user's. */
  private static int execute(CommandLine.ParseResult parsed) {
    if (parsed.expandedArgs().stream().anyMatch(word -> word.contains("\uFFFD"))) {
      throw new CommandLine.ParameterException(
          parsed.asCommandLineList().getLast(),
          "An argument holds U+FFFD, or bytes that are not "
              + System.getProperty("native.encoding")
              + " as the locale says. Set LC_ALL to match, or give SQL on standard input");
    }
    return new CommandLine.RunLast().execute(parsed);
  }
}
