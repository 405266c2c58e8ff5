package io.varve.cli.admin;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} of every command that works on a local cluster. */
final class ClusterDirOption {
  @Option(names = "--dir", description = "The cluster's folder (default: ${DEFAULT-VALUE}).")
  Path dir = Path.of("varve-data");
}
