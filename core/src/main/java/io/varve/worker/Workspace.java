package io.varve.worker;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.ObjectStore;
import io.varve.segment.Segment;
import io.varve.timeline.FileRef;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Holds the bytes that one task reads: on the heap up to a bound, and beyond it in mapped scratch
 * files. Those are unlinked at once, so closing the workspace, or a crash, frees their disk.
 */
final class Workspace implements AutoCloseable {
  private interface Filler {
    void fill(Path file) throws IOException;
  }

  private final ObjectStore objects;
  private final Path scratch;
  private final AtomicLong heapLeft;
  private @Nullable Arena mappings;

  Workspace(WorkerContext context) {
    objects = context.objects();
    scratch = context.scratch();
    heapLeft = new AtomicLong(context.capacity().heapBytes());
  }

  MemorySegment fetch(FileRef range) {
    return fitsOnHeap(range.length())
        ? MemorySegment.ofArray(objects.get(range.key(), range.offset(), (int) range.length()))
        : map(file -> objects.download(range.key(), range.offset(), range.length(), file));
  }

  /** Keeps a segment that only this task will read. */
  Segment keep(byte[] bytes) {
    return Segment.open(
        fitsOnHeap(bytes.length)
            ? MemorySegment.ofArray(bytes)
            : map(file -> Files.write(file, bytes)));
  }

  private boolean fitsOnHeap(long bytes) {
    return heapLeft.getAndUpdate(left -> left < bytes ? left : left - bytes) >= bytes;
  }

  private MemorySegment map(Filler filler) {
    try {
      Path file = Files.createTempFile(scratch, "segment", null);
      try {
        filler.fill(file);
        try (FileChannel channel = FileChannel.open(file)) {
          return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), mappings());
        }
      } finally {
        Files.deleteIfExists(file);
      }
    } catch (IOException failure) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "The worker cannot use " + scratch + ": " + failure, failure);
    }
  }

  @SuppressWarnings("MustBeClosedChecker") // close() does.
  private synchronized Arena mappings() {
    if (mappings == null) {
      mappings = Arena.ofShared();
    }
    return mappings;
  }

  @Override
  public synchronized void close() {
    if (mappings != null) {
      mappings.close();
    }
  }
}
