package io.varve.cli.data;

import io.varve.input.RowKind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What load and backfill share. */
final class UploadOptions extends TransferOptions {
  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      description = "NDJSON, CSV or Parquet, gzipped or not, or a directory of them.")
  List<String> files = new ArrayList<>();

  @Option(
      names = "--rows",
      paramLabel = "events|stored",
      description = "Whether the table's expr and where apply (default: as the export mark says).")
  @Nullable RowKind rows;

  @Option(
      names = "--skip-readers",
      description = "Pass over the exports of tokens that may not write.")
  boolean skipReaders;

  UploadOptions() {
    super(16);
  }

  List<Path> paths() {
    return files.stream().map(Path::of).toList();
  }
}
