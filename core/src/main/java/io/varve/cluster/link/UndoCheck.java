package io.varve.cluster.link;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.ObjectStore;
import io.varve.timeline.FileRef;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/** An undo cannot be undone, so it must not put files that are gone in place of readable ones. */
record UndoCheck(ObjectStore objects) {
  private static final int PARALLEL_READS = 32;

  /** Reads the last byte of each file, and fails with {@code CONFLICT} if one has none. Blocks. */
  void require(long commit, List<FileRef> files) {
    List<String> faults =
        files.stream()
            .gather(Gatherers.mapConcurrent(PARALLEL_READS, this::faultOf))
            .flatMap(Optional::stream)
            .toList();
    if (!faults.isEmpty()) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "Commit %d cannot be undone, since object storage lacks %d of the files that it hid. %s. `bin/varve verify` lists them all."
              .formatted(commit, faults.size(), faults.getFirst()));
    }
  }

  private Optional<String> faultOf(FileRef file) {
    try {
      objects.get(file.key(), file.offset() + file.length() - 1, 1);
      return Optional.empty();
    } catch (VarveException e) {
      if (e.code() != ErrorCode.NOT_FOUND && e.code() != ErrorCode.DAMAGED) {
        throw e;
      }
      return Optional.of(e.getMessage());
    }
  }
}
