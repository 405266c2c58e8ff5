package io.varve.meta.recovery;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.StoredImages;
import io.varve.cluster.StoredImages.Stored;
import io.varve.meta.log.Mark;
import io.varve.meta.log.Witness;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.timeline.CatalogImage;
import io.varve.timeline.ObjectKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts a new incarnation of metadata from the newest backup that can be read. It works on object
 * storage alone: replicas find the new incarnation there, whether or not they are running.
 */
public final class Restore {
  private final ObjectStore objects;
  private final Witness witness;

  /** A backup, and why each newer one was passed over. */
  private record Choice(Stored backup, CatalogImage image, List<String> skipped) {}

  public Restore(ObjectStore objects) {
    this.objects = objects;
    this.witness = new Witness(objects, Clock.SYSTEM);
  }

  /** What a restore would lose if it ran now. Changes nothing. */
  public RestoreReport preview() {
    return report(choose(), witness.read());
  }

  /** May be run again if it is cut short. */
  public RestoreReport run() {
    choose(); // Without a backup, the old incarnation must be left alone.
    Mark seal = witness.seal();
    Choice choice = choose(); // Its leader may have replaced the backup meanwhile.
    RestoreReport report = report(choice, seal);
    CatalogImage beginning = choice.image().restored(seal.commit());
    StoredImages beginnings = StoredImages.beginnings(objects);
    try {
      Path scratch = Files.createTempFile("varve-restore", null);
      beginnings.write(seal.incarnation() + 1, beginning, scratch);
    } catch (IOException e) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "Cannot use a temporary file: " + e, e);
    }
    witness.reopen(seal, beginning.timeline().commit());
    beginnings.list().stream()
        .filter(old -> old.number() <= seal.incarnation())
        .forEach(old -> beginnings.delete(old.number()));
    return report;
  }

  private Choice choose() {
    StoredImages backups = StoredImages.backups(objects);
    List<String> skipped = new ArrayList<>();
    for (Stored backup : backups.list().reversed()) {
      try {
        return new Choice(backup, backups.read(backup.number()), skipped);
      } catch (VarveException e) {
        if (e.code() != ErrorCode.DAMAGED) {
          throw e;
        }
        skipped.add(e.getMessage());
      }
    }
    throw new VarveException(
        ErrorCode.NOT_FOUND,
        ("Object storage holds no readable backup. " + String.join(". ", skipped)).strip());
  }

  private RestoreReport report(Choice choice, Mark last) {
    CatalogImage image = choice.image();
    List<ObjectInfo> unnamed =
        objects.list(ObjectKeys.PREFIX).stream().filter(o -> image.unaccounted(o.key())).toList();
    return new RestoreReport(
        image,
        choice.backup().taken(),
        last.commit(),
        choice.skipped(),
        unnamed,
        new Verify(objects, false).run(image::timeline).faults());
  }
}
