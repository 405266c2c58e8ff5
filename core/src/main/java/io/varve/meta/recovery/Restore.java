package io.varve.meta.recovery;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.metadata.StoredImages.Stored;
import io.varve.cluster.node.Identity;
import io.varve.meta.Replay;
import io.varve.meta.log.Mark;
import io.varve.meta.log.Witness;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.catalog.CatalogImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Starts a new incarnation of metadata from a backup, and the log that the witness has kept since.
 * It works on object storage alone: replicas find the new incarnation there, whether or not they
 * are running.
 */
public final class Restore {
  private static final int PARALLEL_COPIES = 8;

  private final ObjectStore objects;
  private final Witness witness;
  private final @Nullable Long wanted;
  private final boolean replays;

  /** A backup, and why each newer one was passed over. */
  private record Choice(Stored backup, CatalogImage image, List<String> skipped) {}

  /**
   * @param wanted the commit of the backup to use, or null for the newest that can be read
   * @param replays whether to apply what was committed after it, and not go back
   */
  public Restore(ObjectStore objects, @Nullable Long wanted, boolean replays) {
    this.replays = replays;
    this.wanted = wanted;
    this.objects = objects;
    this.witness = new Witness(objects, Clock.SYSTEM);
  }

  /** What a restore would lose if it ran now. Changes nothing. */
  public RestoreReport preview() {
    Mark last = witness.read();
    return report(objects, bringUpTo(last, choose()), last);
  }

  /** May be run again if it is cut short. */
  public RestoreReport run() {
    choose(); // Without a backup, the old incarnation must be left alone.
    Mark seal = witness.seal();
    Choice choice = bringUpTo(seal, choose()); // Its leader may have replaced the backup meanwhile.
    RestoreReport report = report(objects, choice, seal);
    // The new incarnation keeps the files of this state alone, so it must be a backup too.
    write(StoredImages.backups(objects), choice.image().timeline().commit(), choice.image());
    Identity.establishIn(objects, choice.image().cluster());
    begin(objects, seal, choice.image().restored(seal.commit()));
    return report;
  }

  /**
   * Makes a new cluster in other storage from the backup and its files, and changes nothing here.
   * May be run again if it is cut short while it copies them.
   */
  public RestoreReport copyTo(ObjectStore target) {
    if (!target.list("meta/").isEmpty()) {
      throw new VarveException(ErrorCode.CONFLICT, "The other location already holds a cluster");
    }
    Mark last = witness.read();
    Choice choice = bringUpTo(last, choose());
    CatalogImage image = choice.image().ofNoCluster();
    objects.list(ObjectKeys.PREFIX).stream()
        .filter(object -> !image.unaccounted(object.key()))
        .gather(Gatherers.mapConcurrent(PARALLEL_COPIES, object -> copy(object, target)))
        .forEach(_ -> {});
    RestoreReport report = report(target, choice, last);
    if (!report.faults().isEmpty()) {
      throw new VarveException(
          ErrorCode.DAMAGED,
          "The copy lacks %d segments, such as %s. If a running cluster has deleted them meanwhile, run this again."
              .formatted(report.faults().size(), report.faults().getFirst()));
    }
    write(StoredImages.backups(target), image.timeline().commit(), image);
    begin(target, new Witness(target, Clock.SYSTEM).seal(), image.restored(last.commit()));
    Identity.establishIn(target, null);
    return report;
  }

  /** False if the object is gone, as one that the backup only remembers as hidden may be. */
  private boolean copy(ObjectInfo object, ObjectStore target) {
    Path scratch = scratch();
    try {
      objects.download(object.key(), 0, object.size(), scratch);
      target.put(object.key(), scratch);
      return true;
    } catch (VarveException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        return false;
      }
      throw e;
    } finally {
      scratch.toFile().delete();
    }
  }

  private static void begin(ObjectStore storage, Mark seal, CatalogImage beginning) {
    StoredImages beginnings = StoredImages.beginnings(storage);
    write(beginnings, seal.incarnation() + 1, beginning);
    new Witness(storage, Clock.SYSTEM).reopen(seal, beginning.timeline().commit());
    beginnings.list().stream()
        .filter(old -> old.number() <= seal.incarnation())
        .forEach(old -> beginnings.delete(old.number()));
  }

  private static void write(StoredImages images, long number, CatalogImage image) {
    try {
      images.write(number, image, scratch());
    } catch (IOException e) {
      throw noScratch(e);
    }
  }

  private static Path scratch() {
    try {
      return Files.createTempFile("varve-restore", null);
    } catch (IOException e) {
      throw noScratch(e);
    }
  }

  private static VarveException noScratch(IOException cause) {
    return new VarveException(
        ErrorCode.UNAVAILABLE, "Cannot use a temporary file: " + cause, cause);
  }

  /** A state short of the last may name files that are gone, and the backup is then the better. */
  private Choice bringUpTo(Mark last, Choice choice) {
    if (!replays) {
      return choice;
    }
    CatalogImage image =
        Replay.onto(
            choice.image(), witness.entriesAfter(choice.backup().number(), last.incarnation()));
    boolean usable =
        image.timeline().commit() >= last.commit()
            || new Verify(objects, false).run(image::timeline).faults().isEmpty();
    return usable ? new Choice(choice.backup(), image, choice.skipped()) : choice;
  }

  private Choice choose() {
    StoredImages backups = StoredImages.backups(objects);
    List<Stored> all = backups.list().reversed();
    List<String> skipped = new ArrayList<>();
    for (Stored backup : all) {
      try {
        if (wanted == null || wanted == backup.number()) {
          return new Choice(backup, requireOwn(backups.read(backup.number())), skipped);
        }
      } catch (VarveException e) {
        if (e.code() != ErrorCode.DAMAGED) {
          throw e;
        }
        skipped.add(e.getMessage());
      }
    }
    String which =
        wanted == null
            ? ""
            : " of commit %d. It has those of %s"
                .formatted(wanted, all.stream().map(Stored::number).toList());
    throw new VarveException(
        ErrorCode.NOT_FOUND,
        ("Object storage holds no readable backup" + which + ". " + String.join(". ", skipped))
            .strip());
  }

  private CatalogImage requireOwn(CatalogImage backup) {
    UUID own = backup.cluster();
    UUID stored = Identity.storedIn(objects);
    if (own != null && stored != null && !own.equals(stored)) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "The backup of commit %d is of cluster %s, and this storage belongs to cluster %s"
              .formatted(backup.timeline().commit(), own, stored));
    }
    return backup;
  }

  private static RestoreReport report(ObjectStore objects, Choice choice, Mark last) {
    CatalogImage image = choice.image();
    List<ObjectInfo> unnamed =
        objects.list(ObjectKeys.PREFIX).stream().filter(o -> image.unaccounted(o.key())).toList();
    return new RestoreReport(
        image,
        choice.backup(),
        last.commit(),
        choice.skipped(),
        unnamed,
        new Verify(objects, false).run(image::timeline).faults());
  }
}
