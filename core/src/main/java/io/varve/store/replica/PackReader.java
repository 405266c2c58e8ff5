package io.varve.store.replica;

import io.varve.objects.ObjectStore;
import io.varve.segment.RowBatch;
import io.varve.store.cache.DiskCopies;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** Reads small segments of one object with one request. */
final class PackReader {
  private PackReader() {}

  /** A share's rows of each entry. It blocks. */
  static List<RowBatch> read(ObjectStore objects, List<Entry> entries, Share share) {
    List<FileRef> files = entries.stream().map(entry -> entry.stored().file()).toList();
    long from = files.stream().mapToLong(FileRef::offset).min().orElseThrow();
    long to = files.stream().mapToLong(file -> file.offset() + file.length()).max().orElseThrow();
    MemorySegment pack =
        DiskCopies.offHeap(objects.get(files.getFirst().key(), from, Math.toIntExact(to - from)));
    return files.stream()
        .map(file -> DiskCopies.verified(file, pack.asSlice(file.offset() - from, file.length())))
        .map(segment -> share.select(segment.toBatch()))
        .toList();
  }
}
