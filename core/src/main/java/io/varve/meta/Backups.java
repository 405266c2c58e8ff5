package io.varve.meta;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.metadata.StoredImages.Stored;
import io.varve.meta.log.Archive;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Copies the catalog to object storage. A backup's files are pinned before it is written, and let
 * go after it is deleted, so any backup that exists can be restored.
 */
final class Backups {
  private static final Duration CHECK_EVERY = Duration.ofSeconds(1);

  private final Leader leader;
  private final StoredImages stored;
  private final Archive archive;
  private final Path scratch;
  private final Duration every;
  private final long kept;
  private final Loop loop;
  private final long startedMillis;
  private volatile long takenNanos;
  private volatile boolean knowsLatest;

  Backups(
      Leader leader,
      StoredImages stored,
      Archive archive,
      Path scratch,
      Duration every,
      long kept,
      Loop loop) {
    this.leader = leader;
    this.stored = stored;
    this.archive = archive;
    this.scratch = scratch;
    this.every = every;
    this.kept = kept;
    this.loop = loop;
    startedMillis = loop.wallMillis();
  }

  void start() {
    loop.execute(() -> leader.repeat(loop, CHECK_EVERY, "back metadata up", this::takeIfDue));
  }

  CompletableFuture<Long> takeNow() {
    return CompletableFuture.supplyAsync(this::take, loop);
  }

  double ageSeconds() {
    return knowsLatest && leader.leads() ? (loop.nanos() - takenNanos) / 1e9 : Double.NaN;
  }

  private void takeIfDue() {
    if (knowsLatest && loop.nanos() - takenNanos < every.toNanos()) {
      return;
    }
    // Another leader may have taken one since. One from before a restore is no longer pinned, and
    // the log since one from before this process may have gaps, as after an upgrade from 0.1.0.
    List<Stored> all = stored.list();
    long ageMillis = all.isEmpty() ? -1 : loop.wallMillis() - all.getLast().taken().toEpochMilli();
    if (ageMillis >= 0
        && ageMillis < every.minus(CHECK_EVERY).toMillis()
        && all.getLast().taken().toEpochMilli() >= startedMillis
        && leader.image().backups().contains(all.getLast().number())) {
      takenNanos = loop.nanos() - Duration.ofMillis(ageMillis).toNanos();
      knowsLatest = true;
    } else {
      take();
    }
  }

  private long take() {
    CatalogImage image = leader.confirmedImage();
    long commit = image.timeline().commit();
    long request = ThreadLocalRandom.current().nextLong();
    prune(commit); // A run of failed uploads must not pile up pins.
    leader.submit(new Command.KeepBackup(request, commit, image.timeline().nextOrigin()));
    try {
      stored.write(commit, image, scratch);
    } catch (IOException e) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "Could not write " + scratch + ": " + e, e);
    }
    takenNanos = loop.nanos();
    knowsLatest = true;
    prune(commit);
    return commit;
  }

  /** Leaves the newest backups, and unpins the files of every other one up to a commit. */
  private void prune(long through) {
    List<Long> all = stored.list().stream().map(Stored::number).toList();
    List<Long> pinned = leader.confirmedImage().backups();
    List<Long> keep = all.reversed().stream().filter(pinned::contains).limit(kept).toList();
    if (!keep.isEmpty()) {
      all.stream().filter(n -> n <= through && !keep.contains(n)).forEach(stored::delete);
      archive.deleteThrough(keep.getLast());
    }
    pinned.stream()
        .filter(commit -> commit <= through && !keep.contains(commit))
        .forEach(commit -> leader.submit(new Command.DropBackup(commit)));
  }
}
