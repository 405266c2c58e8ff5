package io.varve.meta;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.ObjectStore;
import io.varve.timeline.Condemned;
import io.varve.timeline.catalog.NeededFile;
import io.varve.timeline.command.Command;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the objects that the catalog has condemned, and that have their {@link Clearance}. The
 * catalog takes confirmations in order, so one object that cannot be deleted stays unconfirmed with
 * all later ones. Those are deleted all the same, but erasures wait, since nobody knows whose rows
 * it holds.
 */
final class Deletions {
  private static final int KEYS_A_COMMAND = 1000;
  private static final int PARALLEL_DELETES = 32;

  /** The oldest object that could not be deleted, and how far later ones have been tried. */
  private record Stuck(Condemned file, VarveException why, long triedThrough, boolean alone) {}

  private final Leader leader;
  private final ObjectStore objects;
  private final Clearance clearance;
  private final AtomicLong deleted = new AtomicLong();
  private volatile @Nullable Stuck stuck;

  Deletions(Leader leader, ObjectStore objects, Clearance clearance) {
    this.clearance = clearance;
    this.leader = leader;
    this.objects = objects;
  }

  long count() {
    return deleted.get();
  }

  /** What an operator must know, or null. Any thread may ask. */
  @Nullable String problem() {
    Stuck now = stuck;
    return now == null || !now.alone() || !isOldest(now.file())
        ? null
        : "An object that the catalog has let go of cannot be deleted, so erasures do not complete. "
            + now.why().getMessage();
  }

  /** As {@link #run}, unless a large catalog was checked only just now. */
  void runIfRested() {
    if (clearance.hasRested()) {
      run();
    }
  }

  /** Fails unless everything that is condemned has gone. It blocks. */
  void run() {
    Stuck earlier = stuck;
    if (earlier != null && isOldest(earlier.file())) {
      retry(earlier);
    }
    stuck = null;
    while (!leader.image().condemned(1).isEmpty()) {
      List<Condemned> files = leader.confirmedImage().condemned(KEYS_A_COMMAND);
      List<Optional<VarveException>> failures = delete(files);
      int gone = (int) failures.stream().takeWhile(Optional::isEmpty).count();
      if (gone > 0) {
        leader.submit(new Command.ConfirmDeleted(files.get(gone - 1).number()));
      }
      if (gone < files.size()) {
        VarveException why = failures.get(gone).orElseThrow();
        stuck = new Stuck(files.get(gone), why, files.getLast().number(), false);
        throw why;
      }
      if (gone < KEYS_A_COMMAND) {
        return;
      }
    }
  }

  private void retry(Stuck earlier) {
    List<Condemned> oldest = leader.confirmedImage().condemned(1);
    Optional<VarveException> why = delete(oldest).stream().flatMap(Optional::stream).findAny();
    if (why.isPresent()) {
      boolean alone = servesReads();
      long tried = alone ? deleteAfter(earlier.triedThrough()) : earlier.triedThrough();
      stuck = new Stuck(earlier.file(), why.get(), tried, alone);
      throw why.get();
    }
  }

  /** Gives the number of the last that it tried. */
  private long deleteAfter(long number) {
    long tried = number;
    List<Condemned> files;
    do {
      files = leader.confirmedImage().condemnedAfter(tried, KEYS_A_COMMAND);
      var _ = delete(files);
      tried = files.isEmpty() ? tried : files.getLast().number();
    } while (files.size() == KEYS_A_COMMAND);
    return tried;
  }

  /** An outage is reported elsewhere, and is no time to try every object. */
  private boolean servesReads() {
    try {
      var _ = objects.has(ObjectStore.ID_KEY);
      return true;
    } catch (VarveException _) {
      return false;
    }
  }

  private boolean isOldest(Condemned file) {
    return leader.image().condemned(1).equals(List.of(file));
  }

  private List<Optional<VarveException>> delete(List<Condemned> files) {
    Map<String, NeededFile> needed = clearance.neededOf(files);
    return files.stream()
        .gather(
            Gatherers.mapConcurrent(PARALLEL_DELETES, file -> delete(file, needed.get(file.key()))))
        .toList();
  }

  private Optional<VarveException> delete(Condemned file, @Nullable NeededFile need) {
    if (need != null) {
      return Optional.of(
          new VarveException(
              ErrorCode.INTERNAL,
              "Object %s is kept, because it is still needed for %s. That is a bug: please report it"
                  .formatted(file.key(), need.what())));
    }
    try {
      objects.delete(file.key());
      deleted.incrementAndGet();
      return Optional.empty();
    } catch (VarveException failure) {
      return Optional.of(failure);
    }
  }
}
