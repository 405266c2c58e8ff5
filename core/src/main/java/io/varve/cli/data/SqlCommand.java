package io.varve.cli.data;

import io.varve.base.Texts;
import io.varve.base.VarveException;
import io.varve.client.Output;
import io.varve.client.SqlRunner;
import io.varve.client.SqlShell;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "sql", description = "Runs SQL, or opens a prompt for it.")
public final class SqlCommand implements Callable<Integer> {
  private static final int EXIT_MARKED = 3;

  @Mixin final RouterOptions router = new RouterOptions();

  @Parameters(
      arity = "0..1",
      paramLabel = "SQL",
      description = "Statements (default: standard input, or a prompt).")
  @Nullable String sql;

  @Option(
      names = {"-f", "--format"},
      description = "table (the default), csv, json or ndjson.")
  SqlRunner.Format format = SqlRunner.Format.TABLE;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A context key, such as live=false.")
  Map<String, String> context = new HashMap<>();

  @Option(
      names = "--strict",
      description =
          "Exit with 3 if an answer is stale, partial or lagging, or lacks rejected records.")
  boolean strict;

  @Override
  public Integer call() throws IOException {
    Output output = RouterOptions.output();
    SqlRunner runner = new SqlRunner(router.api(), output, format, context);
    if (sql == null && Boolean.getBoolean("varve.typed")) {
      new SqlShell(runner, output).run();
    } else {
      runner.runAll(sql == null ? Texts.ofUtf8(System.in.readAllBytes(), "Standard input") : sql);
    }
    if (output.results().checkError()) {
      throw VarveException.badInput("The result could not be written in full");
    }
    return strict && runner.marked() ? EXIT_MARKED : 0;
  }
}
