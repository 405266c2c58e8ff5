package io.varve.cli.data;

import io.varve.client.Api;
import io.varve.client.LaggingStreams;
import io.varve.client.Load;
import io.varve.input.NamedFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "load",
    description = "Appends files to a table. Running it again adds only what is missing.")
public final class LoadCommand implements Callable<Integer> {
  private static final int NOT_LOADED = 3;

  @Mixin final RouterOptions router = new RouterOptions();
  @Mixin final UploadOptions upload = new UploadOptions();

  @Option(names = "--check", description = "Only read the files, and report the first bad row.")
  boolean check;

  @Option(
      names = "--as",
      paramLabel = "NAME",
      description = "Names this load. Under a new name, a file is loaded once more.")
  String label = "";

  @Option(
      names = "--ignore-streams",
      description = "Load although a stream of the table is stalled or lags.")
  boolean ignoreStreams;

  @Override
  public Integer call() {
    Api api = router.api();
    Load load = new Load(api, upload.table, upload.rows, upload.parallel(), RouterOptions.output());
    List<Path> files = NamedFiles.find(upload.paths(), upload.skipReaders);
    if (check) {
      load.check(files);
      return 0;
    }
    if (!ignoreStreams) {
      LaggingStreams.requireNoneOf(api, upload.table);
    }
    return load.run(files, label) ? 0 : NOT_LOADED;
  }
}
