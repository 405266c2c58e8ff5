package io.varve.meta.recovery;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.StoredImages;
import io.varve.meta.Beginnings;
import io.varve.meta.log.Mark;
import io.varve.meta.log.Witness;
import io.varve.objects.ObjectStore;
import io.varve.timeline.catalog.CatalogImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one step in which a restore takes effect.
 *
 * @param source the last mark of the history that the state comes from
 * @param seen a commit that some node has seen, perhaps of a history that storage has no trace of
 * @param kept the backups that still have their files
 */
record Opening(ObjectStore storage, Mark source, CatalogImage state, long seen, List<Long> kept) {
  private static final Logger LOG = LoggerFactory.getLogger(Opening.class);
  private static final Instant LEAD_BEGINS = Instant.parse("2026-01-01T00:00:00Z");

  /** So a lead grows faster than a cluster commits, and starts again after 35 years. */
  private static final Duration TIME_A_COMMIT = Duration.ofNanos(32_000);

  /**
   * Begins the incarnation after a mark's in this storage.
   *
   * @return the last mark before it, or null if that was not allowed
   */
  @Nullable Mark make(Mark after, Predicate<Mark> allowed) {
    CatalogImage beginning = state.restored(Math.max(highestCommit(), seen), kept, lead());
    Mark open =
        Mark.opening(after.incarnation() + step(after) + skipped(), beginning.timeline().commit());
    Beginnings beginnings = new Beginnings(storage);
    Witness witness = new Witness(storage, Clock.SYSTEM);
    beginnings.write(open, beginning, scratch());
    Mark ended = witness.open(open, allowed);
    try {
      witness.endGivingWay();
      if (ended == null) {
        beginnings.delete(open);
      } else {
        deleteBackupsGivenUp(beginning);
        beginnings.deleteRivalsOf(open);
      }
    } catch (VarveException e) {
      LOG.debug("Could not delete what no longer counts", e);
    }
    return ended;
  }

  /**
   * An old copy of storage has no trace of the restores since, but time has passed. So an
   * incarnation's commits begin later the later it does, past those of any that had its number.
   */
  private static long lead() {
    long commits = Duration.between(LEAD_BEGINS, Instant.now()).dividedBy(TIME_A_COMMIT);
    return Math.floorMod(commits, CatalogImage.MAX_LEAD);
  }

  /** A damaged mark may have begun an incarnation, whose numbers must not be used again. */
  private static int step(Mark last) {
    return last.kind() == Mark.Kind.UNREADABLE ? 2 : 1;
  }

  /** The incarnations that only nodes knew of, and that replicas may still have logs of. */
  private long skipped() {
    long stored = Math.max(highestCommit(), state.timeline().commit());
    return Math.max(0, CatalogImage.incarnationsUpTo(seen) - CatalogImage.incarnationsUpTo(stored));
  }

  private long highestCommit() {
    return step(source) == 1
        ? source.commit()
        : state.restored(source.commit(), kept).timeline().commit();
  }

  private void deleteBackupsGivenUp(CatalogImage beginning) {
    StoredImages backups = StoredImages.backups(storage);
    backups.list().stream()
        .map(StoredImages.Stored::number)
        .filter(n -> n < beginning.timeline().commit() && !beginning.backups().contains(n))
        .forEach(backups::delete);
  }

  static void store(StoredImages backups, CatalogImage state) {
    backups.write(state.timeline().commit(), state, scratch());
  }

  static Path scratch() {
    try {
      return Files.createTempFile("varve-restore", null);
    } catch (IOException e) {
      throw noScratch(e);
    }
  }

  static VarveException noScratch(IOException e) {
    return new VarveException(ErrorCode.UNAVAILABLE, "Cannot use a temporary file: " + e, e);
  }
}
