package io.varve.cli.data;

import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.client.Export;
import io.varve.router.api.Intervals;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Writes a table's acknowledged rows to a file.")
public final class ExportCommand implements Runnable {
  @Mixin final RouterOptions router = new RouterOptions();
  @Mixin final TransferOptions transfer = new TransferOptions();

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "Ends in .ndjson, .csv or .parquet, and then perhaps .gz.")
  Path file = Path.of("");

  @Option(names = "--interval", description = "Such as 2027-01-05T10:00Z/PT1H (default: all time).")
  @Nullable String interval;

  @Option(
      names = "--snapshot",
      paramLabel = "NAME",
      description = "Export a named snapshot's rows.")
  @Nullable String snapshot;

  @Option(
      names = "--lock",
      description = "Lock the interval for a backfill, and write FILE.lock. Appends go on.")
  boolean lock;

  @Option(
      names = "--lock-hours",
      paramLabel = "N",
      description = "When an unused lock ends (default: ${DEFAULT-VALUE}).")
  int lockHours = 24;

  @Option(names = "--reopen", description = "With --lock: the backfill may change a closed period.")
  boolean reopen;

  @Override
  public void run() {
    Interval asked = interval == null ? null : Intervals.parse(interval);
    if (lock && snapshot != null) {
      throw VarveException.badInput(
          "A backfill starts from the current rows: give --lock or --snapshot, not both");
    }
    Export export =
        new Export(
            router.api(), transfer.table, snapshot, transfer.parallel(), RouterOptions.output());
    if (!lock) {
      export.unlocked(asked, file);
    } else if (asked != null) {
      export.locked(asked, file, Duration.ofHours(lockHours), reopen);
    } else {
      throw VarveException.badInput("--lock needs an --interval of whole buckets");
    }
  }
}
