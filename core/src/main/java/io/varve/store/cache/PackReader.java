package io.varve.store.cache;

import io.varve.objects.ObjectStore;
import io.varve.segment.Segment;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Reads small segments of one object with one request. */
public final class PackReader {
  private PackReader() {}

  /** The segments, verified, in memory that they share. It blocks. */
  public static List<Segment> read(ObjectStore objects, List<StoredSegment> segments) {
    List<MemorySegment> bytes =
        bytesOf(objects, segments, pack -> DiskCopies.offHeap(MemorySegment.ofArray(pack)));
    return IntStream.range(0, bytes.size())
        .mapToObj(i -> SegmentCheck.open(segments.get(i), bytes.get(i)))
        .toList();
  }

  /** Each segment's part of the range that holds them all. It blocks. */
  static List<MemorySegment> bytesOf(
      ObjectStore objects, List<StoredSegment> segments, Function<byte[], MemorySegment> wrap) {
    List<FileRef> files = segments.stream().map(StoredSegment::file).toList();
    long from = files.stream().mapToLong(FileRef::offset).min().orElseThrow();
    long to = files.stream().mapToLong(file -> file.offset() + file.length()).max().orElseThrow();
    MemorySegment pack =
        wrap.apply(objects.get(files.getFirst().key(), from, Math.toIntExact(to - from)));
    return files.stream().map(file -> pack.asSlice(file.offset() - from, file.length())).toList();
  }
}
