package io.varve.cli.data;

import io.varve.base.VarveException;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What load, export and backfill share. */
sealed class TransferOptions permits UploadOptions {
  private static final int MAX_PARALLEL = 32;

  @Parameters(index = "0", paramLabel = "TABLE", description = "The table, which must exist.")
  String table = "";

  @Option(
      names = "--parallel",
      paramLabel = "N",
      description = "Requests at a time, up to 32 (default: 16, or 4 for an export).")
  int requests;

  TransferOptions() {
    this(4);
  }

  TransferOptions(int requests) {
    this.requests = requests;
  }

  int parallel() {
    if (requests < 1 || requests > MAX_PARALLEL) {
      throw VarveException.badInput("--parallel must be from 1 to " + MAX_PARALLEL);
    }
    return requests;
  }
}
