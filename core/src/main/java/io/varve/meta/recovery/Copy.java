package io.varve.meta.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.node.Identity;
import io.varve.cluster.node.UpgradeMarks;
import io.varve.meta.ManyFiles;
import io.varve.meta.UnfinishedCopy;
import io.varve.meta.Verify;
import io.varve.meta.log.Mark;
import io.varve.meta.log.Witness;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.objects.ScratchFiles;
import io.varve.timeline.FileRef;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.NeededFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes a new cluster from a state and its files. The target holds no cluster until the last step,
 * and a second run goes on where the first one stopped.
 */
record Copy(ObjectStore source, ObjectStore target) {
  /** Fails unless the target is empty, or holds an unfinished copy of this cluster. */
  void requireRoom() {
    if (!new Witness(target, Clock.SYSTEM).isBlank()) {
      throw holdsACluster();
    }
    boolean room =
        target.has(UnfinishedCopy.ORIGIN)
            ? Arrays.equals(target.get(UnfinishedCopy.ORIGIN), origin())
            : target.list("meta/").isEmpty() && target.list(ObjectKeys.PREFIX).isEmpty();
    if (!room) {
      throw new VarveException(
          ErrorCode.CONFLICT, "The other location is not empty, and holds no copy to go on with");
    }
  }

  /**
   * @param last the source's last mark
   * @param accepted the faults that the source has
   */
  void make(CatalogImage state, Mark last, List<Verify.Fault> accepted) {
    target.putIfAbsent(UnfinishedCopy.ORIGIN, origin());
    requireRoom();
    List<NeededFile> needed = NeededFile.in(state);
    copyFiles(needed.stream().map(each -> each.file().key()).collect(toSet()));
    Set<FileRef> excused = accepted.stream().map(Verify.Fault::file).collect(toSet());
    List<Verify.Fault> lacking =
        mend(
            needed.stream()
                .filter(each -> !excused.contains(each.file()) && !each.derived())
                .toList());
    if (!lacking.isEmpty()) {
      throw new VarveException(
          ErrorCode.DAMAGED,
          "The copy lacks %d files, such as %s. If a running cluster has deleted them meanwhile, run this again."
              .formatted(lacking.size(), lacking.getFirst()));
    }
    Opening.store(StoredImages.backups(target), state);
    new UpgradeMarks(target).add(new UpgradeMarks(source).latest());
    Identity.establishIn(target, null);
    Opening opening = new Opening(target, last, state, 0, List.of());
    if (opening.make(Mark.NEW_CLUSTER, Mark.NEW_CLUSTER::equals) == null) {
      throw holdsACluster();
    }
    target.delete(UnfinishedCopy.ORIGIN);
  }

  /**
   * Reads the copy's files. An earlier run may have copied one that the source has since had
   * mended.
   */
  private List<Verify.Fault> mend(List<NeededFile> needed) {
    Verify verify = new Verify(target, true);
    Set<String> faulty =
        verify.faultsOf(needed, Set.of()).stream()
            .map(fault -> fault.file().key())
            .collect(toSet());
    if (faulty.isEmpty()) {
      return List.of();
    }
    faulty.forEach(target::delete);
    copyFiles(faulty);
    return verify.faultsOf(
        needed.stream().filter(each -> faulty.contains(each.file().key())).toList(), Set.of());
  }

  private byte[] origin() {
    return String.valueOf(Identity.readableIn(source)).getBytes(UTF_8);
  }

  private VarveException holdsACluster() {
    boolean founded =
        new Witness(target, Clock.SYSTEM).read().incarnation() == Mark.NEW_CLUSTER.incarnation();
    return new VarveException(
        ErrorCode.CONFLICT,
        founded
            ? "The other location already holds a cluster, which no copy has made. Copy to an empty location."
            : "The other location already holds a cluster. If an earlier copy made it, that is complete.");
  }

  private void copyFiles(Set<String> keys) {
    Map<String, Long> copied =
        target.list(ObjectKeys.PREFIX).stream().collect(toMap(ObjectInfo::key, ObjectInfo::size));
    List<ObjectInfo> lacking =
        source.list(ObjectKeys.PREFIX).stream()
            .filter(each -> keys.contains(each.key()))
            .filter(each -> copied.getOrDefault(each.key(), -1L) != each.size())
            .toList();
    ManyFiles.onEach("Copied", lacking, this::copy);
  }

  /** False if the object is gone, or cannot be read. */
  private boolean copy(ObjectInfo object) {
    try (FileChannel copy = ScratchFiles.download(source, object.key(), 0, object.size())) {
      target.put(object.key(), copy);
      return true;
    } catch (VarveException e) {
      if (e.code() == ErrorCode.NOT_FOUND || e.code() == ErrorCode.DAMAGED) {
        return false;
      }
      throw e;
    } catch (IOException e) {
      throw Opening.noScratch(e);
    }
  }
}
