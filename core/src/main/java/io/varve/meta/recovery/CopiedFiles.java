package io.varve.meta.recovery;

import static java.util.stream.Collectors.toSet;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.meta.ManyFiles;
import io.varve.meta.Verify;
import io.varve.objects.ObjectStore;
import io.varve.objects.ScratchFiles;
import io.varve.timeline.FileRef;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.NeededFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The files of a copy, as one listing found them and as this has changed them since. Each change
 * may arrive arbitrarily late: a put stores a whole object of the source, and a delete is of one
 * that no later state can need.
 */
final class CopiedFiles {
  private final ObjectStore target;
  private final Map<String, Long> sizes = new ConcurrentHashMap<>();
  private Set<FileRef> sound = new HashSet<>();

  CopiedFiles(ObjectStore target) {
    this.target = target;
    List<String> parts =
        target.listsPartsOfFolders() ? ObjectKeys.SLICES : List.of(ObjectKeys.PREFIX);
    ManyFiles.onEach("Listed", parts, target::list).stream()
        .flatMap(List::stream)
        .forEach(object -> sizes.put(object.key(), object.size()));
  }

  /** Takes a state's files as read already, unless they are cut short or noted as bad. */
  void trust(CatalogImage state, Set<String> bad) {
    List<NeededFile> needed = irreplaceable(NeededFile.in(state));
    needed.stream()
        .filter(each -> !bad.contains(each.file().key()))
        .forEach(each -> sound.add(each.file()));
    faultsOf(needed, false).forEach(fault -> sound.remove(fault.file()));
  }

  /** How many objects it has. */
  int count() {
    return sizes.size();
  }

  /**
   * Copies what is missing, and reads each file back once.
   *
   * @param beforePut may end it by throwing
   * @return the faults that remain, in files that a cluster cannot make again
   */
  List<Verify.Fault> fetch(ObjectStore source, List<NeededFile> needed, Runnable beforePut) {
    copy(source, needed.stream().filter(each -> !sizes.containsKey(each.file().key())), beforePut);
    List<NeededFile> wanted = irreplaceable(needed);
    List<Verify.Fault> faults =
        faultsOf(wanted.stream().filter(each -> !sound.contains(each.file())).toList(), true);
    // An earlier run may have copied one that the source has since had mended.
    List<NeededFile> faulty = faults.stream().map(Verify.Fault::needed).toList();
    copy(source, faulty.stream().filter(each -> sizes.containsKey(each.file().key())), beforePut);
    faults = faultsOf(faulty, true);
    sound = new HashSet<>(wanted.stream().map(NeededFile::file).toList());
    faults.forEach(fault -> sound.remove(fault.file()));
    return faults;
  }

  List<Verify.Fault> faultsOf(List<NeededFile> needed, boolean readContents) {
    return new Verify(target, readContents).faultsOf(irreplaceable(needed), Set.of(), sizes);
  }

  /** Deletes the objects that neither a state nor any later one of its cluster can need. */
  void deleteDead(CatalogImage state, List<NeededFile> needed, Runnable beforeDelete) {
    Set<String> kept = needed.stream().map(each -> each.file().key()).collect(toSet());
    List<String> dead =
        sizes.keySet().stream()
            .filter(key -> !kept.contains(key))
            .filter(state.deadObjects())
            .toList();
    ManyFiles.onEach(
        "Deleted",
        dead,
        key -> {
          beforeDelete.run();
          target.delete(key);
          return sizes.remove(key) != null;
        });
  }

  private static List<NeededFile> irreplaceable(List<NeededFile> needed) {
    return needed.stream().filter(each -> !each.derived()).toList();
  }

  private void copy(ObjectStore source, Stream<NeededFile> files, Runnable beforePut) {
    List<String> keys = files.map(each -> each.file().key()).distinct().toList();
    ManyFiles.onEach("Copied", keys, key -> copy(source, key, beforePut));
  }

  /** False if the object is gone, or cannot be read. */
  private boolean copy(ObjectStore source, String key, Runnable beforePut) {
    try (FileChannel copy = ScratchFiles.download(source, key, 0, source.size(key))) {
      beforePut.run();
      target.put(key, copy);
      sizes.put(key, copy.size());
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
