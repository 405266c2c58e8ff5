package io.varve.meta.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.node.Identity;
import io.varve.cluster.node.UpgradeMarks;
import io.varve.meta.UnfinishedCopy;
import io.varve.meta.Verify;
import io.varve.meta.log.Mark;
import io.varve.meta.log.Witness;
import io.varve.objects.ObjectStore;
import io.varve.timeline.FileRef;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.KnownStores;
import io.varve.timeline.catalog.NeededFile;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * Makes a new cluster from a state and its files. The target holds no cluster until the last step,
 * and a second run goes on where the first one stopped.
 *
 * @param origin says whose files the target has, and what kind of copy it is
 */
record Copy(ObjectStore target, String origin) {
  /** Fails unless the target is empty, or holds an unfinished copy of the same origin. */
  void requireRoom() {
    if (!new Witness(target, Clock.SYSTEM).isBlank()) {
      throw holdsACluster(target);
    }
    boolean room =
        target.has(UnfinishedCopy.ORIGIN)
            ? Arrays.equals(target.get(UnfinishedCopy.ORIGIN), origin.getBytes(UTF_8))
            : target.list("meta/").isEmpty() && target.list(ObjectKeys.PREFIX).isEmpty();
    if (!room) {
      throw new VarveException(
          ErrorCode.CONFLICT, "The other location is not empty, and holds no copy to go on with");
    }
  }

  /** Of two copies of different origins that begin on an empty target, one fails here. */
  void claim() {
    requireRoom();
    target.putIfAbsent(UnfinishedCopy.ORIGIN, origin.getBytes(UTF_8));
    requireRoom();
  }

  /**
   * @param last the source's last mark
   * @param accepted the faults that the source has
   */
  void make(ObjectStore source, CatalogImage state, Mark last, List<Verify.Fault> accepted) {
    claim();
    Set<FileRef> excused = accepted.stream().map(Verify.Fault::file).collect(toSet());
    List<Verify.Fault> lacking =
        new CopiedFiles(target)
            .fetch(source, NeededFile.in(state), () -> {}).stream()
                .filter(fault -> !excused.contains(fault.file()))
                .toList();
    if (!lacking.isEmpty()) {
      throw new VarveException(
          ErrorCode.DAMAGED,
          "The copy lacks %d files, such as %s. If a running cluster has deleted them meanwhile, run this again."
              .formatted(lacking.size(), lacking.getFirst()));
    }
    found(target, state, last, new UpgradeMarks(source).latest());
    target.delete(UnfinishedCopy.ORIGIN);
  }

  /** Begins a cluster, with an id of its own and no address of the original's, in one put. */
  static void found(ObjectStore target, CatalogImage original, Mark last, int protocol) {
    CatalogImage state = KnownStores.withoutAddresses(original.ofNoCluster());
    Opening.store(StoredImages.backups(target), state);
    new UpgradeMarks(target).add(protocol);
    Identity.establishIn(target, null);
    Opening opening = new Opening(target, last, state, 0, List.of());
    if (opening.make(Mark.NEW_CLUSTER, Mark.NEW_CLUSTER::equals) == null) {
      throw holdsACluster(target);
    }
  }

  static VarveException holdsACluster(ObjectStore target) {
    boolean founded =
        new Witness(target, Clock.SYSTEM).read().incarnation() == Mark.NEW_CLUSTER.incarnation();
    return new VarveException(
        ErrorCode.CONFLICT,
        founded
            ? "The other location already holds a cluster, which no copy has made. Copy to an empty location."
            : "The other location already holds a cluster. If an earlier copy or promotion made it, that is complete.");
  }
}
