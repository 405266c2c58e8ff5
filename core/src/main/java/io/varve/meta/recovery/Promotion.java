package io.varve.meta.recovery;

import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.node.Identity;
import io.varve.meta.Verify;
import io.varve.meta.log.Mark;
import io.varve.meta.recovery.Standby.Whole;
import io.varve.objects.ObjectStore;
import io.varve.timeline.FileRef;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.KnownStores;
import io.varve.timeline.catalog.NeededFile;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Makes a {@link Standby} a cluster of its own. It needs nothing but the standby's storage, and
 * takes effect in one put, so it may be killed and run again.
 *
 * @param acceptsLoss whether to go on although files are missing
 */
public record Promotion(ObjectStore objects, boolean acceptsLoss) {
  /** Reads every file, and changes nothing. A follower may be running. */
  public PromotionReport preview() {
    return inspect(true).report();
  }

  /** Refuses a standby that lacks files, and changes nothing. */
  void requireWhole() {
    requireAskedFor(inspect(false).report());
  }

  /** Checks first, while its followers can still mend the standby. */
  public PromotionReport run() {
    return run(false);
  }

  /**
   * @param isLevel whether the standby has the last commit that the original will ever make
   */
  PromotionReport run(boolean isLevel) {
    requireWhole();
    Standby standby = new Standby(objects);
    if (!isLevel && !acceptsLoss && standby.isUnawaited()) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "The standby's follower could not write to the original, so no erasure has waited for it, and rows that were erased since its commit would be back. Nothing was changed. Give --from, or add --accept-loss and repeat those erasures.");
    }
    standby.fence();
    Inspected last = inspect(false);
    PromotionReport report = isLevel ? last.report().ofALevelStandby() : last.report();
    requireAskedFor(report);
    CatalogImage state = report.beginning();
    // The original's stores keep their rows, so an erasure must wait until they are forgotten.
    Copy.found(
        objects,
        KnownStores.carriedBack(state, state),
        Mark.opening(0, report.seenCommit()),
        state.protocol());
    // Only the promotion that took effect knows which state counts.
    try {
      standby.deleteStates(_ -> true, () -> {});
      standby.badObjects().forEach(standby::forgetBad);
      last.files().deleteDead(state, NeededFile.in(state), () -> {});
    } catch (VarveException _) {
      // The new cluster finds them as orphans.
    }
    return report;
  }

  /** Fails with {@code CONFLICT} unless this is a standby of the cluster in that storage. */
  public void requireStandbyOf(ObjectStore original) {
    UUID cluster = Identity.storedIn(original);
    if (cluster == null) {
      throw new VarveException(ErrorCode.NOT_FOUND, "Its location holds no cluster");
    }
    new Standby(objects).requireNoCluster();
    if (!Standby.originOf(cluster).equals(new Standby(objects).origin())) {
      throw new VarveException(
          ErrorCode.CONFLICT, "This is no standby of cluster " + cluster + ", which --from names");
    }
  }

  private record Inspected(PromotionReport report, CopiedFiles files) {}

  private Inspected inspect(boolean readContents) {
    Whole whole = newest();
    CopiedFiles files = new CopiedFiles(objects);
    Set<String> bad = new Standby(objects).badObjects();
    Map<Boolean, List<NeededFile>> toRead =
        NeededFile.in(whole.state()).stream()
            .collect(partitioningBy(each -> readContents || bad.contains(each.file().key())));
    List<Verify.Fault> faults =
        toRead.entrySet().stream()
            .flatMap(part -> files.faultsOf(part.getValue(), part.getKey()).stream())
            .toList();
    if (!faults.isEmpty() && readContents) {
      // That takes so long that a follower deletes some meanwhile.
      Set<FileRef> later =
          NeededFile.in(newest().state()).stream().map(NeededFile::file).collect(toSet());
      faults = faults.stream().filter(fault -> later.contains(fault.file())).toList();
    } else if (!faults.isEmpty() && !acceptsLoss && !newest().sighting().equals(whole.sighting())) {
      return inspect(false);
    }
    return new Inspected(PromotionReport.of(whole, new Standby(objects).seen(), faults), files);
  }

  private Whole newest() {
    Standby standby = new Standby(objects);
    Whole whole = standby.newest();
    standby.requireNoCluster();
    if (whole == null) {
      throw new VarveException(
          ErrorCode.NOT_FOUND,
          "This location holds no standby with a whole commit. `bin/varve restore --to LOCATION --follow` makes one.");
    }
    return whole;
  }

  private void requireAskedFor(PromotionReport report) {
    if (!report.faults().isEmpty() && !acceptsLoss) {
      throw new VarveException(
          ErrorCode.DAMAGED,
          "The standby lacks %d files, such as %s. --dry-run lists them. Put them back, or to go on without them, add --accept-loss."
              .formatted(report.faults().size(), report.faults().getFirst()));
    }
  }
}
