package io.varve.meta;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.FileCheck;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.objects.ScratchFiles;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.FileRef;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.catalog.NeededFile;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks that object storage holds what metadata names.
 *
 * @param readContents whether to download each file, or only compare sizes with a listing
 */
public record Verify(ObjectStore objects, boolean readContents) {
  /** A file that can't be read as metadata describes it. */
  public record Fault(NeededFile needed, String cause) {
    public FileRef file() {
      return needed.file();
    }

    @Override
    public String toString() {
      SegmentSummary segment = needed.segment();
      String rows = segment == null ? "" : ", " + segment.rows() + " rows";
      return "%s%s: %s %s".formatted(needed.what(), rows, file().key(), cause);
    }
  }

  /**
   * What was checked, and what was wrong.
   *
   * @param otherObjects uploads that nothing needs: hidden, or not committed. They are no fault.
   */
  public record Report(long otherObjects, long otherBytes, List<Fault> faults) {}

  /**
   * Files die while we read, so a fault counts only if the file is still needed afterwards.
   *
   * @param later says what is needed then
   */
  public Report run(List<NeededFile> needed, Supplier<List<NeededFile>> later) {
    return run(needed, later, 0, 1);
  }

  /** Checks one of so many parts, counted from 0. An object is in the same part in every run. */
  public Report run(
      List<NeededFile> needed, Supplier<List<NeededFile>> later, int part, int parts) {
    Map<String, Long> sizes = sizes();
    List<NeededFile> own =
        needed.stream()
            .filter(each ->
                Math.floorMod(HashCommon.murmurHash3(each.file().key().hashCode()), parts) == part)
            .toList();
    List<Fault> faults = faultsOf(own, Set.of(), sizes);
    if (!faults.isEmpty()) {
      Set<FileRef> named = later.get().stream().map(NeededFile::file).collect(toSet());
      faults = faults.stream().filter(fault -> named.contains(fault.file())).toList();
    }
    needed.forEach(each -> sizes.remove(each.file().key()));
    return new Report(
        sizes.size(), sizes.values().stream().mapToLong(Long::longValue).sum(), faults);
  }

  /** Whether each of these files has a fault. It stops at the first that has none. */
  public boolean findsNoneOf(List<NeededFile> needed) {
    Map<String, Long> sizes = sizes();
    return needed.stream().allMatch(each -> check(each, Set.of(), sizes).isPresent());
  }

  /** A leader may delete the objects with the keys in {@code condemned} at any moment. */
  public List<Fault> faultsOf(List<NeededFile> needed, Set<String> condemned) {
    return faultsOf(needed, condemned, sizes());
  }

  /** The same, where the caller knows the size of each object. */
  public List<Fault> faultsOf(
      List<NeededFile> needed, Set<String> condemned, Map<String, Long> sizes) {
    Set<FileRef> seen = new HashSet<>();
    List<NeededFile> files = needed.stream().filter(each -> seen.add(each.file())).toList();
    Function<NeededFile, Optional<Fault>> check = each -> check(each, condemned, sizes);
    return (readContents
            ? ManyFiles.onEach("Read", files, check).stream()
            : files.stream().map(check))
        .flatMap(Optional::stream)
        .toList();
  }

  private Map<String, Long> sizes() {
    return objects.list(ObjectKeys.PREFIX).stream()
        .collect(toMap(ObjectInfo::key, ObjectInfo::size));
  }

  private Optional<Fault> check(NeededFile needed, Set<String> condemned, Map<String, Long> sizes) {
    FileRef file = needed.file();
    SegmentSummary segment = needed.segment();
    Long size = sizes.get(file.key());
    Optional<String> cause = Optional.empty();
    if (size == null) {
      cause = Optional.of("is missing");
    } else if (condemned.contains(file.key())) {
      cause = Optional.of("is being deleted");
    } else if (size < file.offset() + file.length()) {
      cause = Optional.of("has %d bytes, not %d".formatted(size, file.offset() + file.length()));
    } else if (readContents) {
      cause = checkContents(file, segment);
    }
    return cause.map(why -> new Fault(needed, why));
  }

  private Optional<String> checkContents(FileRef file, @Nullable SegmentSummary expected) {
    try {
      if (expected == null) {
        FileCheck.read(objects, file);
      } else {
        checkSegment(new StoredSegment(file, expected));
      }
      return Optional.empty();
    } catch (IOException e) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "Cannot use a temporary file: " + e, e);
    } catch (VarveException e) {
      if (e.code() == ErrorCode.UNAVAILABLE) {
        throw e; // An outage says nothing about the file.
      }
      // The fault names the file itself.
      Throwable why = e.getCause() instanceof VarveException unnamed ? unnamed : e;
      return Optional.of("is damaged: " + why.getMessage());
    }
  }

  private void checkSegment(StoredSegment stored) throws IOException {
    FileRef file = stored.file();
    try (FileChannel copy =
            ScratchFiles.download(objects, file.key(), file.offset(), file.length());
        Arena arena = Arena.ofConfined()) {
      var _ =
          FileCheck.open(stored, copy.map(FileChannel.MapMode.READ_ONLY, 0, copy.size(), arena));
    }
  }
}
