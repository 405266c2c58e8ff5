package io.varve.meta;

import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.metadata.StoredImages.Stored;
import io.varve.meta.log.Archive;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the catalog to object storage. A backup's files are pinned before it is written, and let
 * go after it is deleted, so any backup that exists can be restored.
 */
final class Backups {
  private static final Logger LOG = LoggerFactory.getLogger(Backups.class);
  private static final Duration CHECK_EVERY = Duration.ofSeconds(1);
  private static final Duration HOLDS_EVERY = Duration.ofSeconds(5);

  /** They share most of their memory with the catalog, and less as they age. */
  private static final int STATES_REMEMBERED = 4;

  private final Leader leader;
  private final StoredImages stored;
  private final Archive archive;
  private final Holds holds;
  private final Path scratch;
  private final Duration every;
  private final long kept;
  private final Loop loop;
  private volatile List<CatalogImage> states = List.of();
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
    this.holds = new Holds(stored.objects());
    this.scratch = scratch;
    this.every = every;
    this.kept = kept;
    this.loop = loop;
  }

  void start() {
    scratch.toFile().delete(); // An earlier release may have been killed while it wrote one.
    loop.execute(() -> leader.repeat(loop, CHECK_EVERY, "back metadata up", this::takeIfDue));
    loop.execute(() -> leader.repeat(loop, HOLDS_EVERY, "keep a copy's files", this::pinHeld));
    loop.execute(this::forgetUnlessLeading);
  }

  /** Those of the latest backups that this replica has taken since it leads, newest first. */
  List<CatalogImage> states() {
    return states;
  }

  private void forgetUnlessLeading() {
    if (!leader.leads()) {
      states = List.of();
    }
    loop.schedule(CHECK_EVERY, this::forgetUnlessLeading);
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
    // An earlier leader's counts, or else a few restarts would push out all older backups.
    List<Stored> all = stored.list();
    CatalogImage image = leader.image();
    long first = CatalogImage.firstCommitOfIncarnationAt(image.timeline().commit());
    long ageMillis =
        all.reversed().stream()
            .filter(each -> each.number() >= first && image.backups().contains(each.number()))
            .mapToLong(each -> loop.wallMillis() - each.taken().toEpochMilli())
            .findFirst()
            .orElse(-1);
    if (ageMillis >= 0 && ageMillis < every.minus(CHECK_EVERY).toMillis()) {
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
    // The rules before version 5 let go of a backed-up job's input.
    if (image.protocol() >= 5) {
      states = Stream.concat(Stream.of(image), states.stream()).limit(STATES_REMEMBERED).toList();
    }
    stored.write(commit, image, scratch);
    takenNanos = loop.nanos();
    knowsLatest = true;
    prune(commit);
    return commit;
  }

  /** Well within the grace, through which the files of a recent commit stay anyway. */
  private void pinHeld() {
    for (long commit : held()) {
      CatalogImage image = leader.image();
      if (commit <= image.timeline().commit() && !image.backups().contains(commit)) {
        long request = ThreadLocalRandom.current().nextLong();
        // If it comes too late and is refused, the holder finds that files are gone.
        leader
            .proposer()
            .submit(new Command.KeepBackup(request, commit, image.timeline().nextOrigin()))
            .join();
      }
    }
  }

  private Set<Long> held() {
    return holds.commitsAt(Instant.ofEpochMilli(loop.wallMillis()));
  }

  /** Leaves the newest backups and what is held, and unpins all else up to a commit. */
  private void prune(long through) {
    List<Long> all = stored.list().stream().map(Stored::number).toList();
    List<Long> pinned = leader.confirmedImage().backups();
    List<Long> newest = all.reversed().stream().filter(pinned::contains).limit(kept).toList();
    Set<Long> held = held();
    Predicate<Long> goes = n -> n <= through && !newest.contains(n) && !held.contains(n);
    Set<Long> undeleted = new HashSet<>();
    if (!newest.isEmpty()) {
      all.stream().filter(goes).filter(n -> !tryTo(() -> stored.delete(n))).forEach(undeleted::add);
      tryTo(() -> archive.deleteThrough(newest.getLast()));
    }
    List<Long> dropped = pinned.stream().filter(goes.and(n -> !undeleted.contains(n))).toList();
    states = states.stream().filter(each -> !dropped.contains(each.timeline().commit())).toList();
    dropped.forEach(commit -> leader.submit(new Command.DropBackup(commit)));
  }

  /** What cannot be deleted waits for the next backup, and must not prevent it. */
  private static boolean tryTo(Runnable delete) {
    try {
      delete.run();
      return true;
    } catch (VarveException e) {
      LOG.warn("Could not delete what a backup has made needless: {}", e.getMessage());
      return false;
    }
  }
}
