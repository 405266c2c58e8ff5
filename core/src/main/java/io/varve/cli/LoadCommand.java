package io.varve.cli;

import io.varve.client.Load;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "load",
    description = "Appends files to a table. Running it again adds only what is missing.")
final class LoadCommand implements Runnable {
  @Mixin final RouterOptions router = new RouterOptions();
  @Mixin final TransferOptions transfer = new TransferOptions();

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      description = "NDJSON, CSV or Parquet, gzipped or not.")
  List<Path> files = new ArrayList<>();

  @Option(names = "--check", description = "Only read the files, and report the first bad row.")
  boolean check;

  @Option(
      names = "--as",
      paramLabel = "NAME",
      description = "Names this load. Under a new name, a file is loaded once more.")
  String label = "";

  @Override
  public void run() {
    Load load = new Load(router.api(), transfer.table, transfer.parallel(), RouterOptions.output());
    if (check) {
      load.check(files);
    } else {
      load.run(files, label);
    }
  }
}
