package io.varve.store.cache;

import io.varve.segment.Segment;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where a store keeps its copies of segments. Calls block. */
public interface LocalCopies {
  /** Smaller segments stay in memory if there is room, and take little more than one page would. */
  int SMALL_BYTES = 32 << 10;

  /** Opens what an earlier run left of a segment, or else fetches and verifies all of it. */
  Segment open(StoredSegment segment);

  /** Likewise for {@link #SMALL_BYTES small} segments of one object, with few requests. */
  List<Segment> openSmall(List<StoredSegment> segments);

  /**
   * The same as {@link #open}, but it fetches as little as it can, and does not block. It gives the
   * rest of the work, which does.
   */
  default CompletableFuture<Supplier<Segment>> openPart(StoredSegment segment) {
    return CompletableFuture.completedFuture(() -> open(segment));
  }

  /** The room that {@link #openPart} takes. */
  default long bytesToOpen(StoredSegment segment) {
    return segment.file().length();
  }

  /** An open copy's pages, or null if it can only be kept whole. */
  default @Nullable PagedCopy pagesOf(FileRef file) {
    return null;
  }

  /**
   * Keeps what an earlier run left of a file, which must then be opened or removed. Gives its size,
   * or 0 if there is none.
   */
  default long claimLeftover(FileRef file) {
    return 0;
  }

  /** The size of those that are claimed, and not yet open. */
  default long claimedBytes() {
    return 0;
  }

  /** The size of those that nobody has claimed. */
  default long unclaimedBytes() {
    return 0;
  }

  /** Deletes those that nobody has claimed, until the rest fit. */
  default void trimLeftovers(long spareBytes) {}

  /** Deletes a copy at once. A scan that has the segment open reads on from object storage. */
  void remove(FileRef file);

  /** Does something that waits for the disk to each of some things, and ends when all have. */
  default <T> void onDiskAtOnce(List<T> things, Consumer<T> action) {
    things.forEach(action);
  }

  /** Frees the memory that removed copies still take up. */
  default void reclaim() {}
}
