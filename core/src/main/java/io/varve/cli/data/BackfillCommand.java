package io.varve.cli.data;

import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.client.Backfill;
import io.varve.client.LakeBackfill;
import io.varve.input.BackfillGuards;
import io.varve.router.api.Intervals;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backfill",
    description = {
      "Replaces an interval's rows with those of files, all at once.",
      "A FILE may be a folder. The cluster itself reads one s3:// or file:// URI."
    })
public final class BackfillCommand implements Runnable {
  @Mixin final RouterOptions router = new RouterOptions();
  @Mixin final UploadOptions upload = new UploadOptions();

  @Option(
      names = "--lock",
      paramLabel = "FILE.lock",
      description = "From export --lock: replaces just the exported rows.")
  @Nullable Path lockFile;

  @Option(
      names = "--interval",
      description = "For files from elsewhere: the whole buckets to fill.")
  @Nullable String interval;

  @Option(names = "--overwrite", description = "With --interval: discard the rows that are there.")
  boolean overwrite;

  @Option(
      names = "--again",
      description = "With --overwrite: discard changes since an earlier run with these files.")
  boolean again;

  @Option(
      names = "--ignore-streams",
      description = "With --interval: do not wait for the table's streams to catch up.")
  boolean ignoreStreams;

  @Option(names = "--reopen", description = "With --interval: change a closed period.")
  boolean reopen;

  @Option(names = "--allow-empty", description = "Accept files that hold no rows.")
  boolean allowEmpty;

  @Option(
      names = "--allow-null",
      paramLabel = "COLUMN",
      split = ",",
      description = "Accept files that leave these columns null, though they have values now.")
  Set<String> allowNull = new HashSet<>();

  @Override
  public void run() {
    boolean locked =
        lockFile != null && interval == null && !overwrite && !again && !ignoreStreams && !reopen;
    if (!locked && (lockFile != null || interval == null)) {
      throw VarveException.badInput(
          "Give either --lock with the file that 'varve export --lock' wrote, or --interval and perhaps --overwrite");
    }
    var allowed = new BackfillGuards.Allowed(allowEmpty, allowNull);
    if (upload.files.stream().noneMatch(LakeBackfill::isUri)) {
      var backfill =
          Backfill.of(
              router.api(),
              upload.table,
              upload.paths(),
              upload.skipReaders,
              upload.rows,
              allowed,
              upload.parallel(),
              RouterOptions.output());
      start(backfill::underLock, backfill::over);
    } else if (upload.files.size() == 1) {
      var backfill =
          new LakeBackfill(
              router.api(),
              upload.table,
              upload.files.getFirst(),
              upload.skipReaders,
              upload.rows,
              allowed,
              RouterOptions.output());
      start(backfill::underLock, backfill::over);
    } else {
      throw VarveException.badInput("Give one URI, and no file beside it");
    }
  }

  private void start(Consumer<Path> underLock, BiConsumer<Interval, Backfill.Consent> over) {
    if (lockFile != null) {
      underLock.accept(lockFile);
    } else {
      over.accept(
          Intervals.parse(interval), new Backfill.Consent(overwrite, again, ignoreStreams, reopen));
    }
  }
}
