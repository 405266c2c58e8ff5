package io.varve.store.image;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.store.cache.CachedSegment;
import io.varve.store.tail.TailBlock;
import io.varve.store.tail.TailSlice;
import it.unimi.dsi.fastutil.objects.ReferenceOpenHashSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the fresh rows that scans keep alive. A scan holds its image for as long as it waits or
 * runs, while the tail moves on and takes that room again. Safe for many threads.
 */
public final class ImageLeases {
  /** One scan's hold on its image. */
  public static final class Lease {
    private volatile @Nullable TableImage image;
    private volatile List<CachedSegment> files = List.of();

    public Lease(TableImage image) {
      this.image = image;
    }

    /** Names the files that the scan has planned to read. The list must not change. */
    public void reads(List<CachedSegment> planned) {
      files = planned;
    }

    /** Throws {@code OVERLOADED} once it has been taken back. */
    public TableImage image() {
      TableImage held = image;
      if (held == null) {
        throw new VarveException(
            ErrorCode.OVERLOADED,
            "Slow queries hold more fresh rows than a store has room for. Try again shortly.");
      }
      return held;
    }
  }

  private final long capacityBytes;
  private final Supplier<Collection<TableImage>> latest;
  private final Map<Lease, Long> counted = new ConcurrentHashMap<>();
  private final AtomicLong serials = new AtomicLong();

  /** The blocks of the {@code latest} images are not counted, since the tails pay for those. */
  public ImageLeases(long capacityBytes, Supplier<Collection<TableImage>> latest) {
    this.latest = latest;
    this.capacityBytes = capacityBytes;
  }

  /** For a scan that did not end at once. */
  public void add(Lease lease) {
    counted.put(lease, serials.incrementAndGet());
  }

  public void remove(Lease lease) {
    counted.remove(lease);
  }

  /** The files that scans are reading. One may run for longer than object storage keeps those. */
  public Set<CachedSegment> filesInUse() {
    Set<CachedSegment> files = new ReferenceOpenHashSet<>();
    newestFirst().forEach(lease -> files.addAll(lease.files));
    return files;
  }

  private List<Lease> newestFirst() {
    return counted.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList()
        .reversed();
  }

  /** Takes back the oldest leases, until the blocks of the others fit. */
  public void trim() {
    Set<TableImage> images = new ReferenceOpenHashSet<>();
    Set<TableImage> refused = new ReferenceOpenHashSet<>();
    Set<TailBlock> blocks = new ReferenceOpenHashSet<>();
    latest.get().forEach(image -> image.tail().forEach(slice -> blocks.add(slice.block())));
    long bytes = 0;
    for (Lease lease : newestFirst()) {
      TableImage image = lease.image;
      if (image != null && images.add(image)) {
        List<TailBlock> more =
            image.tail().stream()
                .map(TailSlice::block)
                .filter(block -> !blocks.contains(block))
                .toList();
        long needed = more.stream().mapToLong(TailBlock::bytes).sum();
        if (bytes > 0 && needed > 0 && bytes + needed > capacityBytes) {
          refused.add(image);
        } else {
          blocks.addAll(more);
          bytes += needed;
        }
      }
      if (refused.contains(image)) {
        lease.image = null;
      }
    }
  }
}
